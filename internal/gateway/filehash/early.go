package filehash

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/fair"
	"granary/internal/format/bundle"
	"granary/internal/gateway/fileread"
	"granary/internal/rendezvous"
	"granary/internal/rpc"
	"granary/internal/stager/hashrelay"
	"granary/internal/upload"
)

const (
	// hashEarlyFrom is the size of the smallest file that is hashed early. A smaller one takes too little time to matter.
	hashEarlyFrom = 32 << 20
	// trackedPerByte is how many bytes of a file an early hash can track with one byte of memory.
	trackedPerByte = 1500
	// An early hash's memory really grows with chunks and terms. So a file counts as if each chunk had at least
	// leastTrackedChunk bytes, and as trackedPerTerm bytes more for each term.
	leastTrackedChunk = 48 << 10
	trackedPerTerm    = 24 * trackedPerByte
	// earlyHashIdle is how long an early hash waits for the next bundle.
	earlyHashIdle = 5 * time.Minute
	maxUnread     = 128 // the most arrivals that may wait for an early hash
	tellWithin    = 5 * time.Second
)

// expectation says that an upload is beginning.
type expectation struct {
	To    upload.Target
	Edits []edit
}

// arrival says that an upload has sent a bundle. It comes again, with only Flow and Ref, when the gateway has
// finished staging the bundle.
type arrival struct {
	Flow     upload.Flow
	Ref      bundle.Ref
	Table    bundle.Table
	Openings []uint64
	Lender   catalog.NodeID // the gateway that has it in memory, unless it is stored already
}

// tablesSize is the memory of a bundle's table and openings.
func tablesSize(table bundle.Table, openings []uint64) int64 {
	return int64(len(table) + 8*len(openings))
}

const (
	expectMethod  rpc.Method[expectation, struct{}] = "/v2/files/expect"
	arrivedMethod rpc.Method[arrival, struct{}]     = "/v2/files/arrived"
)

// tell calls m on the gateway that runs a flow's early hashes, and ignores the result. If that is this gateway, it calls
// the function here instead. An upload's requests may come to any gateway, so all must choose the same.
func tell[Req any](ctx context.Context, s *Hasher, flow upload.Flow, m rpc.Method[Req, struct{}], here func(context.Context, Req) (struct{}, error), req Req) {
	score := func(id catalog.NodeID) uint64 {
		return rendezvous.Score(uint64(id), uint64(flow.User), uint64(flow.Repo))
	}
	best := s.Cluster.Self()
	for _, other := range s.Cluster.Roster().WithRole(storage.Gateway) {
		if other.Up && score(other.ID) > score(best.ID) {
			best = other.Node
		}
	}
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	if best.ID == s.Cluster.Self().ID {
		_, _ = here(ctx, req)
	} else {
		_, _ = m.Call(ctx, s.Cluster.RPC, best.Peer(), req)
	}
}

// Announce says that an upload has sent a bundle, which has been checked and is being staged until ctx ends. Early hashes
// may read it meanwhile, so Announce returns only then.
func (s *Hasher) Announce(ctx context.Context, to upload.Target, b upload.Verified) {
	defer s.Worker.Lend(b.Ref, b.Table, b.Body)()
	s.inBackground(to.User, func(job context.Context) error {
		tell(job, s, to.Flow(), arrivedMethod, s.arrivedHere, arrival{to.Flow(), b.Ref, b.Table, b.Openings, s.Cluster.Self().ID})
		<-ctx.Done()
		tell(context.WithoutCancel(job), s, to.Flow(), arrivedMethod, s.arrivedHere, arrival{Flow: to.Flow(), Ref: b.Ref})
		return nil
	})
	<-ctx.Done()
}

// AnnouncePatched says that an upload has sent a bundle, which has been stored as a patch.
func (s *Hasher) AnnouncePatched(to upload.Target, ref bundle.Ref, openings []uint64) {
	s.inBackground(to.User, func(job context.Context) error {
		table, err := s.Cache.Table(job, ref)
		if err == nil {
			tell(job, s, to.Flow(), arrivedMethod, s.arrivedHere, arrival{Flow: to.Flow(), Ref: ref, Table: table, Openings: openings})
		}
		return err
	})
}

// earlyHash hashes what a guesser makes of one upload's bundles, while the upload goes on. Its results are only the
// states that the workers save, which the manifest's check finds on whichever gateway it runs.
type earlyHash struct {
	expectation
	arrivals chan arrival
	cancel   context.CancelFunc
	tables   atomic.Int64 // what it has of earlyHashes.tables
}

func (h *earlyHash) owner() uint64 { return uint64(h.To.User.Share()) }

// earlyHashes are those that run on this gateway. A flow has several if several machines upload at once.
type earlyHashes struct {
	room   *fair.Pool // the total weight of the files that there is memory to track
	tables *fair.Pool // the memory of the bundles that have arrived, until they are placed or forgotten
	mu     sync.Mutex
	byFlow map[upload.Flow][]*earlyHash
}

func (s *Hasher) expectHere(_ context.Context, e expectation) (struct{}, error) {
	owner := uint64(e.To.User.Share())
	if !s.jobs.TryAcquire(owner, 1) {
		return struct{}{}, nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	h := &earlyHash{expectation: e, arrivals: make(chan arrival, maxUnread), cancel: cancel}
	s.early.add(h)
	go func() {
		defer s.jobs.Release(owner, 1)
		defer s.early.remove(h)
		defer cancel()
		_ = s.hashEarly(ctx, h) // the manifest's check does whatever is left
	}()
	return struct{}{}, nil
}

func (s *Hasher) arrivedHere(_ context.Context, a arrival) (struct{}, error) {
	s.early.mu.Lock()
	defer s.early.mu.Unlock()
	size := tablesSize(a.Table, a.Openings)
	for _, h := range s.early.byFlow[a.Flow] {
		// An early hash that misses a bundle only guesses less.
		if len(h.arrivals) < cap(h.arrivals) && s.early.tables.TryAcquire(h.owner(), size) {
			h.tables.Add(size)
			h.arrivals <- a
		}
	}
	return struct{}{}, nil
}

func (hs *earlyHashes) add(h *earlyHash) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.byFlow[h.To.Flow()] = append(hs.byFlow[h.To.Flow()], h)
}

