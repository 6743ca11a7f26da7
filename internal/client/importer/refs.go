package importer

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// tag creates a tag, and records it in have. It never moves one that exists, and fails if that has other files than the commit.
func (j *Job) tag(ctx context.Context, name, commit string, have hubcall.Refs) error {
	if have.Tags[name] == "" {
		err := j.To.CreateTag(ctx, name, commit)
		have.Tags[name] = commit
		if hubapi.Status(err) == http.StatusConflict { // an earlier try may have made it
			have.Tags[name], err = j.To.Resolve(ctx, refname.TagPrefix+name)
		}
		if err != nil {
			return fmt.Errorf("tag %q: %w", name, err)
		}
	}
	if have.Tags[name] == commit {
		return nil
	}
	// The ids may differ although the files do not: a commit whose imported/ tag was deleted is copied again, under a new id.
	present, err := j.To.Files(ctx, have.Tags[name])
	if err != nil {
		return err
	}
	wanted, err := j.To.Files(ctx, commit)
	if err == nil && len(differences(present, wanted)) > 0 {
		return fmt.Errorf("tag %q names another commit here, and was left so: delete it to import it", name)
	}
	return err
}

// setBranch puts a branch at a commit, if it is still at expected. If expected is empty, the branch must not exist.
func (j *Job) setBranch(ctx context.Context, name, expected, commit string) error {
	err := j.To.SetBranch(ctx, name, expected, commit)
	if status := hubapi.Status(err); status != http.StatusConflict && status != http.StatusPreconditionFailed {
		return err
	}
	head, err := j.To.Resolve(ctx, refname.BranchPrefix+name)
	if err != nil || head == commit { // an earlier try may have moved it
		return err
	}
	return errOwnCommits(name, commit)
}

func errOwnCommits(branch, commit string) error {
	return fmt.Errorf("branch %q has commits of its own here, and was left so: the source's files are at commit %s", branch, commit)
}

func (j *Job) isImportSummary(summary string) bool {
	source, ok := strings.CutPrefix(summary, j.summaryPrefix())
	return ok && gitobj.IsOid(source)
}

// moveBranch puts a branch at an imported commit, unless that would hide somebody's work. It moves the branch only if
// it does not exist, is where an import left it, or is still at the first commit of a new repository.
func (j *Job) moveBranch(ctx context.Context, name, commit string, have hubcall.Refs) error {
	head, err := j.To.Resolve(ctx, refname.BranchPrefix+name) // the refs in have may be hours old by now
	if hubapi.Status(err) == http.StatusNotFound {
		return j.setBranch(ctx, name, "", commit)
	} else if err != nil || head == commit {
		return err
	}
	for tag, imported := range have.Tags {
		if imported == head && strings.HasPrefix(tag, refname.ImportedTag("")) {
			return j.setBranch(ctx, name, head, commit)
		}
	}
	files, err := j.To.Files(ctx, head)
	if err != nil {
		return err
	}
	history, err := j.To.Summaries(ctx, head, 2)
	if err != nil {
		return err
	}
	if len(history) > 0 && j.isImportSummary(history[0]) { // an import made it, but its imported/ tag has been deleted
		return j.setBranch(ctx, name, head, commit)
	}
	if len(history) > 1 || slices.ContainsFunc(files, func(e hubapi.File) bool { return e.Path != ".gitattributes" }) {
		return errOwnCommits(name, commit)
	}
	return j.setBranch(ctx, name, head, commit)
}

func (j *Job) deleteWorkBranch(ctx context.Context) error {
	err := j.To.DeleteBranch(ctx, workBranch)
	switch hubapi.Status(err) {
	case http.StatusForbidden: // The repository protects branches by a pattern that matches this one.
		j.Say(fmt.Sprintf("The work branch stays: %v", err))
		return nil
	case http.StatusNotFound:
		return nil
	}
	return err
}
