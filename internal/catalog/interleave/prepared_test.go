package interleave

import (
	"maps"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
)

// prepared returns a world in which file "ab" is placed, recorded and prepared, and a host of bundle b.
func prepared(t *testing.T) (*world, nodeID) { return preparedAt(t, catalog.Latest) }

func preparedAt(t *testing.T, version catalog.Version) (*world, nodeID) {
	w := scriptAt(t, version)
	w.mend(w.upload('a').Gen)
	w.mend(w.upload('b').Gen)
	w.refused(w.recordFile(w.repos[0], "ab"), "")
	w.refused(w.prepare(0, "ab"), "")
	return w, w.stamping('b')
}

func TestLossBetweenPreparingAndCommitting(t *testing.T) {
	for name, lose := range map[string]func(*world, nodeID){
		"host lost":    func(w *world, host nodeID) { must(w, storage.NodesLost{IDs: []nodeID{host}}) },
		"host doubted": func(w *world, host nodeID) { must(w, storage.NodesDoubted{IDs: []nodeID{host}}) },
		"host removed": func(w *world, host nodeID) { must(w, storage.RemoveNode{Name: storage.NodeByID(w.view, host).Name}) },
		"new disk":     func(w *world, host nodeID) { w.restart(host, map[location]bool{}); w.probe(host) },
		"disk rolled back": func(w *world, host nodeID) {
			w.restartOn(host, w.disks[host].id, map[location]bool{})
			w.probe(host)
			w.inventory(host, w.check)
		},
		"shard corrupt": func(w *world, host nodeID) { must(w, storage.MarkPieces{Missing: w.list(host)[1:]}) },
		"shard wrong":   func(w *world, host nodeID) { must(w, storage.JudgeShards{Wrong: w.list(host)[1:]}) },
		"commands lost": func(w *world, _ nodeID) { must(w, storage.LeaveGap{Era: 1, Lossy: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			w, host := prepared(t)
			lose(w, host)
			w.refused(w.commit(0, "ab"), storage.NotDurable)
			w.refused(w.prepare(0, "ab"), "")
			w.refused(w.commit(0, "ab"), storage.NotDurable)
			for _, node := range w.nodes() {
				w.inventory(node, func() {})
			}
			w.mend(w.generation('a').Ref.Gen)
			w.mend(w.generation('b').Ref.Gen)
			w.refused(w.commit(0, "ab"), "") // though the preparation found it weak
		})
	}
}

func TestRestartsDoNotSpoilAPreparation(t *testing.T) {
	w, host := prepared(t)
	losses := w.view.Meta().Losses
	for i := range 4 {
		w.restart(host, maps.Clone(w.disks[host].pieces))
		w.probe(host)
		if i == 1 {
			w.inventory(host, w.check)
		}
	}
	w.expect(w.view.Meta().Losses == losses, "a restart counted as a loss")
	w.refused(w.commit(0, "ab"), "")
}

func TestLossElsewhereRefusesNoPreparedCommit(t *testing.T) {
	w, _ := prepared(t)
	must(w, storage.NodesLost{IDs: []nodeID{stagers + hosts}})
	w.refused(w.commit(0, "ab"), "")
}

func TestPreparationWithNoCommitDelaysNoCleanup(t *testing.T) {
	w, _ := prepared(t)
	w.collect()
	w.collect()
	w.holds(0)
	w.refused(w.commit(0, "ab"), files.FileMissing)
}

func TestCleanupBetweenPreparingAndCommitting(t *testing.T) {
	for _, again := range []bool{false, true} {
		w, _ := prepared(t)
		w.collect()
		if again {
			w.refused(w.prepare(0, "ab"), "")
		}
		w.refused(w.commit(0, "ab"), "")
		w.collect()
		w.collect()
		w.holds(60)
		w.deleteRepo(0)
		w.collect()
		w.collect()
		w.holds(0)
	}
}

func TestPreparedFileIsUploadedAgainInOtherBundles(t *testing.T) {
	w, _ := prepared(t)
	w.upload('c')
	must(w, storage.NodesLost{IDs: []nodeID{1}})
	w.refused(w.prepare(0, "ab"), "")
	w.refused(w.recordAs(w.repos[0], "ab", "ac"), "")
	w.refused(w.commit(0, "ab"), storage.NotDurable)
	w.expect(!storage.IsReferenced(w.view, hashOf('b')), "the old recipe still holds its bundle")
}

func TestOnlyACopyBeforeVersion5MayRestOnAWeakBundle(t *testing.T) {
	copyOfAWeakFile(t, catalog.V4, "")
	copyOfAWeakFile(t, catalog.V5, storage.NotDurable)
}

func copyOfAWeakFile(t *testing.T, version catalog.Version, refusal catalog.Code) {
	w, host := preparedAt(t, version)
	must(w, storage.NodesLost{IDs: []nodeID{host}})
	w.refused(w.copy(0, "ab"), storage.NotDurable) // nothing is committed that it could be a copy of
	w.mend(w.generation('a').Ref.Gen)
	w.mend(w.generation('b').Ref.Gen)
	w.refused(w.commit(0, "ab"), "")

	must(w, storage.NodesLost{IDs: []nodeID{w.generation('b').Shards[0].Node}})
	w.refused(w.recordFile(w.repos[1], "ab"), "")
	for i := range w.repos {
		w.refused(w.prepare(i, "ab"), "")
		w.refused(w.commit(i, "ab"), storage.NotDurable)
		w.refused(w.copy(i, "ab"), refusal)
	}
	for _, shard := range w.generation('b').Shards[:21] {
		must(w, storage.MarkPieces{Missing: w.list(shard.Node)})
	}
	w.refused(w.copy(0, "ab"), storage.NotDurable)
}

func TestAPreparationHoldsOnlyWhileTheSameNodesAreDown(t *testing.T) {
	w, host := prepared(t)
	const unused = stagers + hosts
	w.findDown(unused)
	w.refused(w.prepare(0, "ab"), "")
	row := w.batch.Len()
	w.refused(w.prepare(0, "ab"), "")
	again := w.batch.Len() - row
	w.findDown(1, unused)
	row = w.batch.Len()
	w.refused(w.prepare(0, "ab"), "")
	w.expect(w.batch.Len()-row > again, "a file is judged again in the same outage, or not in another")

	w.findDown(1, host, unused)
	w.refused(w.commit(0, "ab"), storage.NotDurable)
	w.refused(w.prepare(0, "ab"), "")
	w.refused(w.commit(0, "ab"), storage.NotDurable)
	w.findDown(1, unused)
	w.refused(w.prepare(0, "ab"), "")
	w.refused(w.commit(0, "ab"), "")
}
