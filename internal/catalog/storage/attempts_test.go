package storage_test

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// record applies an outcome as a leader does that finds some nodes down.
func record(r *catalogtest.Rig, down []catalog.NodeID, gen uint64, receipts ...storage.Receipt) storage.Recorded {
	attempt := catalogtest.Do(r, storage.OpenAttempts{Gens: []uint64{gen}})[0].Attempt
	cmd := storage.RecordPieces{Outcomes: []storage.Outcome{{Attempt: attempt, Gen: gen, Receipts: receipts}}}
	e := catalog.Entry{Request: catalog.NewRequest(cmd), After: r.View().Meta().LastCommand, Time: r.Now, Down: down}
	e.ID[0] = byte(attempt)
	b := r.DB.NewIndexedBatch()
	defer b.Close()
	var reply catalog.Reply
	must.Do(catalog.Unmarshal(catalog.Machine{}.Apply(b, 0, catalog.Marshal(e)), &reply))
	must.Do(b.Commit(nil))
	return must.Get(catalog.Result[[]storage.Recorded](reply))[0]
}

func TestADrainingStagerKeepsItsCopyWhileOneOfTheThreeOthersIsDown(t *testing.T) {
	r := catalogtest.New(t)
	var copies []storage.Receipt
	for _, name := range []string{"a", "b", "c", "d"} {
		added := catalogtest.Do(r, storage.AddNodes{Nodes: []storage.Node{{Name: name, Role: storage.Stager, URL: "http://127.0.0.1:1", BootID: 1}}})
		copies = append(copies, storage.Receipt{Node: added[0].ID, BootID: 1, Index: storage.CopyIndex})
	}
	ref := bundle.Ref{Hash: xet.Hash{1}, BodyLen: 100, TableLen: 48}
	ref.Gen = catalogtest.Do(r, storage.OpenUpload{Hash: ref.Hash}).Gen
	catalogtest.Do(r, storage.RecordUpload{Ref: ref, Receipts: copies[:3]})
	catalogtest.Do(r, storage.DrainNode{Name: "a", Draining: true})

	if got := record(r, []catalog.NodeID{copies[1].Node}, ref.Gen, copies[3]); got.Health.Copies != 4 || len(got.Condemned) > 0 {
		t.Fatalf("with b down, %d copies are left and %v are condemned, want 4 and none", got.Health.Copies, got.Condemned)
	}
	want := []storage.Location{{Node: copies[0].Node, Gen: ref.Gen, Attempt: ref.Gen, Index: storage.CopyIndex}}
	if got := record(r, nil, ref.Gen); !slices.Equal(got.Condemned, want) {
		t.Errorf("with b back, %v are condemned, want %v", got.Condemned, want)
	}
}
