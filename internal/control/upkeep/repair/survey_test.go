package repair_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/health"
	"granary/internal/control/upkeep/repair"
	"granary/internal/control/upkeep/shardindex"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

// history makes random changes to a catalog. Some are refused, and must leave no trace.
type history struct {
	*upkeeptest.Rig
	*rand.Rand
	hosts, domains int
}

func (h history) host() storage.Node {
	all := slices.DeleteFunc(must.Get(remote.Read(h.Ctx, h.Cluster, storage.ListNodes{})), func(n storage.Node) bool { return n.Role != storage.Host })
	return all[h.IntN(len(all))]
}

func (h history) receipts(indexes []int) (receipts []storage.Receipt) {
	all := must.Get(remote.Read(h.Ctx, h.Cluster, storage.ListNodes{}))[3:]
	for i, at := range h.Perm(len(all)) {
		if len(receipts) < len(indexes) && (!all[at].Lost || i%8 == 0) {
			receipts = append(receipts, storage.Receipt{Node: all[at].ID, BootID: all[at].BootID, Index: uint8(indexes[len(receipts)])})
		}
	}
	return receipts
}

func (h history) pieces() (some []storage.Location) {
	share := h.Float64() / 8
	h.Control.View(func(v *catalog.View) {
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
	result, _ := remote.Do(h.Ctx, h.Cluster, cmd)
	return result
}

func (h history) step() {
	switch n := h.host(); h.IntN(25) {
	case 0:
		try(h, storage.NodesLost{IDs: []catalog.NodeID{n.ID}})
	case 1, 2:
		try(h, storage.NodesBooted{BootIDs: map[catalog.NodeID]uint64{n.ID: h.Uint64()}, Disks: map[catalog.NodeID]uint64{n.ID: h.Uint64N(2)}})
	case 3:
		try(h, storage.NodesVerified{NodeStarts: h.Starts()})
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
		try(h, storage.RestorePieces{Pieces: h.pieces(), NodeStarts: h.Starts()})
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
	case 22, 23, 24:
		h.patch(xet.ChunkHash(fmt.Append(nil, h.IntN(60))))
	default:
		h.upload()
	}
}

// upload at times takes a bundle that is stored already, or leaves it a shard short.
func (h history) upload() {
	hash := xet.ChunkHash(fmt.Append(nil, h.IntN(60)))
	ref := bundle.Ref{Gen: try(h, storage.OpenUpload{Hash: hash}).Gen, Hash: hash, BodyLen: 100 + h.Uint32N(1000), TableLen: uint32(bundle.TableLen(1))}
	receipts := h.receipts(h.Perm(storage.Shards)[:storage.Shards-h.IntN(6)/5])
	for id := range catalog.NodeID(3) {
		receipts = append(receipts, storage.Receipt{Node: id + 1, BootID: 1, Index: storage.CopyIndex})
	}
	try(h, storage.RecordUpload{Ref: ref, Receipts: receipts})
}

// patch records a pack with one new bundle, which leans on the base.
func (h history) patch(base xet.Hash) {
	newRef := func() bundle.Ref {
		return bundle.Ref{Hash: xet.ChunkHash(fmt.Append(nil, h.Uint64())), BodyLen: 100, TableLen: uint32(bundle.TableLen(3))}
	}
	member := storage.Member{Ref: newRef(), Place: storage.Place{First: 1, Index: 2, End: 3}, Bases: []storage.Carrier{{Hash: base, Chunks: bundle.Chunks(0, 1)}}}
	c := storage.RecordPack{Ref: newRef(), Receipts: h.receipts(h.Perm(storage.Shards)), User: 1, Members: []storage.Member{member}}
	c.Ref.Gen = try(h, storage.OpenUpload{Hash: c.Ref.Hash}).Gen
	try(h, c)
}

func TestCarriersAreRepairedBeforeBundlesThatAreAboutAsWeak(t *testing.T) {
	h := history{Rig: upkeeptest.NewRig(t, 40, 0), Rand: rand.New(rand.NewPCG(1, 0))}
	must.Do(h.Index.CatchUp(h.Ctx))
	for range 3 {
		h.Place(upkeeptest.InOrder)
	}
	var all []storage.Generation
	read := func(v *catalog.View) { all = slices.Collect(storage.Generations(v, 0)) }
	h.Control.View(read)
	h.patch(all[2].Ref.Hash)
	h.Control.View(read)
	plain, weak, base, pack := all[0], all[1], all[2], all[3]
	for i, lost := range []int{2, 8, 1, 1} {
		try(h, storage.MarkPieces{Missing: shardio.Locations(all[i])[:lost]})
	}
	for range 2 {
		h.Hear(0)
		repairs := must.Get(h.Surveyor.SurveyBy(h.Ctx, h.Picture())).Repairs()
		slices.SortFunc(repairs, dispatch.ByUrgency)
		if !slices.EqualFunc(repairs, []storage.Generation{weak, base, pack, plain}, func(t *dispatch.Task, g storage.Generation) bool { return t.Gen == g.Ref.Gen }) {
			t.Fatalf("the %d repairs are in another order", len(repairs))
		}
		s := repair.NewSurvey(h.Picture())
		for _, first := range h.Index.Buckets() {
			h.Index.With(first, func(b *shardindex.Bucket) { s.Count(b) })
		}
		if got := s.Weakest(storage.Shards - 4); !slices.Equal(got, []uint64{base.Ref.Gen, pack.Ref.Gen}) {
			t.Fatalf("the index puts %v ahead", got)
		}
		h.Elect()
	}
}

func TestCarrierDoesNotPassAWeakerBundleThatIsNearLoss(t *testing.T) {
	h := history{Rig: upkeeptest.NewRig(t, 40, 0), Rand: rand.New(rand.NewPCG(1, 0))}
	must.Do(h.Index.CatchUp(h.Ctx))
	for range 3 {
		h.Place(upkeeptest.InOrder)
	}
	var all []storage.Generation
	read := func(v *catalog.View) { all = slices.Collect(storage.Generations(v, 0)) }
	h.Control.View(read)
	h.patch(all[2].Ref.Hash)
	h.Control.View(read)
	asWeak, weakest, base := all[0], all[1], all[2]
	for i, left := range []int{12, 10, 12} {
		try(h, storage.MarkPieces{Missing: shardio.Locations(all[i])[left:]})
	}
	h.Hear(0)
	repairs := must.Get(h.Surveyor.SurveyBy(h.Ctx, h.Picture())).Repairs()
	slices.SortFunc(repairs, dispatch.ByUrgency)
	if !slices.EqualFunc(repairs, []storage.Generation{weakest, base, asWeak}, func(t *dispatch.Task, g storage.Generation) bool { return t.Gen == g.Ref.Gen }) {
		t.Errorf("the %d repairs are in another order", len(repairs))
	}
	s := repair.NewSurvey(h.Picture())
	for _, first := range h.Index.Buckets() {
		h.Index.With(first, func(b *shardindex.Bucket) { s.Count(b) })
	}
	if got := s.Weakest(12); !slices.Contains(got, base.Ref.Gen) {
		t.Errorf("the index has %v at 12 shards, and not the base", got)
	}
}

// someSilent is a picture with some hosts silent, and some that fail their inventories.
func (h history) someSilent(live *health.Liveness) *fleet.Picture {
	silent := []float64{0, 0.05, 0.3, 0.7}[h.IntN(4)]
	must.Do(h.Health.Refresh())
	records, meta := must.Get(remote.Read(h.Ctx, h.Cluster, storage.ListNodes{})), must.Get(h.Tenure.Meta())
	verified := slices.Clone(records)
	for i := range verified {
		verified[i].Verified = true
	}
	live.Look(verified, meta, time.Now()) // makes it forget the inventories that failed in the last round
	live.Look(records, meta, time.Now())
	for id := range catalog.NodeID(4 + h.hosts) {
		down, failing := h.Float64() < silent, h.IntN(2) == 0
		var err error
		if down {
			err = syscall.ECONNREFUSED
		} else if failing {
			live.FailsToList(id, time.Now().Add(-time.Minute))
		}
		live.Observe(id, rpc.Health{}, err, 0, time.Now(), time.Now())
	}
	return live.Look(records, meta, time.Now())
}

func TestIndexAgreesWithAWalk(t *testing.T) {
	upkeeptest.SmallBuckets(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := history{Rand: rand.New(rand.NewPCG(seed, 0)), hosts: []int{32, 45, 70}[seed%3], domains: []int{0, 1, 2, 5}[seed%4]}
			h.Rig = upkeeptest.NewRig(t, h.hosts, 0)
			for range 20 * (seed / 12) { // bundles from before the labels may be crowded
				h.upload()
			}
			for _, n := range h.Picture().Reachable(storage.Host) {
				try(h, storage.AddNodes{Nodes: []storage.Node{h.label(n)}})
			}
			live := health.NewLiveness(health.DefaultDelays)
			for round := range 40 {
				if round%8 == 7 { // a new leader builds its index while commands run
					h.Elect()
					live = health.NewLiveness(health.DefaultDelays)
					index := h.Index
					h.Tenure.Go(func() { must.Do(index.CatchUp(h.Ctx)) })
				}
				for range 4 {
					h.step()
				}
				h.Tenure.Wait()
				checkIndex(t, h.Rig, h.someSilent(live))
			}
		})
	}
}

