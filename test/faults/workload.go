package faults

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/client/stockmimic"
	"granary/internal/client/xetupload"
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
	// Owners share the repositories, all of which are private. With none, User has them all.
	Owners []string
	Tokens map[string]string // by owner
	// Keep, if set, bounds the bytes in the repositories: past it, clients delete where they would have pushed.
	Keep int64

	mu      sync.Mutex
	slots   [slots]slot
	recent  []version
	givenUp []string         // names
	pushed  map[string]int64 // bytes, by repository, since its last deletion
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
			u := w.newUser(uint64(i))
			u.cache, u.home = &xetupload.Cache{}, i%len(w.Endpoints)
			for ctx.Err() == nil {
				u.act()
				u.think(w.Think)
			}
		})
	}
	clients.Wait()
}

// client is the owner of a repository, at one gateway.
func (w *Workload) client(gateway int, repo string) *stockmimic.Client {
	return &stockmimic.Client{Endpoint: w.Endpoints[gateway], Token: w.token(repo), MaxPause: 200 * time.Millisecond}
}

func (w *Workload) token(repo string) string {
	owner, _, _ := strings.Cut(strings.TrimPrefix(repo, stockmimic.BucketPrefix), "/")
	return cmp.Or(w.Tokens[owner], w.Token)
}

// repo names a repository of this run.
func (w *Workload) repo(owner string, name any) string {
	return fmt.Sprintf("%s/faults-%d-%v", owner, w.Seed, name)
}

// slotRepo is the repository that serves a slot now. The caller holds mu.
func (w *Workload) slotRepo(i int) string {
	owner := w.User
	if len(w.Owners) > 0 {
		owner = w.Owners[i%len(w.Owners)]
	}
	return w.repo(owner, fmt.Sprintf("%d-%d", i, w.slots[i].deletions/2))
}

type user struct {
	*Workload
	rng   *rand.Rand
	cache *xetupload.Cache
	home  int
}

// newUser returns a client with no cache, whose choices follow from the seed and the stream.
func (w *Workload) newUser(stream uint64) user {
	return user{Workload: w, rng: rand.New(rand.NewPCG(w.Seed, stream))}
}

func (u user) anyGateway(repo string) *stockmimic.Client {
	return u.client(u.rng.IntN(len(u.Endpoints)), repo)
}

// think pauses for the given time on average.
func (u user) think(mean time.Duration) { time.Sleep(time.Duration(u.rng.Int64N(2*int64(mean) + 1))) }

func (u user) act() {
	gateway, patience := u.home, atHome
	if u.rng.IntN(5) == 0 {
		gateway, patience = u.rng.IntN(len(u.Endpoints)), time.Duration(u.rng.Int64N(int64(away)))
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	i, p := checkpoint.DrawZipf(u.rng, slots), u.rng.IntN(100)
	u.mu.Lock()
	repo, recent := u.slotRepo(i), u.recent
	u.mu.Unlock()
	c := u.client(gateway, repo)
	switch {
	case p < 30 && u.crowded():
		u.makeRoom(ctx, gateway)
	case p < 30:
		u.push(ctx, c, repo, u.nextVersion(i, repo, recent))
	case p < 33:
		if i%4 != 1 || u.rng.IntN(8) == 0 { // a quarter of the repositories grow old
			u.remove(ctx, gateway, i, repo)
		}
	case p < 60:
		u.History.head(ctx, c, mainOf(repo), u.rng.IntN(3))
	case p < 80 || len(recent) == 0:
		if head := u.History.head(ctx, c, mainOf(repo), 0); head.Outcome == OK {
			u.History.pull(ctx, c, mainOf(repo), head.Commit, u.rng.IntN(4) == 0, nil)
		}
	case p < 90:
		v := recent[u.rng.IntN(len(recent))]
		u.History.pull(ctx, u.client(gateway, v.repo), mainOf(v.repo), v.commit, u.rng.IntN(4) == 0, nil)
	default:
		v := recent[u.rng.IntN(len(recent))]
		u.readRange(ctx, u.client(gateway, v.repo), v)
	}
}

// nextVersion chooses what to push to a slot's repository.
func (u user) nextVersion(i int, repo string, recent []version) *checkpoint.Checkpoint {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(recent) > 0 && u.rng.IntN(5) == 0 {
		again := recent[u.rng.IntN(len(recent))].Checkpoint
		u.countPush(repo, again.Size(), again.Size())
		return again
	}
	s := &u.slots[i]
	switch {
	case s.latest == nil:
		s.latest = checkpoint.New(u.rng.Uint64(), u.Size*int64(i+1)/slots, 3)
	case u.rng.IntN(8) > 0: // otherwise two clients may send the same new bundle at once
		s.latest = s.latest.Next(checkpoint.DrawChange(u.rng))
	}
	u.countPush(repo, s.latest.Size(), s.latest.Changed)
	return s.latest
}

func (u user) newMarker() []byte { return fmt.Appendf(nil, "%d %020d\n", now(), u.rng.Uint64()) }

// push returns the Commit event, or the event at which it stopped.
func (u user) push(ctx context.Context, c *stockmimic.Client, repo string, cp *checkpoint.Checkpoint) Event {
	h := u.History
	head := h.head(ctx, c, mainOf(repo), 0)
	if head.Outcome == Absent {
		h.create(ctx, c, repo)
	}
	marker := u.newMarker()
	sources := []stockmimic.Source{stockmimic.Bytes(markerPath, marker)}
	for _, f := range cp.Files {
		sources = append(sources, stockmimic.Source{Path: f.Name, Size: f.Size(), Data: f.Reader()})
	}
	upload := c.Upload
	switch p := u.rng.IntN(10); {
	case p == 0:
		upload = c.UploadLFS
	case p < 6:
		c.Cache = u.cache
	}
	commit := stockmimic.Commit{Summary: "Push", Once: true}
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
		c = u.anyGateway(repo)
	}
	files := map[string]string{markerPath: stockmimic.BlobID(marker)}
	for i, f := range cp.Files {
		if a := commit.Add[i+1]; a.Inline {
			files[f.Name] = stockmimic.BlobID(a.Content)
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
		h.head(ctx, u.anyGateway(repo), mainOf(repo), u.rng.IntN(3))
	}
	return e
}

func (u user) readRange(ctx context.Context, c *stockmimic.Client, v version) {
	f := v.Files[u.rng.IntN(len(v.Files))]
	off := u.rng.Int64N(f.Size())
	want := make([]byte, 1+u.rng.Int64N(f.Size()-off))
	_, _ = f.ReadAt(want, off) // the range is inside the file
	u.History.record(c, Event{Kind: Fetch, Repo: v.repo, Commit: v.commit}, func(*Event) error {
		got, _, err := c.Read(ctx, v.repo, v.commit, f.Name, off, int64(len(want)))
		if err == nil && !bytes.Equal(got, want) {
			return fmt.Errorf("%w: %d at %d of %s", stockmimic.ErrWrongBytes, len(want), off, f.Name)
		}
		return err
	})
}
