package upkeep

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
)

func smallBuckets(t *testing.T) {
	before := bucketGens
	bucketGens = 8
	t.Cleanup(func() { bucketGens = before })
}

// history makes random changes to a catalog. Some are refused, and must leave no trace.
type history struct {
	*rig
	*rand.Rand
	hosts, domains int
}

func (h history) host() storage.Node {
	all := slices.DeleteFunc(must.Get(remote.Read(h.ctx, h.Cluster, storage.ListNodes{})), func(n storage.Node) bool { return n.Role != storage.Host })
	return all[h.IntN(len(all))]
}

func (h history) receipts(indexes []int) (receipts []storage.Receipt) {
	all := must.Get(remote.Read(h.ctx, h.Cluster, storage.ListNodes{}))[3:]
	for i, at := range h.Perm(len(all)) {
		if len(receipts) < len(indexes) && (!all[at].Lost || i%8 == 0) {
			receipts = append(receipts, storage.Receipt{Node: all[at].ID, BootID: all[at].BootID, Index: uint8(indexes[len(receipts)])})
		}
	}
	return receipts
}

func (h history) pieces() (some []storage.Location) {
	share := h.Float64() / 8
	h.control.View(func(v *catalog.View) {
		for g := range storage.Generations(v, 0) {
			for at := range g.Pieces() {
				if h.Float64() < share*share*4 {
					some = append(some, at)
				}
			}
		}
	})
	return some
}

func (h history) label(n storage.Node) storage.Node {
	n.BootID = 0
	if h.domains > 0 {
		n.Domain = fmt.Sprint(h.IntN(h.domains))
	}
	return n
}

func try[R any](h history, cmd catalog.Command[R]) R {
	result, _ := remote.Do(h.ctx, h.Cluster, cmd)
	return result
}

func (h history) step() {
	switch n := h.host(); h.IntN(22) {
	case 0:
		try(h, storage.NodesLost{IDs: []catalog.NodeID{n.ID}})
	case 1, 2:
		try(h, storage.NodesBooted{BootIDs: map[catalog.NodeID]uint64{n.ID: h.Uint64()}, Disks: map[catalog.NodeID]uint64{n.ID: h.Uint64N(2)}})
	case 3:
		try(h, storage.NodesVerified{NodeStarts: h.lives()})
	case 4:
		try(h, storage.DrainNode{Name: n.Name, Draining: !n.Draining})
	case 5:
		try(h, storage.AddNodes{Nodes: []storage.Node{h.label(n)}})
	case 6:
		if h.IntN(4) == 0 {
			try(h, storage.RemoveNode{Name: n.Name})
		}
	case 7:
		try(h, storage.MarkPieces{Missing: h.pieces()})
	case 8:
		try(h, storage.RestorePieces{Pieces: h.pieces(), NodeStarts: h.lives()})
	case 9:
		try(h, storage.JudgeShards{Wrong: h.pieces(), Right: h.pieces()})
	case 10:
		if h.IntN(3) == 0 {
			for next := (&files.Sweep{}); next != nil; {
				next = try(h, *next).Next
			}
		}
	case 11, 12, 13, 14: // a repair
		if some := h.pieces(); len(some) > 0 {
			at := some[h.IntN(len(some))]
			for _, opened := range try(h, storage.OpenAttempts{Gens: []uint64{at.Gen}}) {
				try(h, storage.RecordPieces{Outcomes: []storage.Outcome{{Attempt: opened.Attempt, Gen: at.Gen, Receipts: h.receipts(h.Perm(storage.Shards)[:h.IntN(31)])}}})
			}
		}
	default:
		h.upload()
	}
}

// upload at times takes a bundle that is stored already, or leaves it a shard short.
func (h history) upload() {
	hash := xet.ChunkHash(fmt.Append(nil, h.IntN(60)))
	ref := bundle.Ref{Gen: try(h, storage.OpenUpload{Hash: hash}).Gen, Hash: hash, BodyLen: 100 + h.Uint32N(1000), TableLen: 48}
	receipts := h.receipts(h.Perm(storage.Shards)[:storage.Shards-h.IntN(6)/5])
	for id := range catalog.NodeID(3) {
		receipts = append(receipts, storage.Receipt{Node: id + 1, BootID: 1, Index: storage.CopyIndex})
	}
	try(h, storage.RecordUpload{Ref: ref, Receipts: receipts})
}

