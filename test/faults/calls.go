package faults

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
)

// This file holds the calls that several kinds of client make, each of which records itself.

func (h *History) create(ctx context.Context, c *stockmimic.Client, repo string) Event {
	return h.record(c, Event{Kind: Create, Repo: repo}, func(*Event) error {
		if isBucket(repo) {
			return c.Bucket(repo).Create(ctx)
		}
		return c.CreateRepo(ctx, repo, true)
	})
}

func (h *History) squash(ctx context.Context, c *stockmimic.Client, repo string) Event {
	return h.record(c, Event{Kind: Squash, Repo: repo}, func(*Event) error { return c.Squash(ctx, repo) })
}

func (h *History) delete(ctx context.Context, c *stockmimic.Client, repo string) Event {
	return h.record(c, Event{Kind: Delete, Repo: repo}, func(*Event) error {
		if isBucket(repo) {
			return c.Bucket(repo).Delete(ctx)
		}
		return c.DeleteRepo(ctx, repo)
	})
}

// head looks a ref up by one of three routes: 0 for its commit, 1 for its tree, 2 for a file in it. A bucket is always listed.
func (h *History) head(ctx context.Context, c *stockmimic.Client, at ref, route int) Event {
	return h.record(c, at.event(Head), func(e *Event) (err error) {
		if isBucket(at.repo) {
			return h.batches.list(ctx, c, e)
		}
		switch route {
		case 0:
			e.Commit, err = c.Revision(ctx, at.repo, at.revision())
		case 1:
			var files []hubapi.Entry
			if files, err = c.Tree(ctx, at.repo, at.revision()); err == nil {
				e.saw(files)
			}
		default:
			var marker []byte
			if marker, e.Commit, err = c.Read(ctx, at.repo, at.revision(), markerPath, 0, 0); err == nil {
				e.Marker = stockmimic.BlobID(marker)
			} else if refusal, ok := errors.AsType[*hubapi.Error](err); ok && refusal.Code == "EntryNotFound" {
				e.Marker, err = noMarker, nil
			}
		}
		return err
	})
}

func (e *Event) saw(files []hubapi.Entry) {
	e.Files = map[string]string{}
	for _, f := range files {
		if f.Path != ".gitattributes" {
			e.Files[f.Path] = cmp.Or(f.LFS.OID, f.OID)
		}
	}
	e.Marker = cmp.Or(e.Files[markerPath], noMarker)
}

// pull lists a commit that a ref reaches and downloads its files, except those in
// done, to which it adds. It returns its last event.
func (h *History) pull(ctx context.Context, c *stockmimic.Client, from ref, commit string, plain bool, done *sync.Map) Event {
	if isBucket(from.repo) {
		return h.fetch(ctx, c, from, commit, h.batches.snapshot(c, from.repo, commit), false, done)
	}
	var snapshot *stockmimic.Snapshot
	e := h.record(c, Event{Kind: List, Repo: from.repo, Ref: from.name, Commit: commit}, func(e *Event) (err error) {
		if snapshot, err = c.SnapshotAt(ctx, from.repo, commit); err == nil {
			e.saw(snapshot.Files)
		}
		return err
	})
	if e.Outcome != OK {
		return e
	}
	return h.fetch(ctx, c, from, commit, snapshot, plain, done)
}

// fetch is the second half of pull.
func (h *History) fetch(ctx context.Context, c *stockmimic.Client, from ref, commit string, snapshot *stockmimic.Snapshot, plain bool, done *sync.Map) Event {
	done = cmp.Or(done, &sync.Map{})
	return h.record(c, Event{Kind: Fetch, Repo: from.repo, Ref: from.name, Commit: commit}, func(*Event) (err error) {
		for _, f := range snapshot.Files {
			id := from.repo + cmp.Or(f.OID, f.XetHash) // a bucket's files have no OID
			if _, ok := done.Load(id); ok {
				continue
			}
			if plain {
				err = snapshot.DownloadPlain(ctx, f, io.Discard)
			} else {
				_, err = snapshot.Download(ctx, f, io.Discard)
			}
			if err != nil {
				return err
			}
			done.Store(id, nil)
		}
		return nil
	})
}
