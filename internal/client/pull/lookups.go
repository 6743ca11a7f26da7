package pull

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/progress"
)

// lookups are what a pull must know about a commit before it can plan. Each function waits for its answer.
type lookups struct {
	about   progress.Head // only Commit and Tag count
	preview func() hubcall.Previewed
	files   func() ([]hubapi.File, error)
	line    func() (string, error)
	repoID  func() (string, error)
}

// standing is what a pull must have fresh from the hub before it changes a folder.
type standing struct {
	head         progress.Head
	line, repoID string // repoID is empty for the cache
}

// guess is the standing that a follower expects from the hub's news and its own last pull, and the preview that came with the news.
type guess struct {
	standing
	preview *hubcall.Preview
}

var errWrongGuess = errors.New("the revision has changed since the news of it")

// begin finds the try's head and lookups. The revision is resolved again, now that the folder is locked. Otherwise a pull that had
// waited could replace the commit that another pull has just put here with an older one.
//
// It nearly always names the expected commit, so the lookups go out beside that request. With a guess the try does not even wait for
// them, and is ended by cancel if they differ. So it must call try.checkGuess before it changes what a loader sees, and before it ends.
func (try *pullTry) begin(ctx context.Context, cancel func()) (err error) {
	g := try.job.guess
	try.lookUp(ctx, progress.Head{Commit: try.job.commit, Tag: try.job.tag})
	if g == nil {
		try.checkGuess = func() error { return nil }
		if try.head, err = try.job.resolve(ctx); err == nil {
			try.lookUp(ctx, try.head)
		}
		return err
	}
	asked := try.lookups
	try.checkGuess = sync.OnceValue(func() error {
		head, errHead := try.job.resolve(ctx)
		line, errLine := asked.line()
		repoID, errID := asked.repoID()
		if cmp.Or(errHead, errLine, errID) == nil && g.standing == (standing{head, line, repoID}) {
			return nil
		}
		cancel()
		return errWrongGuess
	})
	go func() { _ = try.checkGuess() }()
	try.head = g.head
	try.lookups.line = func() (string, error) { return g.line, nil }
	try.lookups.repoID = func() (string, error) { return g.repoID, nil }
	return nil
}

// lookUp begins the lookups for a head, unless it has done so already. They are all sent at once, since each costs a round trip.
func (try *pullTry) lookUp(ctx context.Context, head progress.Head) {
	if old := try.lookups.about; old.Commit == head.Commit && old.Tag == head.Tag {
		return
	}
	preview := sync.OnceValue(func() (none hubcall.Previewed) {
		if try.job.guess == nil {
			return none
		}
		return try.Hub.Open(ctx, try.job.guess.preview)
	})
	try.lookups = lookups{
		about:   head,
		preview: preview,
		files: ahead(try.recall(head.Commit) == nil, func() ([]hubapi.File, error) {
			if files := preview().Files; files != nil {
				return files, nil
			}
			return try.Hub.FilesWithSHA256(ctx, head.Commit)
		}),
		line: ahead(true, func() (string, error) { return try.line(hubcall.Urgently(ctx), head) }),
		repoID: ahead(true, func() (string, error) {
			if try.LocalDir == "" {
				return "", nil
			}
			return try.Hub.RepoID(hubcall.Urgently(ctx), head.Commit)
		}),
	}
}

// ahead returns a function that gives ask's answer. If that will be needed, ask begins now.
func ahead[T any](needed bool, ask func() (T, error)) func() (T, error) {
	answer := sync.OnceValues(ask)
	if needed {
		go func() { _, _ = answer() }()
	}
	return answer
}

// lookedUp is the hub as a local folder sees it, which takes the repository's id from the try's lookups.
type lookedUp struct {
	*hubcall.Client
	lookups *lookups
}

func (h lookedUp) RepoID(context.Context, string) (string, error) { return h.lookups.repoID() }

// earliestLook is how long before a pull's files are checked its last look at the hub may begin. That is about a far server's
// round trip, by which any answer is old before the switch.
const earliestLook = 200 * time.Millisecond

// lastLook is the lookup before a switch. It may begin while the last pieces are applied.
type lastLook struct {
	ask   func(context.Context) (progress.Head, error)
	begun []look // the oldest first
}

type look struct {
	began  time.Time
	answer func() (progress.Head, error)
}

func (l *lastLook) begin(ctx context.Context) {
	l.begun = append(l.begun, look{time.Now(), ahead(true, func() (progress.Head, error) { return l.ask(ctx) })})
}

// answer asks anew, unless a lookup has just begun.
func (l *lastLook) answer(ctx context.Context) (progress.Head, error) {
	for _, early := range l.begun {
		if time.Since(early.began) < earliestLook {
			return early.answer()
		}
	}
	return l.ask(ctx)
}
