package ingest_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/ingest"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

// generationOf returns the current generation of a bundle.
func generationOf(r *Rig, hash xet.Hash) (g storage.Generation) {
	r.Control.View(func(v *catalog.View) { g = storage.CurrentGeneration(v, hash) })
	return g
}

// takeDown has the leader find these nodes down, and no others. The stagers among them stop answering.
func takeDown(r *Rig, pieces ...storage.Piece) {
	var ids []catalog.NodeID
	for _, p := range pieces {
		ids = append(ids, p.Node)
	}
	for _, s := range r.Stagers {
		s.Intercept.Store(nil)
		if slices.Contains(ids, s.ID) {
			s.Intercept.Store(new(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }))
		}
	}
	r.Control.SetDown(ids...)
	must.Do(r.Cluster.Refresh(r.T.Context()))
}

// addHosts adds 30 hosts that answer as the handler does, or moves them there.
func addHosts(r *Rig, h http.Handler) []storage.Node {
	var hosts []storage.Node
	for i := range storage.Shards {
		peer := r.Control.Serve(r.T, fmt.Sprint("host-", i), h)
		hosts = append(hosts, storage.Node{Name: peer.Name, Role: storage.Host, URL: peer.URL, BootID: 1})
	}
	return Do(r, storage.AddNodes{Nodes: hosts})
}

// place records 30 shards of a bundle on new hosts, which frees its staged copies. Nothing can be read from those hosts.
func place(r *Rig, hash xet.Hash) storage.Generation {
	return recordShards(r, hash, addHosts(r, http.NotFoundHandler()), 0, storage.Shards)
}

// recordShards records a bundle's shards [from, to) in one attempt, each on the host with its index.
func recordShards(r *Rig, hash xet.Hash, hosts []storage.Node, from, to uint8) storage.Generation {
	opened := Do(r, storage.OpenAttempts{Gens: []uint64{generationOf(r, hash).Ref.Gen}})[0]
	o := storage.Outcome{Attempt: opened.Attempt, Gen: opened.Generation.Ref.Gen}
	for i := from; i < to; i++ {
		o.Receipts = append(o.Receipts, storage.Receipt{Node: hosts[i].ID, BootID: 1, Index: i})
	}
	Do(r, storage.RecordPieces{Outcomes: []storage.Outcome{o}})
	return generationOf(r, hash)
}

// wantDurableInReach checks that the bundles keep the whole promise without the nodes that are down.
func wantDurableInReach(r *Rig, hashes ...xet.Hash) {
	r.T.Helper()
	inReach := func(p storage.Piece, _ uint8) bool {
		m, _ := r.Cluster.Roster().Member(p.Node)
		return m.Up && !p.Missing
	}
	for _, hash := range hashes {
		if g := generationOf(r, hash); !g.HealthBy(inReach).Durable() {
			r.T.Errorf("a bundle has %+v on nodes that are up", g.HealthBy(inReach))
		}
	}
}

// eachOutage runs a test for each way in which some of a bundle's pieces can be on nodes that are down.
func eachOutage(t *testing.T, test func(r *Rig, strike func(xet.Hash))) {
	for name, pieces := range map[string]func(*Rig, xet.Hash) storage.Pieces{
		"one stager":  func(r *Rig, h xet.Hash) storage.Pieces { return generationOf(r, h).Copies[:1] },
		"two stagers": func(r *Rig, h xet.Hash) storage.Pieces { return generationOf(r, h).Copies[:2] },
		"one host":    func(r *Rig, h xet.Hash) storage.Pieces { return place(r, h).Shards[:1] },
		"21 hosts":    func(r *Rig, h xet.Hash) storage.Pieces { return place(r, h).Shards[:21] },
	} {
		t.Run(name, func(t *testing.T) {
			r := New(t)
			test(r, func(h xet.Hash) { takeDown(r, pieces(r, h)...) })
		})
	}
}

func TestASentBundleIsNotDroppedForPiecesOnNodesThatAreDown(t *testing.T) {
	eachOutage(t, func(r *Rig, strike func(xet.Hash)) {
		b := send(r, r.User("ann"), 1, 10)
		strike(b.hash)
		before := generationOf(r, b.hash)
		send(r, r.User("bea"), 1, 10)
		wantDurableInReach(r, b.hash)
		if now := generationOf(r, b.hash); now.Ref != before.Ref || len(now.Shards) != len(before.Shards) {
			r.T.Error("the pieces that the bundle had were given up")
		}
	})
}