func (hs *earlyHashes) remove(h *earlyHash) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	flow := h.To.Flow()
	hs.byFlow[flow] = slices.DeleteFunc(hs.byFlow[flow], func(other *earlyHash) bool { return other == h })
	if len(hs.byFlow[flow]) == 0 {
		delete(hs.byFlow, flow)
	}
	hs.release(h, h.tables.Load())
}

func (hs *earlyHashes) release(h *earlyHash, tables int64) {
	h.tables.Add(-tables)
	hs.tables.Release(h.owner(), tables)
}

// endEarlier ends the flow's earlier early hashes whose uploads must be over: one of their old files has left the head,
// or h expects an edit of it too.
func (hs *earlyHashes) endEarlier(h *earlyHash, head map[catalog.SHA256]files.Located) {
	again := map[catalog.SHA256]bool{}
	for _, e := range h.Edits {
		again[e.Of] = true
	}
	hs.mu.Lock()
	defer hs.mu.Unlock()
	all := hs.byFlow[h.To.Flow()]
	for _, earlier := range all[:slices.Index(all, h)] {
		if earlier.To == h.To && slices.ContainsFunc(earlier.Edits, func(e edit) bool { return again[e.Of] || head[e.Of].Repo == 0 }) {
			earlier.cancel()
		}
	}
}

// hashEarly runs an early hash, until it has guessed all that it can or the upload falls silent.
func (s *Hasher) hashEarly(ctx context.Context, h *earlyHash) error {
	var hashing sync.WaitGroup
	defer hashing.Wait()
	g, room, err := s.startGuessing(ctx, h)
	defer s.early.room.Release(h.owner(), room)
	if err != nil {
		return err
	}

	followers, staging := map[*draft]*follower{}, map[bundle.Ref]*unstaged{}
	defer func() {
		for _, u := range staging {
			close(u.staged)
		}
	}()
	for !g.finished() || len(staging) > 0 {
		var a arrival
		select {
		case a = <-h.arrivals:
		case <-time.After(earlyHashIdle):
			return nil
		case <-ctx.Done():
			return nil
		}
		if u := staging[a.Ref]; u != nil {
			close(u.staged)
			delete(staging, a.Ref)
		}
		if len(a.Table) == 0 {
			continue
		}
		table, err := bundle.ParseTable(a.Ref, a.Table)
		if err != nil || len(a.Openings) != table.Chunks() {
			return err
		}
		s.Cache.AddTable(a.Ref, table) // nobody else can give it yet
		if a.Lender != 0 {
			staging[a.Ref] = &unstaged{a.Lender, make(chan struct{})}
		}
		before := g.waitingSize() + tablesSize(a.Table, a.Openings)
		grown := g.add(a.Ref, table, a.Openings)
		s.early.release(h, before-g.waitingSize())
		for _, d := range grown {
			if followers[d] == nil {
				followers[d] = &follower{Hasher: s, plan: hashrelay.NewPlan(h.To.Repo), state: hashrelay.Start}
			}
			followers[d].extend(ctx, &hashing, d.take(), maps.Clone(staging))
		}
	}
	return nil
}

// startGuessing returns a guesser for as many of h's edits as one user has room for. It also returns the room that it has
// taken, even if it fails.
func (s *Hasher) startGuessing(ctx context.Context, h *earlyHash) (_ *guesser, room int64, _ error) {
	ctx, account := s.openAccount(ctx, h.To.User)
	defer account.Close()
	list, err := s.Dedup.Head(ctx, h.To)
	if err != nil {
		return nil, 0, err
	}
	head := map[catalog.SHA256]files.Located{}
	for _, f := range list {
		head[f.SHA256] = f
	}
	s.early.endEarlier(h, head)
	var tracked []edit
	for _, e := range h.Edits {
		weight, err := s.weigh(ctx, head[e.Of])
		if err != nil {
			return nil, 0, err
		} else if weight > 0 && room+weight <= s.early.room.Share() {
			tracked, room = append(tracked, e), room+weight
		}
	}
	// The early hash that has just been ended gives its room back in a moment.
	soon, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	if err := s.early.room.Acquire(soon, h.owner(), room); err != nil {
		return nil, 0, err
	}
	g := newGuesser(room)
	for _, e := range tracked {
		old, err := s.Files.Cover(ctx, head[e.Of], 0, head[e.Of].Size)
		if err != nil {
			return nil, room, err
		}
		d := g.expect(old.Layout, e)
		if err := s.Files.EachTerm(ctx, old.Layout, func(i int, table bundle.Table) error {
			g.addOld(d, old.Terms[i], table)
			return nil
		}); err != nil {
			return nil, room, err
		}
	}
	return g, room, nil
}

// weigh returns how much of earlyHashes.room it takes to track an old file. For most files that is about their size.
func (s *Hasher) weigh(ctx context.Context, f files.Located) (int64, error) {
	var terms, chunks int64
	err := s.Files.EachPart(ctx, f, 0, f.Size, func(part fileread.Layout, _ int64) error {
		for _, t := range part.Terms {
			terms, chunks = terms+1, chunks+int64(t.End-t.Start)
		}
		return nil
	})
	return max(f.Size, chunks*leastTrackedChunk) + terms*trackedPerTerm, err
}
