package importer

import (
	"context"
	"errors"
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
		tagged := commit
		if hubapi.Status(err) == http.StatusConflict { // an earlier try may have made it
			tagged, err = j.To.Resolve(ctx, refname.TagPrefix+name)
		}
		if err != nil {
			return fmt.Errorf("tag %q: %w", name, err)
		}
		have.Tags[name] = tagged
	}
	// The ids may differ although the files do not: a commit whose imported/ tag was deleted is copied again, under a new id.
	same, err := j.sameFiles(ctx, have.Tags[name], commit)
	if err == nil && !same {
		return fmt.Errorf("tag %q names another commit here, and was left so: delete it to import it", name)
	}
	return err
}

// sameFiles reports whether two commits of the repository that is being written have the same files.
func (j *Job) sameFiles(ctx context.Context, a, b string) (bool, error) {
	if a == b {
		return true, nil
	}
	present, err := j.To.Files(ctx, a)
	if err != nil {
		return false, err
	}
	wanted, err := j.To.Files(ctx, b)
	return err == nil && len(differences(present, wanted)) == 0, err
}

// errOvertaken makes a run start again, since what it has read from the source may be older than what is here.
var errOvertaken = errors.New("was moved by somebody else during the import")

func overtaken(branch string) error { return fmt.Errorf("branch %q %w", branch, errOvertaken) }

// WasOvertaken reports whether an import failed because somebody else moved one of its branches.
func WasOvertaken(err error) bool {
	return hubapi.Status(err) == http.StatusPreconditionFailed || errors.Is(err, errOvertaken)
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
	return overtaken(name)
}

// moveBranch puts a branch at an imported commit, unless that would hide somebody's work or a newer import. It moves the
// branch only if it does not exist, is still at the first commit of a new repository, or is at a commit that an import
// made. The branch must have been at that commit in before, the refs from when this run began.
func (j *Job) moveBranch(ctx context.Context, name, commit string, want selection, before, have hubcall.Refs) error {
	head, err := j.To.Resolve(ctx, refname.BranchPrefix+name) // the refs in have may be hours old by now
	if hubapi.Status(err) == http.StatusNotFound {
		return j.setBranch(ctx, name, "", commit)
	} else if err != nil || head == commit {
		return err
	}
	history, err := j.To.Summaries(ctx, head, 2)
	if err != nil {
		return err
	}
	if len(history) > 0 && j.madeByImport(head, history[0], have) {
		if head != before.Branches[name] {
			return overtaken(name)
		} else if err := j.checkNotReverted(ctx, name, head, want, before); err != nil {
			return err
		}
		return j.setBranch(ctx, name, head, commit)
	}
	files, err := j.To.Files(ctx, head)
	if err != nil {
		return err
	}
	if len(history) <= 1 && !slices.ContainsFunc(files, func(e hubapi.File) bool { return e.Path != ".gitattributes" }) {
		return j.setBranch(ctx, name, head, commit)
	}
	if same, err := j.sameFiles(ctx, head, commit); err != nil || same {
		return err
	}
	return fmt.Errorf("branch %q has commits of its own here, and was left so: the source's files are at commit %s", name, commit)
}

// checkNotReverted fails as overtaken if a newer import may have found the branch right at head, and so has left it there. The
// source has then gone back to those files since this run read it: by a new commit, which that import has tagged, or to an old one.
func (j *Job) checkNotReverted(ctx context.Context, name, head string, want selection, before hubcall.Refs) error {
	revision := refname.BranchPrefix + name
	if name == "main" {
		revision = name
	}
	source, err := j.From.Describe(ctx, revision)
	if hubapi.Status(err) == http.StatusNotFound || err == nil && source.SHA == want.Branches[name] {
		return nil
	} else if err != nil {
		return err
	}
	now, err := j.To.Refs(ctx)
	for tag, tagged := range now.Tags {
		id, imported := importedID(tag)
		if imported && (id == source.SHA || tagged == head && before.Tags[tag] == "" && !slices.Contains(want.commits, id)) {
			return overtaken(name)
		}
	}
	return err
}

// madeByImport reports whether an import made a commit. An imported/ tag does not show that, since a user's commit gets
// one if it has the files of one of the source's. The tag is needed only if the source had another name then.
func (j *Job) madeByImport(commit, summary string, have hubcall.Refs) bool {
	match := hubapi.ImportedFrom.FindStringSubmatch(summary)
	if match == nil {
		return false
	}
	for tag, tagged := range have.Tags {
		if _, imported := importedID(tag); imported && tagged == commit {
			return true
		}
	}
	return match[1] == j.From.Repo
}

// importedID returns the commit id that a tag answers for, if its name is imported/ID.
func importedID(tag string) (string, bool) {
	id, ok := strings.CutPrefix(tag, refname.ImportedTag(""))
	return id, ok && gitobj.IsOid(id)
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
