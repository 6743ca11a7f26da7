// Package push is `granary push`. It makes one commit of the files in a folder that `hf upload` would have committed.
package push

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/xetupload"
)

// Pusher makes one commit. Set its fields, call Push once, and then Finish. Or call PushMemory once.
type Pusher struct {
	Hub                     *hubcall.Client
	Folder, Branch, Message string
	// Include and Exclude choose among the folder's files. Delete chooses the branch's files that go, unless the push has them.
	Include, Exclude, Delete []string
	// Part, if its Of is set, makes the folder one of several that are committed together.
	Part Part
	// Base is a folder with an earlier version to send patches against. If it is empty, the last push's is used.
	Base string
	// CacheDir is the Hugging Face cache, which is searched for any file that has no other base.
	CacheDir string
	// KeepBase has Finish copy the weights, for a folder that will not last until the next push.
	KeepBase bool
	// Earlier is for PushMemory: the files of the last commit that it made, if they are still in memory.
	Earlier []*InMemory
	// Early lets the branch's followers have each patch once it is stored. They publish nothing before the commit.
	Early bool
	// Public makes the repository public, and not private, if the push creates it.
	Public bool
	// StateDir is where a push leaves what the next one needs.
	StateDir string
	// Say tells the user something that is no failure.
	Say func(message string)

	Progress Progress

	start  string // the branch, or main if the commit is to make the branch
	head   string // of start, when the push began
	bases  *bases
	pushed []*file
	times  *timeline
}

// Progress is how far a push has got. It may be read at any time.
type Progress struct {
	Read, Total atomic.Int64
	// Waiting says which other parts the commit waits for, once it does.
	Waiting atomic.Pointer[string]
}

// Result describes a push that has been committed.
type Result struct {
	Commit string `json:"commit"`
	Bytes  struct {
		Size int64 `json:"size"` // of the files
		Sent int64 `json:"sent"` // in the bodies of all requests
	} `json:"bytes"`
	// Seconds says when each stage ended, counted from the start: see docs/push.md.
	Seconds map[string]float64 `json:"seconds"`
}

// resendFor is how long a push goes on uploading again what cleanup has taken before the commit. That happens when the hub, or
// another rank, holds the push up for longer than the grace.
const resendFor = 30 * time.Minute

// Push returns once the branch has a commit with the files as they were when it began.
func (p *Pusher) Push(ctx context.Context) (r Result, _ error) {
	p.times = newTimeline()
	root, err := realPath(p.Folder)
	if err != nil {
		return r, err
	}
	files, err := p.list(root)
	if err != nil {
		return r, err
	}
	files, upload, err := p.prepare(ctx, files)
	if err != nil {
		return r, err
	}
	p.times.reach("prepared")
	p.pushed, p.bases = files, p.findBases(ctx, files)
	var journal *xetupload.Journal
	r, err = p.deliver(ctx, upload, func(to *hubcall.Upload) error {
		journal.Close(false) // The hub has dropped what an earlier try sent.
		journal = p.openJournal(to, root)
		return p.upload(ctx, to, journal, files)
	})
	journal.Close(err != nil && !isDropped(err))
	return r, err
}

// deliver calls send, which uploads p.pushed, and then commits those files.
func (p *Pusher) deliver(ctx context.Context, upload *hubcall.Upload, send func(to *hubcall.Upload) error) (r Result, err error) {
	var firstDropped time.Time
	for {
		stopAnnouncing := p.announceUpload(ctx)
		err = send(upload)
		stopAnnouncing()
		if err == nil {
			r.Commit, err = p.commit(ctx, p.pushed)
		}
		firstDropped = cmp.Or(firstDropped, time.Now())
		if !isDropped(err) || time.Since(firstDropped) > resendFor {
			break
		}
		p.Say("The hub no longer has some of the chunks that it had, so they are sent again.")
		if upload, err = p.Hub.BeginUpload(ctx, p.start); err != nil {
			break
		}
	}
	p.times.reach("committed")
	r.Bytes.Size, r.Bytes.Sent, r.Seconds = sizeOf(p.pushed), p.Hub.Sent(), p.times.seconds
	return r, err
}

func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// isDropped reports whether the hub has refused a request because it lacks something that it once had.
func isDropped(err error) bool { return hasCode(err, "BundleMissing") || hasCode(err, "FileMissing") }

func hasCode(err error, code string) bool {
	refusal, ok := errors.AsType[*hubapi.Error](err)
	return ok && refusal.Code == code
}
