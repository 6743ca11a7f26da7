package faults

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/hubclient"
)

const (
	slots      = 8
	remembered = 64 // commits that are pulled, and pushed, again

	// After this long a client hangs up, which is a fault of its own.
	atHome = 8 * time.Second
	away   = 400 * time.Millisecond
)

// Workload is concurrent clients that push, pull, squash and delete, with Zipf traffic.
// Pushes share chunks with each other and with deleted repositories, so that they
// race with cleanup.
//
// Each client has a home gateway, and has little patience with the others.
// Otherwise one gateway that is cut off would soon hold every client, and nobody
// would make the commits that it must not miss.
type Workload struct {
	Endpoints   []string
	User, Token string
	Seed        uint64
	Clients     int
	Size        int64         // of the largest checkpoint
	Think       time.Duration // a client's mean pause between calls
	History     *History

	mu      sync.Mutex
	slots   [slots]slot
	recent  []version
	givenUp []string // names
}

// slot is a series of repositories. A name serves until its second deletion or squash.
type slot struct {
	deletions int
	latest    *checkpoint.Checkpoint
}

// version is an acknowledged commit and its content.
type version struct {
	repo, commit string
	*checkpoint.Checkpoint
}

// Run returns once ctx has ended and the calls under way have too.
func (w *Workload) Run(ctx context.Context) {
	var clients sync.WaitGroup
	for i := range w.Clients {
		clients.Go(func() {
			u := user{w, rand.New(rand.NewPCG(w.Seed, uint64(i))), &hubclient.Cache{}, i % len(w.Endpoints)}
			for ctx.Err() == nil {
				u.act()
				time.Sleep(time.Duration(u.rng.Int64N(2*int64(w.Think) + 1)))
			}
		})
	}
	clients.Wait()
}

func (w *Workload) client(gateway int) *hubclient.Client {
	return &hubclient.Client{Endpoint: w.Endpoints[gateway], Token: w.Token, MaxPause: 200 * time.Millisecond}
}

type user struct {
	*Workload
	rng   *rand.Rand
	cache *hubclient.Cache
	home  int
}

func (u user) anyGateway() *hubclient.Client { return u.client(u.rng.IntN(len(u.Endpoints))) }

