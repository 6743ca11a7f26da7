package interleave

import (
	"maps"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

// stamping is a host of the bundle that can stamp its folder.
func (w *world) stamping(letter rune) nodeID {
	host := w.generation(letter).Shards[1].Node
	w.expect(w.disks[host].id != 0, "node %d cannot stamp", host)
	return host
}

func TestCommitRestsOnARestartedDiskOnlyIfItIsKnownToBeTheSame(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		w.mend(w.upload('a').Gen)
		host := w.stamping('a')
		for range 2 {
			w.restart(host, w.disks[host].pieces)
			w.probe(host)
		}
		w.refused(w.recordFile(w.repos[0], "a"), "")
		w.refused(w.commit(0, "a"), map[catalog.Version]catalog.Code{catalog.V1: storage.NotDurable}[version])

		// An empty disk is known at the first probe, and a further restart does not make it the old one.
		for range 2 {
			w.restartOn(host, 99, map[location]bool{})
			w.probe(host)
			w.has('a', 0, 29)
		}
	})
}

func TestRolledBackDiskFreesNoCopy(t *testing.T) {
	atEachVersion(t, func(t *testing.T, version catalog.Version) {
		w := scriptAt(t, version)
		gen := w.upload('a').Gen
		o := w.open(gen)
		w.erase(w.record(o, w.place(o, 0, 29)))
		last, host := w.open(gen), w.stamping('a')
		wrote := w.place(last, 0, 30)
		w.restartOn(host, w.disks[host].id, map[location]bool{})
		w.probe(host)
		w.erase(w.record(last, wrote))
		w.expect(w.onDisk(w.generation('a')) == storage.Health{Copies: 3, Shards: 29}, "the copies were freed")

		w.mend(gen) // with no inventory of that host
		w.has('a', 0, 30)
	})
}

func TestReturningDiskCountsAgainExceptWhatWasFoundCorrupt(t *testing.T) {
	w := script(t)
	w.mend(w.upload('a').Gen)
	w.mend(w.upload('b').Gen)
	host := w.stamping('a')
	old, corrupt := w.disks[host], w.list(host)[1:]
	away := func() {
		w.restart(host, map[location]bool{})
		w.probe(host)
		w.inventory(host, w.check)
		w.has('a', 0, 29)
		w.restartOn(host, old.id, maps.Clone(old.pieces))
		w.probe(host)
	}
	// The second shard is absent, then read and found good, and at last found corrupt.
	away()
	must(w, storage.RestorePieces{Pieces: corrupt, NodeStarts: map[nodeID]uint32{host: storage.NodeByID(w.view, host).Starts}})
	w.inventory(host, w.check)
	w.has('b', 0, 30)
	must(w, storage.MarkPieces{Missing: corrupt})

	away()
	w.inventory(host, w.check)
	w.has('a', 0, 30)
	w.expect(storage.HealthOf(w.view, w.generation('b')).Shards == 29, "a listing cleared a corrupt shard")
}

func TestListingOvertakenByAWipeBringsNothingBack(t *testing.T) {
	w := script(t)
	w.mend(w.upload('a').Gen)
	host := w.stamping('a')
	must(w, storage.RecordListing{Absent: w.list(host)})
	late := storage.RecordListing{NodeStarts: storage.NodeByID(w.view, host).Starts, Back: w.list(host)}
	w.restart(host, map[location]bool{})
	w.probe(host)
	w.inventory(host, w.check)
	must(w, late)
	w.has('a', 0, 29)
}