func TestABundleThatIsEncodedDifferentlyReplacesOneOnNodesThatAreDown(t *testing.T) {
	eachOutage(t, func(r *Rig, strike func(xet.Hash)) {
		ann, chunk := r.User("ann"), make([]byte, 10_000)
		var tree xet.Tree
		tree.Add(xet.ChunkHash(chunk), len(chunk))
		put := func(scheme xet.Scheme) {
			body := new(xet.Encoder).Append(nil, chunk, scheme)
			must.Do(r.PutBundle(r.T.Context(), ann, tree.BundleHash(), int64(len(body)), bytes.NewReader(body), nil))
		}
		put(xet.LZ4)
		strike(tree.BundleHash())
		put(xet.Uncompressed)
		wantDurableInReach(r, tree.BundleHash())
	})
}

func TestChunksThatTheHubCutsAreNotDroppedForPiecesOnNodesThatAreDown(t *testing.T) {
	eachOutage(t, func(r *Rig, strike func(xet.Hash)) {
		ann, data := r.User("ann"), Noise(1, 1<<20)
		strike(r.Push(ann, data).Bundles[0])
		wantDurableInReach(r, r.Push(ann, append(data, "more"...)).Bundles...)
	})
}

func TestAFileThatIsSentAgainInOtherBundlesIsToppedUp(t *testing.T) {
	r := New(t)
	ann, data := r.User("ann"), Noise(1, 1<<20)
	first := r.Push(ann, data)
	takeDown(r, generationOf(r, first.Bundles[0]).Copies[:2]...)
	must.Get(r.PutBytes(t.Context(), ann, data, Noise(2, 1<<20)))
	must.Do(r.MakeDurable(t.Context(), ann, []catalog.SHA256{first.SHA256}))
	wantDurableInReach(r, Get(r, files.GetFile{Repo: ann.Repo, SHA256: first.SHA256}).Bundles...)
}

func TestABundleThatIsNotSentMayCountTwentyAbsentHosts(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	f := r.Push(ann, Noise(1, 1000))
	takeDown(r, place(r, f.Bundles[0]).Shards[:20]...)
	if found := must.Get(r.Find(t.Context(), ann, []catalog.SHA256{f.SHA256})); found[0].SHA256 != f.SHA256 {
		t.Error("the file is not offered")
	}
	must.Do(r.Commit(ann, f.SHA256, f.SHA256))
}

func TestNoCommitRestsOnABundleThatIsOutOfReach(t *testing.T) {
	for name, size := range map[string]int{"a small file": 1000, "a file that is prepared": files.PrepareFrom} {
		t.Run(name, func(t *testing.T) {
			r := New(t)
			ann, data := r.User("ann"), make([]byte, size)
			f, sums := r.Push(ann, data), []catalog.SHA256{sha256.Sum256(data)}
			shards := place(r, f.Bundles[0]).Shards
			must.Do(ingest.Prepare(t.Context(), r.Cluster, ann, sums))
			takeDown(r, shards[:21]...)
			if size >= files.PrepareFrom {
				must.Do(ingest.Prepare(t.Context(), r.Cluster, ann, sums))
			}
			wantError(t, r.Commit(ann, f.SHA256, f.SHA256), storage.NotDurable, "")
			if found := must.Get(r.Find(t.Context(), ann, sums)); found[0] != (files.FileInfo{}) {
				t.Error("a client is told not to send the file")
			}
			wantDurableInReach(r, r.Push(ann, data).Bundles...)
		})
	}
}

func TestPartsThatAreOutOfReachAreStillJoined(t *testing.T) {
	r := New(t)
	ann, data := r.User("ann"), Noise(1, 2<<20)
	sum := catalog.SHA256(sha256.Sum256(data))
	parts := putParts(r, ann, sum, data, 1<<20)
	part := Get(r, repos.FindFiles{User: ann.User, Repo: ann.Repo, SHA256s: parts[:1]})[0]
	var down []catalog.NodeID
	for _, p := range generationOf(r, part.Bundles[0]).Copies {
		down = append(down, p.Node)
	}
	r.Control.SetDown(down...) // only the leader finds them so
	must.Do(r.Join(t.Context(), ann, parts, sum, int64(len(data))))
}

