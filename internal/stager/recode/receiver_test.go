package recode_test

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
	"granary/internal/stager/hashrelay"
	"granary/internal/stager/kept"
	"granary/internal/stager/recode"
	"granary/internal/upload"
)

// stager is a Receiver on a new stager of a hub. It counts its calls to the catalog by their names, and its reads of other stagers.
type stager struct {
	*recode.Receiver

	mu     sync.Mutex
	counts map[string]int
}

const readsOfOthers = "reads of other stagers"

func addStager(t *testing.T, hub *ingesttest.Rig) *stager {
	const name = "stager-new"
	s := &stager{counts: map[string]int{}}
	count := func(what string) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.counts[what]++
	}
	leader := hub.Control.Serve(t, "control-0", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := must.Get(io.ReadAll(r.Body))
		for _, op := range []string{"GetLineage", "GetIntermediates", "GetBundles", "GetGenerations", "OpenUpload", "RecordPack", "CloseAttempts"} {
			if bytes.Contains(body, []byte(op)) {
				count(op)
			}
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		hub.Control.Mux.ServeHTTP(w, r)
	}))
	for _, other := range hub.Stagers {
		other.Intercept.Store(new(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodGet {
				count(readsOfOthers)
			}
			next.ServeHTTP(w, r)
		}))
	}
	c, mux, store := remotetest.Dial(t, rpc.NewClient(hub.Control.Secret, name), leader), http.NewServeMux(), must.Get(piece.Open(t.TempDir(), 0))
	bundles := bundleread.New(c, shardio.New(c))
	bundles.Shelf = kept.NewShelf(store, func(uint64) bool { return false })
	store.Register(mux)
	must.Do(c.Join(t.Context(), storage.Node{Name: name, URL: hub.Control.Serve(t, name, mux).URL, Role: storage.Stager, BootID: must.Get(store.Health()).Boot}))
	s.Receiver = recode.NewReceiver(recode.NewCoder(c, bundles), hashrelay.NewWorker(nil, nil, nil, 0), 320<<20)
	return s
}

func (s *stager) takeCounts() map[string]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.counts)
	return maps.Clone(s.counts)
}

// sentAs returns data as one bundle, which is a patch on old. That lies at an offset of another bundle.
func sentAs(to upload.Target, data, old []byte, base xet.Hash, offset int) recode.Sent {
	block := pushed.Block{Request: patch.Request{{Len: len(data), Base: catalog.SHA256{}.String()}}}
	block.Coded = patch.Encode(nil, block.Request, old, data)
	var tree xet.Tree
	for chunk := range slices.Chunk(data, 64<<10) {
		tree.Add(xet.ChunkHash(chunk), len(chunk))
		block.Chunks = append(block.Chunks, xet.Chunk{Hash: xet.ChunkHash(chunk), Size: uint32(len(chunk))})
	}
	plan := leaderapi.BundlePlan{Hash: tree.BundleHash(), Plan: patch.Plan{{Len: len(data), Base: base.String(), BaseOffset: int64(offset)}}}
	return recode.Sent{Flow: to.Flow(), BundlePlan: plan, Body: bytes.Join(pushed.Bundle{block}.Pieces(), nil)}
}

func TestAStepOnAClosingBaseIsStoredAsAPatchAndQueuedAsTheNewBase(t *testing.T) {
	const size = 1 << 20
	hub := ingesttest.New(t)
	to := hub.User("ann")
	base := hub.Push(to, ingesttest.Trained(0, size))
	receiver := addStager(t, hub)

	push := func(step, wantedBases int) {
		t.Helper()
		ref := must.Get(receiver.Receive(t.Context(), sentAs(to, ingesttest.Trained(step, size), ingesttest.Trained(0, size), base.Bundles[0], 0)))
		if got := receiver.WantedBases(); ref.Gen == 0 || got != wantedBases {
			t.Fatalf("step %d is generation %d, and %d new bases are wanted", step, ref.Gen, got)
		}
	}
	forsake := func(closing bool) {
		ingesttest.Do(hub, storage.MarkForsaken{Bases: []storage.ForsakenBase{{Hash: base.Bundles[0], Chunks: bundle.Chunks(0, base.Refs[0].Chunks()), Closing: closing}}})
	}
	push(1, 0)
	forsake(false)
	push(2, 0)
	forsake(true)
	push(3, 1)
}

