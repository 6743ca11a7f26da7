// Package importer copies repositories from another hub that speaks Hugging Face's API.
//
// It is a client of both hubs, whether it runs in `granary import` or in a gateway's mirror. It stores nothing on disk.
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
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/refname"
)

const workBranch = "import-in-progress"

// errSecondImport ends a run at once, so that the other one is not disturbed in its turn.
var errSecondImport = errors.New("somebody else has moved the branch " + workBranch + ": another import of this repository is probably running")

// Job copies one repository.
type Job struct {
	From, To  *hubcall.Client
	Tags      bool     // copy every tag of the source
	Revisions []string // the revisions to copy besides main
	// Transfers bounds how many files, or parts of files, are being copied at once by all the jobs that share it.
	Transfers *semaphore.Weighted
	Say       func(message string)
	// Admit, if set, is given the files that a commit needs before any is fetched, and may refuse them.
	Admit func(context.Context, []hubapi.File) error

	copied    atomic.Int64
	lookedAt  sync.Map            // its keys are the SHA-256s of which Lost has asked
	place     *semaphore.Weighted // in the queue for Transfers
	makePlace sync.Once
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
	const tries = 3
	for range tries {
		if out, err = j.runOnce(ctx); !errors.Is(err, errOvertaken) {
			break
		}
	}
	out.CopiedBytes = j.copied.Load()
	return out, err
}

func (j *Job) runOnce(ctx context.Context) (out Result, _ error) {
	out = Result{Repo: strings.TrimPrefix(j.To.PagePath(), "/"), Commits: map[string]string{}}
	// The branches are read before the source is, so whatever an import has put on them is no newer than this run's commits.
	before, err := j.To.Refs(ctx)
	if err != nil && hubapi.Status(err) != http.StatusNotFound {
		return out, err
	}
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

	// A commit that cannot be copied, or a ref that cannot be set, does not stop the others.
	uncopied := j.copyCommits(ctx, want, have, out.Commits)
	if errors.Is(uncopied, errSecondImport) {
		return out, uncopied
	}
	failed := errors.Join(want.unresolved, uncopied)
	for _, name := range slices.Sorted(maps.Keys(want.Tags)) {
		if commit := out.Commits[want.Tags[name]]; commit == "" {
			continue
		} else if err := j.tag(ctx, name, commit, have); err != nil {
			failed = errors.Join(failed, err)
		} else {
			out.Tags++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(want.Branches)) {
		if have.Tags[name] != "" && want.allTags[name] == "" {
			failed = errors.Join(failed, fmt.Errorf("branch %q was not imported, since a tag of that name here would hide it: "+
				"delete that tag, and first any branch of its name", name))
		} else if commit := out.Commits[want.Branches[name]]; commit != "" {
			failed = errors.Join(failed, j.moveBranch(ctx, name, commit, want, before, have))
		}
	}
	if have.Branches[workBranch] != "" && uncopied == nil { // Otherwise the next run goes on from it.
		failed = errors.Join(failed, j.deleteWorkBranch(ctx))
	}
	return out, failed
}

// copyCommits makes sure that each selected commit has a copy, and adds those that have one to copies. Its error names
// the refs of the others.
func (j *Job) copyCommits(ctx context.Context, want selection, have hubcall.Refs, copies map[string]string) (failed error) {
	// A request that gets no answer is retried for minutes. After a few such commits in a row, only main's is still tried.
	const mostUnanswered = 3
	var unanswered int
	for _, source := range want.commits {
		var err error
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case unanswered >= mostUnanswered && source != want.Branches["main"]:
			failed = errors.Join(failed, fmt.Errorf("%s: not tried, after so many failures", want.describe(source)))
			continue
		case want.unfinished[source] != nil:
			err = want.unfinished[source]
		case have.Tags[refname.ImportedTag(source)] == "":
			j.Say(fmt.Sprintf("Copying %s at %.7s", j.From.Repo, source))
			err = j.copyCommit(ctx, source, have)
		default:
			err = j.checkImported(ctx, source)
		}
		if err == nil {
			copies[source] = have.Tags[refname.ImportedTag(source)]
			err = j.healCopy(ctx, source)
		}
		if err == nil {
			unanswered = 0
			continue
		}
		if WasOvertaken(err) {
			return errSecondImport
		}
		failed = errors.Join(failed, fmt.Errorf("%s: %w", want.describe(source), err))
		if _, broken := errors.AsType[net.Error](err); broken || hubapi.Status(err) != 0 && hubapi.Transient(err) {
			unanswered++
		}
	}
	return failed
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

// copyCommit gives the work branch the same files as a commit of the source, lists them again to be sure, and tags the
// result as imported. have is the refs of the repository that is being written, and copyCommit keeps it up to date.
func (j *Job) copyCommit(ctx context.Context, source string, have hubcall.Refs) error {
	// The branch is looked up each time, since a copy that failed may have left some commits on it.
	head, err := j.To.Resolve(ctx, refname.BranchPrefix+workBranch)
	if hubapi.Status(err) == http.StatusNotFound {
		head = have.Branches["main"]
		err = j.setBranch(ctx, workBranch, "", head)
	}
	if err != nil {
		return err
	}
	have.Branches[workBranch] = head
	wanted, err := j.From.Files(ctx, source)
	if err != nil {
		return err
	}
	for committed := false; ; committed = true {
		present, err := j.To.Files(ctx, head)
		if err != nil {
			return err
		}
		changes := differences(present, wanted)
		if len(changes) == 0 {
			return j.tag(ctx, refname.ImportedTag(source), head, have)
		} else if committed {
			return fmt.Errorf("%q is not what the source lists, although it was just committed", changes[0].Path)
		}
		if err := j.admit(ctx, changes); err != nil {
			return err
		}
		if head, err = j.commitAll(ctx, source, head, changes); err != nil {
			return err
		}
	}
}
