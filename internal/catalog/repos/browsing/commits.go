package browsing

import (
	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

func init() {
	catalog.RegisterQuery(catalog.V1, "History", History{})
	catalog.RegisterQuery(catalog.V1, "LastCommits", LastCommits{})
	catalog.RegisterQuery(catalog.V1, "Diff", Diff{})
	catalog.RegisterQuery(catalog.V6, "CompareCommits", Compare{})
}

// History lists a commit and its ancestors, newest first. It may be cached for ever.
type History struct {
	Repo  catalog.RepoID
	From  gitobj.Oid
	Limit int // zero for MaxCommitPage
}

// Run may stop early if the messages are long. The caller then goes on from the last commit's Parent.
func (q History) Run(v *catalog.View) (out []revisions.Commit, _ error) {
	for text := 0; q.From != (gitobj.Oid{}) && len(out) < pageLimit(q.Limit, MaxCommitPage) && text < 4<<20; {
		c, ok := revisions.CommitByID(v, q.Repo, q.From)
		if !ok {
			return nil, revisions.NoRevision(q.From.String())
		}
		out, q.From, text = append(out, c), c.Parent, text+len(c.Summary)+len(c.Description)
	}
	return out, nil
}

// LastCommits finds the commits that last changed some of a revision's entries, by the entries' Seq. An entry
// that was last changed before a squash gets the squash's commit. It may be cached for ever.
type LastCommits struct {
	Repo     catalog.RepoID
	FirstSeq uint64 // the FirstSeq of the revision's commit
	Seqs     []uint64
}

// Run answers with only the id, time, upload and summary of each.
func (q LastCommits) Run(v *catalog.View) (map[uint64]revisions.Commit, error) {
	out := map[uint64]revisions.Commit{}
	var c revisions.Commit
	for _, seq := range q.Seqs[:min(len(q.Seqs), MaxTreePage)] {
		if stands := max(seq, q.FirstSeq); c.Seq != stands || c.Seq == 0 {
			var ok bool
			if c, ok = revisions.CommitBySeq(v, q.Repo, stands); !ok {
				return nil, trees.ErrRevisionRemoved
			}
		}
		out[seq] = revisions.Commit{ID: c.ID, Time: c.Time, Upload: c.Upload, Summary: c.Summary[:min(len(c.Summary), trees.MaxPath)]}
	}
	return out, nil
}

// Diff lists what a commit changed. It is cut off after trees.MaxChanges files. It may be cached for ever.
type Diff struct {
	Repo   catalog.RepoID
	Commit gitobj.Oid
}

// Run implements Query.
func (q Diff) Run(v *catalog.View) ([]trees.Difference, error) {
	c, ok := revisions.CommitByID(v, q.Repo, q.Commit)
	if !ok || !repos.Exists(v, q.Repo) {
		return nil, revisions.NoRevision(q.Commit.String())
	}
	parent, _ := revisions.CommitByID(v, q.Repo, c.Parent)
	return trees.NewForest(v, q.Repo).Diff(parent.Root, c.Root), nil
}

// Compare is Diff between any two commits.
type Compare struct {
	Repo     catalog.RepoID
	From, To gitobj.Oid
}

// Run implements Query.
func (q Compare) Run(v *catalog.View) ([]trees.Difference, error) {
	var roots [2]trees.PageID
	for i, id := range []gitobj.Oid{q.From, q.To} {
		c, ok := revisions.CommitByID(v, q.Repo, id)
		if !ok || !repos.Exists(v, q.Repo) {
			return nil, revisions.NoRevision(id.String())
		}
		roots[i] = c.Root
	}
	return trees.NewForest(v, q.Repo).Diff(roots[0], roots[1]), nil
}
