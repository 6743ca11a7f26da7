package importer

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"granary/internal/client/hubcall"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// selection is what to copy. All its commit ids are the source's.
type selection struct {
	hubcall.Refs
	commits []string // from the oldest to the newest, except that main's comes last
	private bool
}

// selectCommits asks the source which commits, branches and tags the job's options stand for.
func (j *Job) selectCommits(ctx context.Context) (selection, error) {
	main, err := j.From.Describe(ctx, "main")
	if err != nil {
		return selection{}, err
	}
	var all hubcall.Refs
	if j.Tags || slices.ContainsFunc(j.Revisions, func(rev string) bool { return !gitobj.IsOid(rev) }) {
		if all, err = j.From.Refs(ctx); err != nil {
			return selection{}, err
		}
	}
	revisions := slices.Clone(j.Revisions)
	if j.Tags {
		for name := range all.Tags {
			// If the source has imported the repository itself, its tag "imported/ID" is not copied as a tag.
			// The source resolves ID, so that is asked for as a revision.
			revisions = append(revisions, strings.TrimPrefix(name, refname.ImportedTag("")))
		}
	}

	out := selection{private: main.Restricted()}
	out.Branches, out.Tags = map[string]string{"main": main.SHA}, map[string]string{}
	madeAt := map[string]time.Time{} // when each commit was made, by its id
	for _, rev := range revisions {
		// The listing of refs may give the id of an annotated tag's annotation and not of its commit, so each is resolved.
		d, err := j.From.Describe(ctx, rev)
		if err != nil {
			return selection{}, err
		}
		madeAt[d.SHA] = d.LastModified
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