func TestAPartOnLostStagersGetsARetryableErrorAndAnUnknownOneDoesNot(t *testing.T) {
	r := New(t)
	ann, data := r.User("ann"), Noise(1, 2<<20)
	sum := catalog.SHA256(sha256.Sum256(data))
	parts := putParts(r, ann, sum, data, 1<<20)
	wantError(t, r.Join(t.Context(), ann, []catalog.SHA256{parts[0], {1}}, sum, int64(len(data))), catalog.Invalid, "part 2 was not uploaded")
	for _, s := range r.Stagers {
		Do(r, storage.NodesLost{IDs: []catalog.NodeID{s.ID}})
	}
	wantError(t, r.Join(t.Context(), ann, parts, sum, int64(len(data))), storage.NotDurable, "part 1 cannot be read now")
}

func TestAManifestThatNamesABundleOutOfReach(t *testing.T) {
	// outOfReach commits a file, and takes 21 of its hosts down. It returns a function that adds another file with its chunks.
	outOfReach := func(r *Rig, cached bool) (add func() error, _ xet.Hash) {
		ann := r.User("ann")
		b := send(r, ann, 1, 10)
		first, _ := b.file(0, 10)
		f := CommitManifest(r, ann, first)
		ReadRange(r, f, 0, f.Size)
		if !cached {
			r.Cache.Drop()
		}
		takeDown(r, place(r, b.hash).Shards[:21]...)
		if !cached {
			for _, s := range r.Stagers {
				s.Intercept.Store(new(func(w http.ResponseWriter, req *http.Request, _ http.Handler) { http.NotFound(w, req) }))
			}
		}
		second, _ := b.file(0, 9)
		return func() error { return r.AddManifest(r.T.Context(), ann, []xet.File{second}, new(filehash.Progress)) }, b.hash
	}
	t.Run("stages it again from a cache", func(t *testing.T) {
		r := New(t)
		add, hash := outOfReach(r, true)
		must.Do(add())
		wantDurableInReach(r, hash)
	})
	t.Run("makes the client forget it", func(t *testing.T) {
		r := New(t)
		r.SetReturnWait(0)
		add, _ := outOfReach(r, false)
		wantError(t, add(), files.BundleMissing, "run the same command again")
	})
	t.Run("does not wait for nodes that are silent", func(t *testing.T) {
		r := New(t)
		r.SetReturnWait(0)
		r.SetCacheWait(100 * time.Millisecond)
		add, _ := outOfReach(r, false)
		silent := http.HandlerFunc(func(_ http.ResponseWriter, req *http.Request) {
			select {
			case <-req.Context().Done():
			case <-t.Context().Done():
			}
		})
		addHosts(r, silent)
		must.Do(r.Cluster.Refresh(t.Context()))
		defer time.AfterFunc(time.Minute, func() { t.Error("the manifest is still waiting") }).Stop()
		wantError(t, add(), files.BundleMissing, "run the same command again")
	})
	t.Run("may be sent again if the hosts return", func(t *testing.T) {
		r := New(t)
		r.SetReturnWait(time.Hour)
		add, _ := outOfReach(r, false)
		defer time.AfterFunc(time.Second, func() { r.Control.SetDown() }).Stop()
		if err := add(); catalog.CodeOf(err) != "" {
			t.Errorf("the refusal is final: %v", err)
		}
	})
}

func TestStagedCopiesAreNotFreedForShardsOnHostsThatAreDown(t *testing.T) {
	// partlyPlaced stages a bundle, records 24 of its shards, and takes their hosts down.
	partlyPlaced := func(r *Rig) (xet.Hash, []storage.Node) {
		hash, hosts := send(r, r.User("ann"), 1, 10).hash, addHosts(r, http.NotFoundHandler())
		takeDown(r, recordShards(r, hash, hosts, 0, 24).Shards[:24]...)
		return hash, hosts
	}
	t.Run("they are written again", func(t *testing.T) {
		r := New(t)
		hash, hosts := partlyPlaced(r)
		g := recordShards(r, hash, hosts, 24, 30)
		wantDurableInReach(r, hash)
		if !g.Shards[0].OnlyAbsent() {
			t.Error("the copies wait for hosts that are down")
		}
		takeDown(r)
		if g = recordShards(r, hash, hosts, 0, 24); g.Staged() || !g.Placed {
			t.Errorf("the bundle has all its shards, and is %+v", g)
		}
	})
	t.Run("they stay if the hosts went down during the one attempt", func(t *testing.T) {
		r := New(t)
		hash, hosts := send(r, r.User("ann"), 1, 10).hash, addHosts(r, http.NotFoundHandler())
		takeDown(r, storage.Piece{Node: hosts[0].ID})
		if g := recordShards(r, hash, hosts, 0, 30); len(g.Copies) != storage.Copies || !g.Shards[0].OnlyAbsent() {
			t.Errorf("the bundle is %+v", g)
		}
	})
	t.Run("they stay if stagers reach hosts that the leader does not", func(t *testing.T) {
		r := New(t)
		hash, hosts := partlyPlaced(r)
		var all []storage.Piece
		for _, host := range hosts {
			all = append(all, storage.Piece{Node: host.ID})
		}
		takeDown(r, all...)
		if g := recordShards(r, hash, hosts, 24, 30); len(g.Copies) != storage.Copies || g.Shards[0].Missing {
			t.Errorf("the bundle is %+v", g)
		}
	})
}

