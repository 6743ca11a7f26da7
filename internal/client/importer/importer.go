// Package importer copies repositories from another hub that speaks Hugging Face's API.
//
// It runs on the user's machine as a client of both hubs, so Granary's servers never call another hub. It stores nothing on disk.
//
// Each chosen commit of the source is copied by one or more commits on a work branch. When that branch has the same
// files as the source's commit, its head is tagged "imported/ID", where ID is the source's id for the commit. The tag
// lets the hub resolve that id, and tells a later run that the commit is done. The source's own tags and branches are
// set last, so that users never see a revision that is half copied.
package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/refname"
)

const workBranch = "import-in-progress"

// Job copies one repository.
type Job struct {
	From, To  *hubcall.Client
	Tags      bool     // copy every tag of the source
	Revisions []string // the revisions to copy besides main
	// Transfers bounds how many files, or parts of files, are being copied at once by all the jobs that share it.
	Transfers *semaphore.Weighted
	Say       func(message string)

	copied atomic.Int64
}

// Result says how much of its source a repository has after a Job.
type Result struct {
	Repo        string            `json:"repo"`
	Commits     map[string]string `json:"commits"` // maps the source's commit ids to those of the copies
	Tags        int               `json:"tags"`
	CopiedBytes int64             `json:"copied_bytes"` // in this run
	Error       string            `json:"error,omitempty"`
}

// Run copies the repository. It may be repeated, to finish an import that was interrupted or to bring what is new.
func (j *Job) Run(ctx context.Context) (out Result, err error) {
	out = Result{Repo: strings.TrimPrefix(j.To.PagePath(), "/"), Commits: map[string]string{}}
	defer func() { out.CopiedBytes = j.copied.Load() }()
	want, err := j.selectCommits(ctx)
	if err != nil {
		return out, fmt.Errorf("reading %s%s: %w", j.From.Endpoint, j.From.PagePath(), err)
	}
	if err := j.create(ctx, want.private); err != nil {
		return out, err
	}
	have, err := j.To.Refs(ctx)
	if err != nil {
		return out, err
	}
	for _, source := range want.commits {
		if have.Tags[refname.ImportedTag(source)] == "" {
			j.Say(fmt.Sprintf("Copying %s at %.7s", j.From.Repo, source))
			err = j.copyCommit(ctx, source, have)
		} else {
			err = j.checkImported(ctx, source)
		}
		if err != nil {
			return out, fmt.Errorf("commit %.7s: %w", source, err)
		}
		out.Commits[source] = have.Tags[refname.ImportedTag(source)]
	}

	// A ref that cannot be set does not stop the others.
	var refused error
	for _, name := range slices.Sorted(maps.Keys(want.Tags)) {
		if err := j.tag(ctx, name, out.Commits[want.Tags[name]], have); err != nil {
			refused = errors.Join(refused, err)
		} else {
			out.Tags++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(want.Branches)) {
		refused = errors.Join(refused, j.moveBranch(ctx, name, out.Commits[want.Branches[name]], have))
	}
	if have.Branches[workBranch] != "" {
		refused = errors.Join(refused, j.deleteWorkBranch(ctx))
	}
	return out, refused
}

// create makes sure that the repository exists. If the source is private, it refuses to use a public one.
func (j *Job) create(ctx context.Context, private bool) error {
	if err := j.To.CreateRepo(ctx, private); hubapi.Status(err) != http.StatusConflict {
		return err
	}
	here, err := j.To.Describe(ctx, "main")
	if err == nil && private && !here.Private {
		return errors.New("the source is private or gated, and this repository is public: make it private, or choose another with --to")
	}
	return err
}

// checkImported fails if a commit that is tagged as imported has other files here than at the source.
// The tag alone proves nothing, because anybody who can write to the repository can make one.
func (j *Job) checkImported(ctx context.Context, source string) error {
	wanted, err := j.From.Files(ctx, source)
	if err != nil {
		return err
	}
	present, err := j.To.Files(ctx, source)
	if hubapi.Status(err) == http.StatusNotFound || err == nil && len(differences(present, wanted)) > 0 {
		return fmt.Errorf("the tag %s has other files than the source: delete it, and import again", refname.ImportedTag(source))
	}
	return err
}

// summaryPrefix returns how the summary of each commit of an import begins. The id of the source's commit follows it.
func (j *Job) summaryPrefix() string { return "Import " + j.From.Repo + " at " }

// copyCommit gives the work branch the same files as a commit of the source, lists them again to be sure, and tags the
// result as imported. have is the refs of the repository that is being written, and copyCommit keeps it up to date.
func (j *Job) copyCommit(ctx context.Context, source string, have hubcall.Refs) error {
	if have.Branches[workBranch] == "" {
		if err := j.setBranch(ctx, workBranch, "", have.Branches["main"]); err != nil {
			return err
		}
		have.Branches[workBranch] = have.Branches["main"]
	}
	wanted, err := j.From.Files(ctx, source)
	if err != nil {
		return err
	}
	for committed := false; ; committed = true {
		present, err := j.To.Files(ctx, have.Branches[workBranch])
		if err != nil {
			return err
		}
		changes := differences(present, wanted)
		if len(changes) == 0 {
			return j.tag(ctx, refname.ImportedTag(source), have.Branches[workBranch], have)
		} else if committed {
			return fmt.Errorf("%q is not what the source lists, although it was just committed", changes[0].Path)
		}
		if have.Branches[workBranch], err = j.commitAll(ctx, source, have.Branches[workBranch], changes); err != nil {
			return err
		}
	}
}