func checkIndex(t *testing.T, r *upkeeptest.Rig, p *fleet.Picture) {
	type place struct {
		host  catalog.NodeID
		first uint64
	}
	var carriers, indexed []uint64
	walked, gens, digests := repair.NewTally(p), map[place][]uint64{}, map[place]piece.Digest{}
	r.Control.View(func(v *catalog.View) {
		for g := range storage.Generations(v, 0) {
			walked.Add(v, &g)
			if b := storage.BundleByHash(v, g.Ref.Hash); b.Ref.Gen == g.Ref.Gen && b.Base.Dependants > 0 {
				carriers = append(carriers, g.Ref.Gen)
			}
			for at, listed := range g.Pieces() {
				k := place{at.Node, shardindex.FirstInBucket(at.Gen)}
				if at.Index != storage.CopyIndex {
					gens[k] = append(gens[k], at.Gen)
					if !listed.Missing {
						digests[k] += piece.Info{Name: piece.NameAt(at), Size: disks.PieceLen(g.Ref, at)}.Digest()
					}
				}
			}
		}
	})
	surveyed := must.Get(r.Surveyor.SurveyBy(r.Ctx, p))
	for _, c := range []*repair.Tally{walked, surveyed} {
		slices.SortFunc(c.Repairs(), dispatch.ByUrgency)
	}
	if !reflect.DeepEqual(surveyed, walked) {
		t.Fatalf("the index gives\n%+v with %d repairs, and a walk\n%+v with %d", surveyed.Census, len(surveyed.Repairs()), walked.Census, len(walked.Repairs()))
	}
	firsts := r.Index.Buckets()
	for _, first := range firsts {
		r.Index.With(first, func(b *shardindex.Bucket) {
			for _, s := range b.Bundles {
				if s.Carrier {
					indexed = append(indexed, first+uint64(s.Offset))
				}
			}
		})
	}
	if !slices.Equal(indexed, carriers) {
		t.Fatalf("the index has the carriers %v, and a walk %v", indexed, carriers)
	}
	for k := range gens {
		firsts = append(firsts, k.first)
	}
	for _, first := range slices.Compact(slices.Sorted(slices.Values(firsts))) {
		for host := range catalog.NodeID(len(p.Nodes)) {
			sum, _ := r.Index.Digest(host, first)
			if k := (place{host, first}); !slices.Equal(r.Index.GensOn(host, first), gens[k]) || sum != digests[k] {
				t.Fatalf("the index has %v for %+v, and a walk %v; or their digests differ", r.Index.GensOn(host, first), k, gens[k])
			}
		}
	}
}

func TestSurveyReadsNoPlainBundle(t *testing.T) {
	r := upkeeptest.NewRig(t, 40, 1)
	for range 20 {
		r.Place(upkeeptest.InOrder)
	}
	r.Restart(4)
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.NodesLost{IDs: []catalog.NodeID{5}}))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: "node-6", Draining: true}))
	must.Do(r.Index.CatchUp(r.Ctx))
	must.Do(r.Health.Refresh())
	s := repair.NewSurvey(r.Picture())
	var unread []uint64
	r.Index.With(r.Index.Buckets()[0], func(b *shardindex.Bucket) { unread = s.Count(b) })
	if len(unread) > 0 || s.Short[28] != 20 || s.Draining[6] != 20 || len(s.Weakest(28)) != 20 {
		t.Fatalf("%d rows are to be read, and the census is %+v", len(unread), s.Census)
	}
}
