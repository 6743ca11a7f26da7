// Package importer copies repositories from another hub that speaks Hugging Face's API.
//
// It is a client of both hubs, so Granary never calls out. It keeps nothing on disk. Each revision of the source becomes
// commits on a work branch. Once that lists the same files, it gets a tag that names the source's commit, which is how the hub
// answers for that id, and how a later run knows what is done. Only then do the real tags and branches appear.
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

	"granary/internal/catalog/repos/revisions"
	"granary/internal/client/hubcall"
)

const workBranch = "import-in-progress"

// Job copies one repository.
type Job struct {
	From, To  *hubcall.Client
	Tags      bool
	Revisions []string // besides main
	// Transfers bounds the files and parts under way, over all the jobs that share it.
	Transfers *semaphore.Weighted
	Say       func(message string)

	copied atomic.Int64
}

// Result says what a repository holds of its source after a Job.
type Result struct {
	Repo        string            `json:"repo"`
	Commits     map[string]string `json:"commits"` // by the source's ids
	Tags        int               `json:"tags"`
	CopiedBytes int64             `json:"copied_bytes"` // in this run
	Error       string            `json:"error,omitempty"`
}

// Run may be repeated, to resume or to bring what is new.
func (j *Job) Run(ctx context.Context) (out Result, err error) {
	out = Result{Repo: strings.TrimPrefix(j.To.Page(""), "/"), Commits: map[string]string{}}
	defer func() { out.CopiedBytes = j.copied.Load() }()
	want, err := j.survey(ctx)
	if err != nil {
		return out, fmt.Errorf("reading %s%s: %w", j.From.Endpoint, j.From.Page(""), err)
	}
	if err := j.create(ctx, want.private); err != nil {
		return out, err
	}
	have, err := listRefs(ctx, j.To)
	if err != nil {
		return out, err
	}
	for _, source := range want.commits {
		if have.tags[revisions.ImportedTag(source)] == "" {
			j.Say(fmt.Sprintf("Copying %s at %.7s", j.From.Repo, source))
			err = j.copyCommit(ctx, source, have)
		} else {
			err = j.checkImported(ctx, source)
		}
		if err != nil {
			return out, fmt.Errorf("commit %.7s: %w", source, err)
		}
		out.Commits[source] = have.tags[revisions.ImportedTag(source)]
	}
	var refused error
	for _, name := range slices.Sorted(maps.Keys(want.tags)) {
		if err := j.tag(ctx, name, out.Commits[want.tags[name]], have); err != nil {
			refused = errors.Join(refused, err)
		} else {
			out.Tags++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(want.branches)) {
		refused = errors.Join(refused, j.moveBranch(ctx, name, out.Commits[want.branches[name]], have))
	}
	if have.branches[workBranch] != "" {
		if err := change(ctx, j.To, http.MethodDelete, "/branch/"+workBranch, nil); hubcall.Status(err) == http.StatusForbidden {
			j.Say(fmt.Sprintf("The work branch stays: %v", err)) // a pattern protects it
		} else if hubcall.Status(err) != http.StatusNotFound {
			refused = errors.Join(refused, err)
		}
	}
	return out, refused
}

// create never makes a private source's files public.
func (j *Job) create(ctx context.Context, private bool) error {
	owner, name, _ := strings.Cut(j.To.Repo, "/")
	request := map[string]any{"type": j.To.Type, "organization": owner, "name": name}
	if private {
		request["private"] = true // otherwise the owner's default holds
	}
	err := j.To.Send(ctx, hubcall.Long, hubcall.WithJSON(http.MethodPost, "/api/repos/create", request), nil)
	if hubcall.Status(err) != http.StatusConflict {
		return err
	}
	here, err := describe(ctx, j.To, "main")
	if err == nil && private && !here.Private {
		return errors.New("the source is private or gated, and this repository is public: make it private, or choose another with --to")
	}
	return err
}

// checkImported makes sure that a source's id, whose tag exists already, gives the source's files. Any writer can make such a tag.
func (j *Job) checkImported(ctx context.Context, source string) error {
	wanted, err := j.From.List(ctx, source)
	if err != nil {
		return err
	}
	present, err := j.To.List(ctx, source)
	if hubcall.Status(err) == http.StatusNotFound || err == nil && len(differences(present, wanted)) > 0 {
		return fmt.Errorf("the tag %s has other files than the source: delete it, and import again", revisions.ImportedTag(source))
	}
	return err
}

// summaryStart and the source's id make the summary of each commit of an import.
func (j *Job) summaryStart() string { return "Import " + j.From.Repo + " at " }

// copyCommit makes the work branch list what a commit of the source does, and tags it.
func (j *Job) copyCommit(ctx context.Context, source string, have refs) error {
	if have.branches[workBranch] == "" {
		if err := j.setBranch(ctx, workBranch, "", have.branches["main"]); err != nil {
			return err
		}
		have.branches[workBranch] = have.branches["main"]
	}
	wanted, err := j.From.List(ctx, source)
	if err != nil {
		return err
	}
	for changed := false; ; changed = true {
		present, err := j.To.List(ctx, have.branches[workBranch])
		if err != nil {
			return err
		}
		changes := differences(present, wanted)
		if len(changes) == 0 {
			return j.tag(ctx, revisions.ImportedTag(source), have.branches[workBranch], have)
		} else if changed {
			return fmt.Errorf("%q is not what the source lists, although it was just committed", changes[0].Path)
		}
		summary := j.summaryStart() + source
		if have.branches[workBranch], err = j.apply(ctx, source, have.branches[workBranch], summary, changes); err != nil {
			return err
		}
	}
}