// inBacklog has all the bundles wait before any is coded, and returns their generations.
func (s *stager) inBacklog(t *testing.T, all []recode.Sent) []bundle.Ref {
	waiting, release := s.HoldCores()
	refs := make([]bundle.Ref, len(all))
	var senders sync.WaitGroup
	for i, sent := range all {
		senders.Go(func() { refs[i] = must.Get(s.Receive(t.Context(), sent)) })
	}
	for waiting() < len(all) {
		time.Sleep(time.Millisecond)
	}
	release()
	senders.Wait()
	return refs
}

func TestAPatchIsCodedAgainIfItsIntermediateIsReplacedWhileItWaits(t *testing.T) {
	const size = 1 << 20
	hub := ingesttest.New(t)
	to := hub.User("ann")
	base, s := hub.Push(to, ingesttest.Trained(0, size)), addStager(t, hub)
	first := must.Get(s.Receive(t.Context(), sentAs(to, ingesttest.Trained(1, size), ingesttest.Trained(0, size), base.Bundles[0], 0)))
	s.BeforeNextPack(func() { must.Do(s.MakePlain(t.Context(), to.Flow(), first)) })
	s.takeCounts()
	second := must.Get(s.Receive(t.Context(), sentAs(to, ingesttest.Trained(2, size), ingesttest.Trained(1, size), first.Hash, 0)))
	stored := ingesttest.Get(hub, storage.GetBundles{Hashes: []xet.Hash{second.Hash}})[0]
	if n := s.takeCounts(); len(stored.Carriers) != 2 || stored.Carriers[1].Ref.Hash != first.Hash || n["RecordPack"] != 2 {
		t.Errorf("after %v, the step has the carriers %v", n, stored.Carriers)
	}
}

func lateReads() float64 {
	for _, family := range must.Get(prometheus.DefaultGatherer.Gather()) {
		if family.GetName() == "granary_patching_late_reads_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	panic("the metric is gone")
}

func TestABacklogIsStoredInFullPacksWithFewCallsAndNoReadOfOtherStagers(t *testing.T) {
	const bundles, size, cores = 120, 128 << 10, 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	hub := ingesttest.New(t)
	to := hub.User("ann")
	old := ingesttest.Trained(0, bundles*size)
	base := hub.Push(to, old)
	s, lateBefore := addStager(t, hub), lateReads()

	var refs []bundle.Ref
	for step := 1; step <= 5; step++ {
		data := ingesttest.Trained(step, bundles*size)
		var all []recode.Sent
		for i := range bundles {
			previous, offset := base.Bundles[0], i*size
			if step > 1 {
				previous, offset = refs[i].Hash, 0
			}
			all = append(all, sentAs(to, data[i*size:][:size], old[i*size:][:size], previous, offset))
		}
		refs, old = s.inBacklog(t, all), data
		n := s.takeCounts()
		if slices.Contains(refs, bundle.Ref{}) || (n[readsOfOthers] == 0) != (step > 1) || lateReads() != lateBefore ||
			n["RecordPack"] == 0 || n["RecordPack"] > bundles/12 || n["OpenUpload"] != n["RecordPack"] ||
			n["GetLineage"]+n["GetIntermediates"]+n["GetBundles"]+n["GetGenerations"] > cores+bundles/16 {
			t.Errorf("step %d took %v, and %v reads inside spans. Some bundle is left plain: %t", step, n, lateReads()-lateBefore, slices.Contains(refs, bundle.Ref{}))
		}
	}
	bundlesOfHub := bundleread.New(hub.Cluster, shardio.New(hub.Cluster))
	must.Do(hub.Cluster.Refresh(t.Context()))
	for _, ref := range refs {
		must.Do(bundlesOfHub.Verify(t.Context(), ref))
	}
}
