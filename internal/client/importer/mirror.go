package importer

import (
	"context"

	"granary/internal/format/refname"
)

// Mirror copies one commit of the source into a repository that only imports write to, and returns the id of the copy.
// Unless branch is empty, it then puts that branch at the copy, wherever it was.
func (j *Job) Mirror(ctx context.Context, source, branch string) (copied string, _ error) {
	have, err := j.To.Refs(ctx)
	if err != nil {
		return "", err
	}
	tag := refname.ImportedTag(source)
	if have.Tags[tag] == "" {
		if err := j.copyCommit(ctx, source, have); err != nil {
			return "", err
		}
	}
	if copied = have.Tags[tag]; branch == "" || have.Branches[branch] == copied {
		return copied, nil
	}
	return copied, j.setBranch(ctx, branch, have.Branches[branch], copied)
}