func TestNoCommitCountsACopyOnAStagerThatIsDown(t *testing.T) {
	for name, size := range map[string]int{"a small file": 1000, "a file that is prepared": files.PrepareFrom} {
		t.Run(name, func(t *testing.T) {
			r := New(t)
			ann := r.User("ann")
			sums := []catalog.SHA256{must.Get(r.PutBytes(t.Context(), ann, make([]byte, size)))[0].SHA256}
			hash := Get(r, repos.FindFiles{User: ann.User, Repo: ann.Repo, SHA256s: sums})[0].Bundles[0]
			must.Do(ingest.Prepare(t.Context(), r.Cluster, ann, sums))
			takeDown(r, generationOf(r, hash).Copies[:1]...)
			wantError(t, r.Commit(ann, sums...), storage.NotDurable, "")
			must.Do(r.MakeDurable(t.Context(), ann, sums))
			wantDurableInReach(r, hash)
			must.Do(r.Commit(ann, sums...))
		})
	}
}

func TestACommitThatWaitsForAThirdStagerEndsOnceItsBundleIsPlaced(t *testing.T) {
	r := New(t)
	ann := r.User("ann")
	f := r.Push(ann, Noise(1, 1000))
	var down []storage.Piece
	for _, s := range r.Stagers {
		if s.ID != generationOf(r, f.Bundles[0]).Copies[0].Node {
			down = append(down, storage.Piece{Node: s.ID})
		}
	}
	takeDown(r, down...)
	done := make(chan error)
	go func() { done <- r.MakeDurable(t.Context(), ann, []catalog.SHA256{f.SHA256}) }()
	select {
	case err := <-done:
		t.Fatalf("it ended with one stager up: %v", err)
	case <-time.After(500 * time.Millisecond):
	}
	place(r, f.Bundles[0])
	select {
	case err := <-done:
		must.Do(err)
	case <-time.After(time.Minute):
		t.Fatal("it is still waiting")
	}
}

func TestACommitWaitsWhileOnlyTheLeaderCannotReachTheStagers(t *testing.T) {
	checkWaitsForStagers(t, func(r *Rig) { must.Do(r.Cluster.Refresh(t.Context())) })
}

func TestACommitWaitsWhileTheRosterShowsNoStagerDown(t *testing.T) {
	checkWaitsForStagers(t, func(*Rig) {})
}

// checkWaitsForStagers has the leader find every stager down, calls then, and expects a commit to wait for their return.
func checkWaitsForStagers(t *testing.T, then func(*Rig)) {
	r := New(t)
	ann := r.User("ann")
	sums := []catalog.SHA256{must.Get(r.PutBytes(t.Context(), ann, Noise(1, 1000)))[0].SHA256}
	var all []catalog.NodeID
	for _, s := range r.Stagers {
		all = append(all, s.ID)
	}
	r.Control.SetDown(all...)
	then(r)
	done := make(chan error, 1)
	go func() { done <- r.MakeDurable(t.Context(), ann, sums) }()
	select {
	case err := <-done:
		t.Fatalf("it ended while no copy counted: %v", err)
	case <-time.After(2 * time.Second):
	}
	r.Control.SetDown()
	must.Do(<-done)
	must.Do(r.Commit(ann, sums...))
}

func TestAnotherUsersUploadLeavesAFileThatIsOnlyOutOfReachAsItIs(t *testing.T) {
	r := New(t)
	ann, data := r.User("ann"), Noise(1, 1<<20)
	first := r.Push(ann, data)
	takeDown(r, place(r, first.Bundles[0]).Shards[:21]...)
	must.Get(r.PutBytes(t.Context(), r.User("bea"), data, Noise(2, 1<<20)))
	if now := Get(r, files.GetFile{Repo: ann.Repo, SHA256: first.SHA256}); !slices.Equal(now.Bundles, first.Bundles) {
		t.Error("the file has other bundles, which ends its downloads")
	}
}