// someSilent is the leader's picture with some hosts silent, and some that fail their inventories.
func (h history) someSilent() *picture {
	silent := []float64{0, 0.05, 0.3, 0.7}[h.IntN(4)]
	must.Do(h.refresh())
	for id := range catalog.NodeID(4 + h.hosts) {
		down, failing := h.Float64() < silent, h.IntN(2) == 0
		h.withVitals(id, func(n *vitals) {
			n.probed, n.failures, n.unlistable = true, 0, (time.Time{})
			if down {
				n.failures = probeTries
			} else if failing {
				n.unlistable = time.Now().Add(-time.Minute)
			}
		})
	}
	must.Do(h.refresh())
	return h.picture.Load()
}

func TestIndexAgreesWithAWalk(t *testing.T) {
	smallBuckets(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := history{Rand: rand.New(rand.NewPCG(seed, 0)), hosts: []int{32, 45, 70}[seed%3], domains: []int{0, 1, 2, 5}[seed%4]}
			h.rig = newRig(t, h.hosts, 0)
			for range 20 * (seed / 12) { // bundles from before the labels may be crowded
				h.upload()
			}
			for _, n := range h.picture.Load().reachable(storage.Host) {
				try(h, storage.AddNodes{Nodes: []storage.Node{h.label(n)}})
			}
			for round := range 40 {
				if round%8 == 7 { // a new leader builds its index while commands run
					h.elect()
					l := h.leader
					l.work.Go(func() { must.Do(l.keepIndex()) })
				}
				for range 4 {
					h.step()
				}
				h.work.Wait()
				h.checkIndex(t, h.someSilent())
			}
		})
	}
}

func (r *rig) checkIndex(t *testing.T, p *picture) {
	type place struct {
		host  catalog.NodeID
		first uint64
	}
	walked, gens, digests := newTally(p), map[place][]uint64{}, map[place]piece.Digest{}
	r.control.View(func(v *catalog.View) {
		for g := range storage.Generations(v, 0) {
			walked.add(v, &g)
			for at, listed := range g.Pieces() {
				if k := (place{at.Node, firstInBucket(at.Gen)}); at.Index != storage.CopyIndex {
					gens[k] = append(gens[k], at.Gen)
					if !listed.Missing {
						digests[k] += piece.Info{Name: piece.NameAt(at), Size: pieceLen(g.Ref, at)}.Digest()
					}
				}
			}
		}
	})
	surveyed := must.Get(r.survey(r.ctx, p))
	for _, c := range []*tally{walked, surveyed} {
		slices.SortFunc(c.repairs, byUrgency)
	}
	if !reflect.DeepEqual(surveyed, walked) {
		t.Fatalf("the index gives\n%+v with %d repairs, and a walk\n%+v with %d", surveyed.census, len(surveyed.repairs), walked.census, len(walked.repairs))
	}
	firsts := r.index.firsts()
	for k := range gens {
		firsts = append(firsts, k.first)
	}
	for _, first := range slices.Compact(slices.Sorted(slices.Values(firsts))) {
		for host := range catalog.NodeID(len(p.nodes)) {
			sum, _ := r.index.digest(host, first)
			if k := (place{host, first}); !slices.Equal(r.index.gensOn(host, first), gens[k]) || sum != digests[k] {
				t.Fatalf("the index has %v for %+v, and a walk %v; or their digests differ", r.index.gensOn(host, first), k, gens[k])
			}
		}
	}
}

func TestSurveyReadsNoPlainBundle(t *testing.T) {
	r := newRig(t, 40, 1)
	for range 20 {
		r.place(inOrder)
	}
	r.restart(4)
	must.Get(remote.Do(r.ctx, r.Cluster, storage.NodesLost{IDs: []catalog.NodeID{5}}))
	must.Get(remote.Do(r.ctx, r.Cluster, storage.DrainNode{Name: "node-6", Draining: true}))
	x := must.Get(r.currentIndex(r.ctx))
	must.Do(r.refresh())
	p := r.picture.Load()
	s := &survey{tally: newTally(p), roomy: p.roomy(), lacks: make([]lack, bucketGens)}
	if unread := s.count(x.buckets[x.firsts()[0]]); len(unread) > 0 || s.short[28] != 20 || s.draining[6] != 20 || len(s.weakest[28]) != 20 {
		t.Fatalf("%d rows are to be read, and the census is %+v", len(unread), s.census)
	}
}

