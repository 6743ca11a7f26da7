package interleave

import (
	"slices"
	"testing"

	"granary/internal/catalog/storage"
)

func TestCheckingPiecesTogetherGivesEachItsOwnAnswer(t *testing.T) {
	w := script(t)
	deleted, kept := w.upload('a'), w.upload('b')
	w.save(0, "b")
	open := w.open(deleted.Gen)
	w.collect()
	w.collect()
	w.mend(w.upload('c').Gen)
	shard := w.generation('c').Shards[0]
	host := shard.Node
	must(w, storage.OpenTrials{Lost: []location{{Node: host, Gen: w.generation('c').Ref.Gen, Attempt: shard.Attempt}}, ForgiveEvery: day})
	trial := storage.NodeByID(w.view, host).Trial.ID

	var pieces []location
	for _, name := range [][2]uint64{{deleted.Gen, deleted.Gen}, {deleted.Gen, open.Attempt}, {kept.Gen, kept.Gen}, {trial, trial}} {
		for _, node := range slices.Backward(w.nodes()) {
			pieces = append(pieces, location{Node: node, Gen: name[0], Attempt: name[1], Index: storage.CopyIndex})
		}
	}
	want := slices.DeleteFunc(slices.Clone(pieces), func(at location) bool { return !storage.IsCondemned(w.view, at) })
	w.expect(len(want) == 3*len(w.nodes())-storage.Copies-1, "%d pieces are condemned", len(want))
	w.expect(slices.Equal(storage.Condemned(w.view, pieces), want), "the answers differ")
}
