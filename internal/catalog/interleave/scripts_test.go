package interleave

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

func script(t *testing.T) *world { return scriptAt(t, catalog.Latest) }

func scriptAt(t *testing.T, version catalog.Version) *world {
	w := newWorld(t, newCatalog(t), version)
	t.Cleanup(w.check)
	return w
}

func atEachVersion(t *testing.T, test func(*testing.T, catalog.Version)) {
	atEachVersionFrom(t, catalog.V1, test)
}

func atEachVersionFrom(t *testing.T, first catalog.Version, test func(*testing.T, catalog.Version)) {
	for version := first; version <= catalog.Latest; version++ {
		t.Run(fmt.Sprint("V", version), func(t *testing.T) { test(t, version) })
	}
}

func (w *world) has(letter rune, copies, shards int) {
	w.t.Helper()
	w.bundleHas(hashOf(letter), copies, shards)
}

func (w *world) bundleHas(hash xet.Hash, copies, shards int) {
	w.t.Helper()
	g, want := storage.CurrentGeneration(w.view, hash), storage.Health{Copies: copies, Shards: shards}
	w.expect(w.onDisk(g) == want && storage.HealthOf(w.view, g) == want, "bundle %c has %+v and counts %+v, want %+v", hash[0], w.onDisk(g), storage.HealthOf(w.view, g), want)
}

func (w *world) holds(pieces int) {
	w.t.Helper()
	w.expect(w.stored() == pieces, "the disks hold %d pieces, want %d", w.stored(), pieces)
}

func (w *world) refused(err error, code catalog.Code) {
	w.t.Helper()
	w.expect(catalog.CodeOf(err) == code, "got %v, want %s", err, code)
}

func TestMatchWithABundleThatIsOnlyStaged(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		ref := w.upload('a') // by a client that then gives up
		w.collect()          // retires it
		w.save(1, "a")       // a second client builds on it
		w.collect()
		w.collect()
		w.has('a', 3, 0)

		// With one copy known to be lost, a third client must have it staged again.
		w.restart(1, map[location]bool{})
		w.probe(1)
		w.refused(w.recordFile(w.repos[0], "a"), "")
		w.refused(w.commit(0, "a"), storage.NotDurable)
		o := w.open(ref.Gen)
		w.erase(w.record(o, w.stage(ref.Gen, o.Attempt, 4)))
		w.refused(w.commit(0, "a"), "")

		w.mend(ref.Gen)
		w.has('a', 0, 30)
		w.holds(30)
	})
}

func TestPlacementThatSucceedsTwice(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		ref := w.upload('a')
		w.save(0, "a")
		first, second := w.open(ref.Gen), w.open(ref.Gen)
		wroteFirst, wroteSecond := w.place(first, 0, 30), w.place(second, 0, 30) // the same shards on the same hosts
		w.erase(w.record(second, wroteSecond))
		w.erase(w.record(first, wroteFirst))
		w.erase(w.record(second, wroteSecond)) // and the winner's result is sent again
		w.has('a', 0, 30)
		w.holds(30)
	})
}

func TestTwoHalvesOfAPlacementNeverShareAHost(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		ref := w.upload('a')
		first, second := w.open(ref.Gen), w.open(ref.Gen)
		w.erase(w.record(first, w.place(first, 0, 29)))
		w.has('a', 3, 29)
		w.erase(w.record(second, w.place(second, 5, 30))) // puts the last shard on the first host
		w.has('a', 3, 29)
		w.mend(ref.Gen)
		w.has('a', 0, 30)
		w.holds(30)
	})
}

func TestCommitDuringCollection(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		// The file is recorded and committed before each possible step of the deleting pass.
		for recordAt := range 3 {
			for commitAt := recordAt; commitAt < 3; commitAt++ {
				w := scriptAt(t, version)
				w.mend(w.upload('a').Gen)
				w.collect()
				w.now = w.now.Add(grace)
				var recordErr, commitErr error
				step := 0
				between := func() {
					if step == recordAt {
						recordErr = w.recordFile(w.repos[0], "a")
					}
					if step == commitAt {
						commitErr = w.commit(0, "a")
					}
					step++
				}
				between()
				w.erase(w.pass(between))
				if recordAt == 2 { // too late, and told so
					w.refused(recordErr, files.BundleMissing)
					w.refused(commitErr, files.FileMissing)
					w.holds(0)
					continue
				}
				w.refused(commitErr, "")
				w.collect()
				w.collect()
				w.has('a', 0, 30)
			}
		}
	})
}

func TestCommitAfterItsBundleWasCollected(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		old := w.upload('a')
		w.refused(w.recordFile(w.repos[0], "a"), "")
		epoch := w.epoch(w.user)
		w.collect()
		w.collect()
		w.refused(w.commit(0, "a"), files.FileMissing)
		w.expect(w.epoch(w.user) > epoch, "clients were not told to forget the bundle")
		w.expect(w.upload('a').Gen != old.Gen, "the generation came back")
		w.save(0, "a")
	})
}

func TestGraceIsKept(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		w.upload('a')
		w.collect()
		w.now = w.now.Add(grace - time.Second)
		w.erase(w.pass(w.check))
		w.has('a', 3, 0)
		w.now = w.now.Add(time.Second)
		w.erase(w.pass(w.check))
		w.holds(0)
	})
}

func TestOneHashUploadedTwiceAtOnce(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		plain, packed := w.openUpload('a', 100), w.openUpload('a', 60)
		plainCopies, packedCopies := w.stage(plain.Gen, plain.Gen, 1, 2, 3), w.stage(packed.Gen, packed.Gen, 2, 3, 4)
		won, err := w.recordUpload(packed, packedCopies)
		w.refused(err, "")
		lost, err := w.recordUpload(plain, plainCopies)
		w.refused(err, "")
		w.expect(won.Ref == packed && lost.Ref == packed, "the uploads were told %+v and %+v", won.Ref, lost.Ref)
		w.erase(append(won.Condemned, lost.Condemned...))
		w.holds(3)
		w.save(0, "a")
		w.mend(packed.Gen)
		w.has('a', 0, 30)
	})
}