// intercept puts a handler in front of a real host. It passes a request on unless handle returns true.
func (r *rig) intercept(t *testing.T, id catalog.NodeID, handle func(http.ResponseWriter, *http.Request) bool) {
	n := r.picture.Load().node(id).Node
	n.BootID, n.URL = 0, r.control.Serve(t, n.Name, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if mux := http.NewServeMux(); !handle(w, req) {
			r.disks[id].Register(mux)
			mux.ServeHTTP(w, req)
		}
	})).URL
	must.Get(remote.Do(r.ctx, r.Cluster, storage.AddNodes{Nodes: []storage.Node{n}}))
	must.Do(r.refresh())
}

func TestOnlyTheBucketsThatDifferAreListed(t *testing.T) {
	smallBuckets(t)
	for _, released := range []bool{false, true} {
		r := newRig(t, 30, 1)
		var shards []storage.Location
		for range 40 {
			shards = append(shards, r.place(inOrder)...)
		}
		var lists atomic.Int64
		r.intercept(t, 4, func(w http.ResponseWriter, req *http.Request) bool {
			if req.URL.Path == "/v1/list" {
				lists.Add(1)
			} else if released && req.URL.Path == string(piece.DigestMethod) {
				http.NotFound(w, req)
				return true
			}
			return false
		})
		n := r.picture.Load().node(4).Node
		expect := func(listed int64, missing ...storage.Location) {
			t.Helper()
			lists.Store(0)
			found := must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{n}))
			if len(found.failed) > 0 || !slices.Equal(r.missing(), missing) || !released && lists.Load() != listed {
				t.Fatalf("released %v: found %+v with %d listings, and %v are missing", released, found, lists.Load(), r.missing())
			}
		}
		expect(0)
		// The store is not told of these.
		path := func(at storage.Location) string {
			return must.Get(filepath.Glob(filepath.Join(r.dirs[4], "*", "*", piece.NameAt(at).String())))[0]
		}
		gone, aside := path(shards[3]), filepath.Join(r.dirs[4], "aside")
		must.Do(os.Rename(gone, aside))
		must.Do(os.Truncate(path(shards[30]), 1))
		expect(2, shards[3], shards[30])
		must.Do(os.Remove(path(shards[30])))
		expect(0, shards[3], shards[30])
		must.Do(os.Rename(aside, gone))
		expect(1, shards[30])
	}
}

func TestSlowHostsDelayNoOtherInventory(t *testing.T) {
	r := newRig(t, 30, 12)
	r.place(inOrder)
	release := make(chan struct{})
	defer r.work.Wait()
	defer close(release)
	for id := catalog.NodeID(4); id < 16; id++ {
		r.intercept(t, id, func(http.ResponseWriter, *http.Request) bool {
			if id != 15 {
				<-release
			}
			return false
		})
		r.restart(id)
	}
	r.hear(0)
	for _, n := range r.returned() {
		r.work.Go(func() { r.verify(n) })
	}
	for deadline := time.Now().Add(callTime / 2); !r.picture.Load().node(15).Verified; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the quick host is not verified")
		}
	}
}

func TestLeaderPlacesWhileItsIndexIsBuilt(t *testing.T) {
	r := newRig(t, 30, 0)
	r.index.start.Do(func() {}) // the build never ends
	hash := xet.ChunkHash(nil)
	upload := storage.RecordUpload{Ref: bundle.Ref{Gen: must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenUpload{Hash: hash})).Gen, Hash: hash, BodyLen: 100, TableLen: 48}}
	for id := range catalog.NodeID(3) {
		upload.Receipts = append(upload.Receipts, storage.Receipt{Node: id + 1, BootID: 1, Index: storage.CopyIndex})
	}
	must.Get(remote.Do(r.ctx, r.Cluster, upload))
	r.began = time.Time{}
	ctx, stop := context.WithCancel(r.ctx)
	defer r.work.Wait()
	defer stop()
	r.ctx, r.Applied = ctx, func() <-chan struct{} { return nil }
	r.work.Go(r.watchStaged)
	if jobs := must.Get(r.poll(r.ctx, leaderapi.Poll{Stager: 1, Memory: 1 << 30})); len(jobs) != 1 || jobs[0].Kind != leaderapi.Place {
		t.Fatalf("the jobs are %+v", jobs)
	}
	if st := must.Get(r.describe()); !st.Pending.Census {
		t.Fatal("the status does not say that the census is pending")
	}
}