func (u user) act() {
	c, patience := u.client(u.home), atHome
	if u.rng.IntN(5) == 0 {
		c, patience = u.anyGateway(), time.Duration(u.rng.Int64N(int64(away)))
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	i, p := checkpoint.DrawZipf(u.rng, slots), u.rng.IntN(100)
	u.mu.Lock()
	repo := fmt.Sprintf("%s/faults-%d-%d-%d", u.User, u.Seed, i, u.slots[i].deletions/2)
	recent := u.recent
	u.mu.Unlock()
	switch {
	case p < 30:
		u.push(ctx, c, repo, u.nextVersion(i, recent))
	case p < 33:
		if i%4 != 1 || u.rng.IntN(8) == 0 { // a quarter of the repositories grow old
			u.remove(ctx, c, i, repo)
		}
	case p < 60:
		u.History.head(ctx, c, repo, u.rng.IntN(3))
	case p < 80 || len(recent) == 0:
		if head := u.History.head(ctx, c, repo, 0); head.Outcome == OK {
			u.History.pull(ctx, c, repo, head.Commit, u.rng.IntN(4) == 0, nil)
		}
	case p < 90:
		v := recent[u.rng.IntN(len(recent))]
		u.History.pull(ctx, c, v.repo, v.commit, u.rng.IntN(4) == 0, nil)
	default:
		u.readRange(ctx, c, recent[u.rng.IntN(len(recent))])
	}
}

// remove deletes or squashes a repository. It also deletes those that were given
// up longest ago, so that a long run needs no more space than a short one.
func (u user) remove(ctx context.Context, c *hubclient.Client, i int, repo string) {
	var e Event
	if u.rng.IntN(3) == 0 {
		e = u.History.record(c, Event{Kind: Squash, Repo: repo}, func(*Event) error { return c.Squash(ctx, repo) })
	} else {
		e = u.History.delete(ctx, c, repo)
	}
	u.mu.Lock()
	s := &u.slots[i]
	name := s.deletions / 2
	// A deletion with no answer would excuse any later loss, so its name is given up.
	if s.deletions += map[Outcome]int{OK: 1, Unknown: 2}[e.Outcome]; s.deletions/2 != name {
		u.givenUp = append(u.givenUp, repo)
	}
	n := max(len(u.givenUp)-slots, 0)
	stale := u.givenUp[:n]
	u.givenUp = u.givenUp[n:]
	u.mu.Unlock()
	for _, repo := range stale {
		u.History.delete(ctx, c, repo)
	}
}

func (u user) nextVersion(i int, recent []version) *checkpoint.Checkpoint {
	if len(recent) > 0 && u.rng.IntN(5) == 0 {
		return recent[u.rng.IntN(len(recent))].Checkpoint
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	s := &u.slots[i]
	switch {
	case s.latest == nil:
		s.latest = checkpoint.New(u.rng.Uint64(), u.Size*int64(i+1)/slots, 3)
	case u.rng.IntN(8) > 0: // otherwise two clients may send the same new bundle at once
		s.latest = s.latest.Next(checkpoint.DrawChange(u.rng))
	}
	return s.latest
}

// push returns the Commit event, or the event at which it stopped.
func (u user) push(ctx context.Context, c *hubclient.Client, repo string, cp *checkpoint.Checkpoint) Event {
	h := u.History
	head := h.head(ctx, c, repo, 0)
	if head.Outcome == Absent {
		h.record(c, Event{Kind: Create, Repo: repo}, func(*Event) error { return c.CreateRepo(ctx, repo, true) })
	}
	marker := fmt.Appendf(nil, "%d %d\n", now(), u.rng.Uint64())
	sources := []hubclient.Source{hubclient.Bytes(markerPath, marker)}
	for _, f := range cp.Files {
		sources = append(sources, hubclient.Source{Path: f.Name, Size: f.Size(), Data: f.Reader()})
	}
	upload := c.Upload
	switch p := u.rng.IntN(10); {
	case p == 0:
		upload = c.UploadLFS
	case p < 6:
		c.Cache = u.cache
	}
	commit := hubclient.Commit{Summary: "Push", Once: true}
	e := h.record(c, Event{Kind: Upload, Repo: repo}, func(*Event) (err error) {
		commit.Add, err = upload(ctx, repo, sources)
		return err
	})
	if e.Outcome != OK || u.rng.IntN(20) == 0 {
		return e
	}

	switch p := u.rng.IntN(20); {
	case p < 5:
		commit.Parent = head.Commit
	case p == 5: // time for cleanup to take what was uploaded
		time.Sleep(time.Duration(u.rng.Int64N(int64(atHome / 2))))
	case p < 9:
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(u.rng.Int64N(int64(away))))
		defer cancel()
		c = u.anyGateway()
	}
	files := map[string]string{markerPath: hubclient.BlobID(marker)}
	for i, f := range cp.Files {
		if a := commit.Add[i+1]; a.Inline {
			files[f.Name] = hubclient.BlobID(a.Content)
		} else {
			files[f.Name] = a.SHA256
		}
	}
	e = h.record(c, Event{Kind: Commit, Repo: repo, Parent: commit.Parent, Marker: files[markerPath], Files: files}, func(e *Event) (err error) {
		e.Commit, err = c.Commit(ctx, repo, commit)
		return err
	})
	if e.Outcome == OK {
		u.mu.Lock()
		u.recent = append(u.recent[max(len(u.recent)-remembered, 0):], version{repo, e.Commit, cp})
		u.mu.Unlock()
		ctx, cancel := context.WithTimeout(ctx, away)
		defer cancel()
		h.head(ctx, u.anyGateway(), repo, u.rng.IntN(3))
	}
	return e
}

func (u user) readRange(ctx context.Context, c *hubclient.Client, v version) {
	f := v.Files[u.rng.IntN(len(v.Files))]
	off := u.rng.Int64N(f.Size())
	want := make([]byte, 1+u.rng.Int64N(f.Size()-off))
	_, _ = f.ReadAt(want, off) // the range is inside the file
	u.History.record(c, Event{Kind: Fetch, Repo: v.repo, Commit: v.commit}, func(*Event) error {
		got, _, err := c.Read(ctx, v.repo, v.commit, f.Name, off, int64(len(want)))
		if err == nil && !bytes.Equal(got, want) {
			return fmt.Errorf("%w: %d at %d of %s", hubclient.ErrWrongBytes, len(want), off, f.Name)
		}
		return err
	})
}

func (h *History) delete(ctx context.Context, c *hubclient.Client, repo string) Event {
	return h.record(c, Event{Kind: Delete, Repo: repo}, func(*Event) error { return c.DeleteRepo(ctx, repo) })
}

// head looks main up by one of three routes: 0 for its commit, 1 for its tree, 2 for a file in it.
func (h *History) head(ctx context.Context, c *hubclient.Client, repo string, route int) Event {
	return h.record(c, Event{Kind: Head, Repo: repo}, func(e *Event) (err error) {
		switch route {
		case 0:
			e.Commit, err = c.Revision(ctx, repo, "main")
		case 1:
			var files []hubclient.Entry
			if files, err = c.Tree(ctx, repo, "main"); err == nil {
				e.saw(files)
			}
		default:
			var marker []byte
			if marker, e.Commit, err = c.Read(ctx, repo, "main", markerPath, 0, 0); err == nil {
				e.Marker = hubclient.BlobID(marker)
			} else if refusal, ok := errors.AsType[*hubclient.Error](err); ok && refusal.Code == "EntryNotFound" {
				e.Marker, err = noMarker, nil
			}
		}
		return err
	})
}

func (e *Event) saw(files []hubclient.Entry) {
	e.Files = map[string]string{}
	for _, f := range files {
		if f.Path != ".gitattributes" {
			e.Files[f.Path] = cmp.Or(f.LFS.OID, f.OID)
		}
	}
	e.Marker = cmp.Or(e.Files[markerPath], noMarker)
}

// pull lists a commit and downloads its files, except those in done, to which
// it adds. It returns its last event.
func (h *History) pull(ctx context.Context, c *hubclient.Client, repo, commit string, plain bool, done *sync.Map) Event {
	var snapshot *hubclient.Snapshot
	e := h.record(c, Event{Kind: List, Repo: repo, Commit: commit}, func(e *Event) (err error) {
		if snapshot, err = c.SnapshotAt(ctx, repo, commit); err == nil {
			e.saw(snapshot.Files)
		}
		return err
	})
	if e.Outcome != OK {
		return e
	}
	done = cmp.Or(done, &sync.Map{})
	return h.record(c, Event{Kind: Fetch, Repo: repo, Commit: commit}, func(*Event) (err error) {
		for _, f := range snapshot.Files {
			if _, ok := done.Load(repo + f.OID); ok {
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
			done.Store(repo+f.OID, nil)
		}
		return nil
	})
}
