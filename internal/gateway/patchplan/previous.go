package patchplan

// This file finds the files of which an upload may be a new version.

import (
	"cmp"
	"context"
	"path"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
	"granary/internal/upload"
)

// commitsBack is how far back a branch's weights are looked for. A job may delete its old checkpoint before it sends the new one.
const commitsBack = 4

// nearlyEmpty is more than the settings and tokenizer of a model, which may be committed before its weights.
const nearlyEmpty = 64 << 20

// effort bounds a search for weights.
type effort struct {
	files, listings int
	skipsOldSteps   bool
}

var (
	glance   = effort{files: 1, listings: 32}
	latest   = effort{files: 4096, listings: 1024, skipsOldSteps: true}
	thorough = effort{files: 4096, listings: 1024}
)

// isWeights goes by size alone. Whether a file resembles another is for its bytes to show.
func isWeights(e trees.TreeEntry) bool {
	return e.Kind.InBundles() && e.Size >= leastSize
}

// previous lists the files for an index, the newest first. The nearest are the latest weights of the target's revision. If that has
// other weights, or is all but empty, it may be about to become a fork.
func (p *Planner) previous(ctx context.Context, to upload.Target, k kind) []*file {
	own, isEmpty := p.ownWeights(ctx, to)
	switch {
	case len(own) > 0 && k == nearest:
		return own
	case len(own) > 0 || isEmpty && k == nearest:
		return p.weightsOfSources(ctx, to)
	}
	return nil
}

func (p *Planner) ownWeights(ctx context.Context, of upload.Target) (found []*file, isEmpty bool) {
	head, err := p.head(ctx, of)
	if isOfBucket(err) {
		return p.weightsOfBucket(ctx, of.Repo), true
	} else if err != nil {
		return nil, false
	}
	return p.latestWeights(ctx, of.Repo, head.ID), head.Size < nearlyEmpty
}

// latestWeights is weightsUpTo for as much as can be listed. A large tree with no weights in sight is not searched further.
func (p *Planner) latestWeights(ctx context.Context, repo catalog.RepoID, commit gitobj.Oid) []*file {
	found, _ := p.weightsUpTo(ctx, repo, commit, glance)
	if len(found) > 0 {
		found, _ = p.weightsUpTo(ctx, repo, commit, latest)
	}
	return found
}

// head resolves the target's revision, or main if that is still to be made.
func (p *Planner) head(ctx context.Context, to upload.Target) (revisions.Commit, error) {
	head, err := remote.Fresh(ctx, p.Cluster, revisions.Resolve{Repo: to.Repo, Rev: to.Rev})
	if catalog.CodeOf(err) == trees.RevisionNotFound {
		return remote.Fresh(ctx, p.Cluster, revisions.Resolve{Repo: to.Repo})
	}
	return head, err
}

// weightsOfSources lists the weights of which the target may be a fork: those on main, if it is another branch, and those of the
// repositories that its user has pulled or pushed last, and can still read.
func (p *Planner) weightsOfSources(ctx context.Context, to upload.Target) (found []*file) {
	sources := p.Dedup.Sources(ctx, to)
	if to.Rev != "" && to.Rev != "main" {
		sources = slices.Insert(sources, 0, to.Repo)
	}
	for _, repo := range sources {
		if access, _ := remote.Fresh(ctx, p.Cluster, repos.GetAccess{User: to.User, Repo: repo}); access < accounts.Read {
			continue
		}
		weights, _ := p.ownWeights(ctx, upload.Target{Repo: repo})
		found = append(found, weights...)
	}
	return found
}

// weightsUpTo lists the weights of a commit, and those of an ancestor that is much larger, of which only a tokenizer may be left.
func (p *Planner) weightsUpTo(ctx context.Context, repo catalog.RepoID, commit gitobj.Oid, most effort) (found []*file, _ error) {
	history, err := remote.Forever(ctx, p.Cluster, browsing.History{Repo: repo, From: commit, Limit: commitsBack})
	var searched int64 // an ancestor that is no larger than a tree without weights is taken to have none either
	for _, c := range history {
		if err == nil && c.Size >= searched+leastSize && (len(found) == 0 || c.Size > 4*searched && len(found) < most.files) {
			var more []*file
			more, err = p.weightsIn(ctx, repo, c.Root, most)
			found, searched = append(found, more...), c.Size
		}
	}
	return found, err
}

// weightsIn lists a tree's weights, the newest first. It goes into the folders that changed last, so it finds the latest of any
// number of steps.
func (p *Planner) weightsIn(ctx context.Context, repo catalog.RepoID, root trees.PageID, most effort) (found []*file, _ error) {
	seen := steps{}
	for queue := []trees.TreeEntry{{Kind: trees.Folder, Page: root}}; len(queue) > 0 && len(found) < most.files; {
		next := queue[0]
		queue = queue[1:]
		if most.skipsOldSteps && seen.isOld(next) {
			continue
		} else if next.Kind != trees.Folder {
			found = append(found, newFile(repo, next))
			continue
		}
		// A folder is named by its own page, so the listings of earlier steps stay cached from one commit to the next.
		for q := (browsing.ListTree{Repo: repo, Root: next.Page}); most.listings > 0; {
			most.listings--
			listing, err := remote.Forever(ctx, p.Cluster, q)
			if err != nil {
				return found, err
			}
			for _, e := range listing.Entries {
				e.Name = path.Join(next.Name, e.Name)
				if isWeights(e) || e.Kind == trees.Folder && e.Size >= leastSize {
					queue = append(queue, e)
				}
			}
			slices.SortStableFunc(queue, func(a, b trees.TreeEntry) int { return cmp.Compare(b.Seq, a.Seq) })
			queue = queue[:min(len(queue), thorough.files)]
			q.After = listing.Next
			if q.After == "" {
				break
			}
		}
	}
	return found, nil
}

// steps has, for each path without its training step, the commits of the entries that have been taken.
type steps map[string][]uint64

// isOld is given entries from the newest on. It takes the last step of a file, and the last three of a folder, since ranks may
// still be filling those.
func (s steps) isOld(e trees.TreeEntry) bool {
	name, most := e.Name, 1
	if e.Kind == trees.Folder {
		name, most = name+"/", 3
	}
	_, rest := checkpoint.SplitStep(name)
	if len(s[rest]) < most && !slices.Contains(s[rest], e.Seq) {
		s[rest] = append(s[rest], e.Seq)
	}
	return !slices.Contains(s[rest], e.Seq)
}
