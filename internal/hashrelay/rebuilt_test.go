package hashrelay

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/sha256lanes"
)

// This worker can read no bundle, so it has only what it is offered.
func TestRebuiltBytesAreHashedFromMemoryWhichIsThenFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, data, hash := NewWorker(nil, nil, nil, 0), make([]byte, 1<<20), xet.Hash{1}
		rand.NewChaCha8([32]byte{}).Read(data)
		var table bundle.Table
		for chunk := range slices.Chunk(data, 50_001) {
			table = table.AppendEntry(bundle.UncompressedEntry(xet.ChunkHash(chunk), chunk))
		}
		offer := func() {
			b := w.RoomForRebuilt([]sha256lanes.Section{{Len: len(data)}})
			defer b.Close()
			b.Write(0, data)
			b.Offer(hash, table)
		}
		allIsFree := func() bool {
			synctest.Wait()
			all := 2 * w.bodyRoom.ahead.Share()
			if !w.bodyRoom.ahead.TryAcquire(0, all) {
				return false
			}
			w.bodyRoom.ahead.Release(0, all)
			return true
		}

		offer()
		plan, state := NewPlan(1), Start
		for _, term := range [][2]int{{0, 7}, {7, table.Chunks()}} {
			if allIsFree() {
				t.Fatal("bytes that are still wanted take no memory")
			}
			plan.Add(table.Ref(1, hash), table, term[0], term[1])
			from := newBaton()
			from.pass(state)
			state = must.Get(w.runHere(t.Context(), order{Leg: plan.Legs()[0]}, from))
		}
		if state.Sum() != sha256.Sum256(data) || !allIsFree() {
			t.Error("the sum is wrong, or the bytes stay after they have been hashed")
		}

		offer()
		time.Sleep(rebuiltBrieflyFor)
		if !allIsFree() {
			t.Error("bytes that no leg asks for stay")
		}
	})
}
