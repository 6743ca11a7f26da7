package push

// This file does what comes before any file is uploaded, so that a push which cannot succeed fails at once.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/gitrules"
	"granary/internal/format/modelcard"
	"granary/internal/format/pullpatch"
	"granary/internal/parallel"
)

// These follow from the hub's limits on one commit: see docs/limits.md.
const (
	maxFiles       = 25_000
	maxInlineBytes = 1500e6
)

const preuploadsAtOnce = 4

// prepare makes sure of the repository, and that the branch can be pushed to. It returns the files that .gitignore lets through, marked with how
// each is to be sent.
func (p *Pusher) prepare(ctx context.Context, files []*file) ([]*file, *hubcall.Upload, error) {
	// A push of nothing has the wrong folder or filter, or a rank that has not saved. It would empty the branch, or leave a step without a shard.
	if len(files) == 0 {
		return nil, nil, fmt.Errorf("%s has no files to push", p.Folder)
	}
	if err := p.checkCard(files); err != nil {
		return nil, nil, err
	}
	if !strings.Contains(p.Hub.Repo, "/") {
		user, err := p.Hub.User(ctx)
		if err != nil {
			return nil, nil, err
		}
		p.Hub.Repo = user + "/" + p.Hub.Repo
	}
	// This comes before every other request, since until then the name may lead to a repository that has moved.
	// Somebody who may not create it may still commit to it, as a scoped token or the author of a pull request may.
	createErr := p.createRepo(ctx)
	cannotCreate := fmt.Errorf("cannot push to %s: %w", p.Hub.Repo, createErr)
	if status := hubapi.Status(createErr); createErr != nil && status != http.StatusConflict && status != http.StatusForbidden {
		return nil, nil, cannotCreate
	}

	var upload *hubcall.Upload
	var uploadErr error
	var beside sync.WaitGroup // saves round trips
	begin := func() { upload, uploadErr = p.beginUpload(ctx) }
	p.start = p.Branch
	beside.Go(begin)
	wanted, err := p.announce(ctx, files)
	if hasCode(err, "RevisionNotFound") {
		beside.Wait()
		if p.start, err = p.startOfNewBranch(ctx); err == nil {
			beside.Go(begin)
			wanted, err = p.announce(ctx, files)
		}
	}
	beside.Wait()
	if hubapi.Status(createErr) == http.StatusForbidden && hasCode(err, "RepoNotFound") {
		return nil, nil, cannotCreate
	}
	if !slices.ContainsFunc(wanted, func(f *file) bool { return !f.inline }) {
		uploadErr = nil // a full quota refuses an upload, but not a push that needs none
	}
	return wanted, upload, cmp.Or(err, uploadErr, checkLimits(wanted))
}

func (p *Pusher) beginUpload(ctx context.Context) (*hubcall.Upload, error) {
	upload, err := p.Hub.BeginUpload(ctx, p.start)
	if p.Early && p.start == p.Branch {
		upload.Early = pullpatch.AttemptName(cmp.Or(p.Part.Step, rand.Text()), string(p.Part.attempt()))
	}
	return upload, err
}

// createRepo leaves the visibility of an existing repository as it is.
func (p *Pusher) createRepo(ctx context.Context) error {
	if p.Public {
		return p.Hub.CreatePublicRepo(ctx)
	}
	err := p.Hub.CreateRepo(ctx, true)
	if hubapi.Status(err) == http.StatusBadRequest && strings.Contains(err.Error(), hubapi.ExistsAsPublic) {
		return nil
	}
	return err
}

// startOfNewBranch returns the revision that the push builds on, given that its branch does not exist. The commit will make the
// branch. Only a hub that is being upgraded refuses to hear of such a step, and there the branch is made at once.
func (p *Pusher) startOfNewBranch(ctx context.Context) (string, error) {
	_, err := p.Hub.StepReuse(ctx, p.Branch, hubapi.ReuseQuestion{Step: p.Part.Step})
	if !hasCode(err, "RevisionNotFound") {
		return "main", err
	} else if err := p.Hub.SetBranch(ctx, p.Branch, "", ""); err != nil && hubapi.Status(err) != http.StatusConflict {
		return "", err
	}
	return p.Branch, nil
}

// startOf returns the first n bytes of the file at a path, or nil if there is none.
func startOf(files []*file, path string, n int64) (*string, error) {
	i := slices.IndexFunc(files, func(f *file) bool { return f.path == path })
	if i < 0 {
		return nil, nil
	}
	text, err := files[i].start(n)
	return new(string(text)), err
}

func (p *Pusher) checkCard(files []*file) error {
	card, err := startOf(files, "README.md", 2*modelcard.MaxMetadata)
	if card == nil || err != nil {
		return err
	}
	if _, _, err := modelcard.Parse(modelcard.Metadata(*card), modelcard.Kind(p.Hub.Type)); err != nil {
		return fmt.Errorf("invalid metadata in README.md: %w", err)
	}
	return nil
}

// announce asks the hub how to send each file, and returns those that it does not say to ignore.
func (p *Pusher) announce(ctx context.Context, files []*file) ([]*file, error) {
	gitignore, err := startOf(files, ".gitignore", gitrules.MaxFile+1)
	if err != nil {
		return nil, err
	}
	batches := slices.Collect(slices.Chunk(files, hubapi.PreuploadBatch))
	wanted, hasBase := make([][]*file, len(batches)), p.Earlier != nil || p.Base != "" || len(p.lastPush().files()) > 0
	err = parallel.For(ctx, len(batches), preuploadsAtOnce, func(ctx context.Context, b int) error {
		announced := make([]hubapi.Announced, len(batches[b]))
		for i, f := range batches[b] {
			sample, err := f.start(hubapi.SampleLen)
			if err != nil {
				return err
			}
			if zero := bytes.IndexByte(sample, 0); zero >= 0 {
				sample = sample[:zero+1] // That shows the hub that it is no text.
			}
			announced[i] = hubapi.Announced{Path: f.path, Size: f.size(), Sample: sample}
		}
		advice, head, err := p.Hub.Preupload(ctx, p.start, announced, gitignore, hasBase)
		if b == 0 {
			p.head = head
		}
		for i, a := range advice {
			batches[b][i].inline = a.Inline()
			if !a.ShouldIgnore {
				wanted[b] = append(wanted[b], batches[b][i])
			}
		}
		return err
	})
	return slices.Concat(wanted...), err
}

func checkLimits(files []*file) error {
	if len(files) == 0 {
		return errors.New(".gitignore leaves no files to push")
	}
	var inline int64
	for _, f := range files {
		if f.inline {
			inline += f.size()
		}
	}
	if len(files) > maxFiles || inline > maxInlineBytes {
		return fmt.Errorf("one commit can have %d files, and %d bytes in small text files, but this has %d and %d: push some at a time with --include",
			maxFiles, int64(maxInlineBytes), len(files), inline)
	}
	return nil
}