func TestStraySweepAgainstALateResult(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		ref := w.upload('a')
		w.save(0, "a")

		// The attempt is given up first: the sweep takes its shards, and its result is refused.
		late := w.open(ref.Gen)
		wrote := w.place(late, 0, 30)
		must(w, storage.CloseAttempts{IDs: []uint64{late.Attempt}})
		w.sweepStrays()
		w.erase(w.record(late, wrote))
		w.has('a', 3, 0)
		w.holds(3)

		// The attempt is still open: the sweep must leave what no record lists yet.
		late = w.open(ref.Gen)
		wrote = w.place(late, 0, 30)
		w.sweepStrays()
		listing := w.list(wrote[0].Node)
		w.erase(w.record(late, wrote))
		w.erase(w.strays(listing))
		w.has('a', 0, 30)
	})
}

func TestPausedNodeWakesWithOldOrders(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		ref := w.upload('a')
		asleep := w.open(ref.Gen) // a stager pauses before it has written
		w.mend(ref.Gen)
		w.collect()
		w.now = w.now.Add(grace)
		orders := w.pass(w.check) // a leader pauses before it has deleted

		// The same bundle comes again, and goes to the same hosts.
		w.mend(w.upload('a').Gen)
		w.save(0, "a")

		w.erase(orders)
		w.erase(w.record(asleep, w.place(asleep, 0, 30)))
		w.has('a', 0, 30)
		w.holds(30)
	})
}

func TestReceiptFromAnEarlierIncarnation(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		o := w.open(w.upload('a').Gen)
		wrote := w.place(o, 0, 30)
		w.restart(wrote[7].Node, map[location]bool{})
		w.probe(wrote[7].Node)
		w.inventory(wrote[7].Node, w.check)
		w.erase(w.record(o, wrote))
		w.has('a', 3, 29)
	})
}

func TestReturningHostCountsUntilItsShardIsReplaced(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		ref := w.upload('a')
		w.mend(ref.Gen)
		host := w.generation('a').Shards[0].Node
		must(w, storage.NodesLost{IDs: []nodeID{host}})
		w.sweepStrays()
		w.probe(host)
		w.expect(storage.HealthOf(w.view, w.generation('a')).Shards == 29, "a shard counts before its host has been listed")
		w.inventory(host, w.check)
		w.has('a', 0, 30)
	})
}

func TestRepairDoesNotTradeTwoShardsForOne(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		gen := w.upload('a').Gen
		w.mend(gen)
		absent, liar := w.generation('a').Shards[0].Node, w.generation('a').Shards[1].Node
		must(w, storage.NodesLost{IDs: []nodeID{absent}})
		must(w, storage.MarkPieces{Missing: w.list(liar)})
		o := w.open(gen)
		offered := location{Node: liar, Gen: gen, Attempt: o.Attempt, Index: 0}
		condemned := w.record(o, []storage.Receipt{w.put(offered)})
		w.expect(len(condemned) == 1 && condemned[0] == offered, "the absent host's shard was given up for one on a host that had another")
	})
}

func TestGoodReadOvertakenByAWipe(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		w.mend(w.upload('a').Gen)
		host := w.generation('a').Shards[0].Node
		shard := w.list(host)
		must(w, storage.MarkPieces{Missing: shard})
		good := storage.RestorePieces{Pieces: shard, NodeStarts: map[nodeID]uint32{host: storage.NodeByID(w.view, host).Starts}}
		old := maps.Clone(w.disks[host].pieces)
		w.restart(host, map[location]bool{})
		w.probe(host)
		w.inventory(host, w.check)
		must(w, good)
		w.has('a', 0, 29)

		w.restart(host, old)
		w.probe(host)
		w.inventory(host, w.check)
		good.NodeStarts[host] = storage.NodeByID(w.view, host).Starts
		must(w, good)
		w.has('a', 0, 30)
	})
}

func TestInventoryOvertakenByAWipe(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		w.mend(w.upload('a').Gen)
		host := w.generation('a').Shards[0].Node
		w.restart(host, w.disks[host].pieces)
		w.probe(host)
		events := 0
		w.inventory(host, func() {
			events++
			if events == 2 { // it has listed its shard
				w.restart(host, map[location]bool{})
				w.probe(host)
			}
		})
		w.has('a', 0, 29)
	})
}

// Since the backup, two hosts have each lost their shard and later been given the other's.
func TestRestoreAdoptsShardsThatHaveChangedPlaces(t *testing.T) {
	w := script(t)
	gen := w.upload('a').Gen
	w.mend(gen)
	a, b := w.generation('a').Shards[0].Node, w.generation('a').Shards[1].Node
	must(w, storage.MarkPieces{Missing: append(w.list(a), w.list(b)...)})
	later := w.open(gen).Attempt
	must(w, storage.LeaveGap{Era: 1})
	lives := map[nodeID]uint32{a: storage.NodeByID(w.view, a).Starts, b: storage.NodeByID(w.view, b).Starts}
	found := []location{{Node: a, Gen: gen, Attempt: later, Index: 1}, {Node: b, Gen: gen, Attempt: later, Index: 0}}
	for _, at := range found {
		w.put(at)
	}
	w.expect(must(w, storage.AdoptPieces{Found: found, NodeStarts: lives}) == 2, "a shard was left out")
	w.has('a', 0, 30)
}
