package interleave

import (
	"maps"
	"testing"

	"granary/internal/catalog"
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
		w.refused(w.commit(0, "a"), map[catalog.Version]catalog.Code{catalog.V1: catalog.NotDurable}[version])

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
		w.expect(w.onDisk(w.generation('a')) == catalog.Health{Copies: 3, Shards: 29}, "the copies were freed")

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
	must(w, catalog.RestorePieces{Pieces: corrupt, Lives: map[nodeID]uint32{host: w.view.Node(host).Life}})
	w.inventory(host, w.check)
	w.has('b', 0, 30)
	must(w, catalog.MarkPieces{Missing: corrupt})

	away()
	w.inventory(host, w.check)
	w.has('a', 0, 30)
	w.expect(w.view.Health(w.generation('b')).Shards == 29, "a listing cleared a corrupt shard")
}

func TestListingOvertakenByAWipeBringsNothingBack(t *testing.T) {
	w := script(t)
	w.mend(w.upload('a').Gen)
	host := w.stamping('a')
	must(w, catalog.RecordListing{Absent: w.list(host)})
	late := catalog.RecordListing{Life: w.view.Node(host).Life, Back: w.list(host)}
	w.restart(host, map[location]bool{})
	w.probe(host)
	w.inventory(host, w.check)
	must(w, late)
	w.has('a', 0, 29)
}
