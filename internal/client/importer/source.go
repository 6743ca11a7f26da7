package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// selection is what to copy. All its commit ids are the source's.
type selection struct {
	hubcall.Refs
	commits []string // from the oldest to the newest, except that main's comes last
	private bool
	allTags map[string]string // the source's, if any revision was asked for by name
	// unresolved names the revisions for which the source gave no commit.
	unresolved error
	// unfinished says, of each commit that is in the middle of an upload, why it is not copied.
	unfinished map[string]error
}

// describe names one of the commits for a message, with the refs that are to lead to it.
func (s selection) describe(commit string) string {
	var names []string
	for _, refs := range []map[string]string{s.Branches, s.Tags} {
		for name, at := range refs {
			if at == commit {
				names = append(names, name)
			}
		}
	}
	if len(names) == 0 {
		return fmt.Sprintf("commit %.7s", commit)
	}
	slices.Sort(names)
	return fmt.Sprintf("commit %.7s (%s)", commit, strings.Join(names, ", "))
}

// warnIfBehind passes on the warning of a source that is a mirror.
func (j *Job) warnIfBehind(d hubcall.Description) {
	if d.Behind.Warning != "" {
		j.Say("Warning: " + d.Behind.Warning)
	}
}

// selectCommits asks the source which commits, branches and tags the job's options stand for.
func (j *Job) selectCommits(ctx context.Context) (selection, error) {
	main, err := j.From.Describe(ctx, "main")
	if err != nil {
		return selection{}, err
	}
	j.warnIfBehind(main)
	var all hubcall.Refs
	if j.Tags || slices.ContainsFunc(j.Revisions, func(rev string) bool { return !gitobj.IsOid(rev) }) {
		if all, err = j.From.Refs(ctx); err != nil {
			return selection{}, err
		}
	}
	revisions := slices.Clone(j.Revisions)
	if j.Tags {
		for _, name := range slices.Sorted(maps.Keys(all.Tags)) {
			if id, imported := importedID(name); imported {
				// The source has imported the repository itself, and resolves the id. That is copied, and not the tag.
				name = id
			} else if all.Branches[name] != "" || strings.HasPrefix(name, "refs/") {
				name = refname.TagPrefix + name // The name alone could mean another ref.
			}
			revisions = append(revisions, name)
		}
	}

	out := selection{private: main.Restricted(), allTags: all.Tags, unfinished: map[string]error{main.SHA: main.CheckFinished()}}
	out.Branches, out.Tags = map[string]string{"main": main.SHA}, map[string]string{}
	madeAt := map[string]time.Time{} // when each commit was made, by its id
	for i, rev := range revisions {
		// The listing of refs may give the id of an annotated tag's annotation and not of its commit, so each is resolved.
		d, err := j.From.Describe(ctx, rev)
		if isListedTag := i >= len(j.Revisions); isListedTag && err != nil && !hubapi.Transient(err) {
			out.unresolved = errors.Join(out.unresolved, fmt.Errorf("tag %q of the source: %w", rev, err))
			continue
		} else if err != nil {
			return selection{}, err
		}
		j.warnIfBehind(d)
		madeAt[d.SHA], out.unfinished[d.SHA] = d.LastModified, d.CheckFinished()
		tag, branch := strings.TrimPrefix(rev, refname.TagPrefix), strings.TrimPrefix(rev, refname.BranchPrefix)
		if all.Tags[tag] != "" {
			out.Tags[tag] = d.SHA
		} else if all.Branches[branch] != "" && branch != "main" && branch != workBranch {
			out.Branches[branch] = d.SHA
		}
	}
	delete(madeAt, main.SHA)
	out.commits = slices.Sorted(maps.Keys(madeAt))
	slices.SortStableFunc(out.commits, func(a, b string) int { return madeAt[a].Compare(madeAt[b]) })
	out.commits = append(out.commits, main.SHA)
	return out, nil
}
