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

// A tenth of each file lies beyond its last whole stride, and has to be kept. This worker cannot rebuild anything again.
func TestSmallFilesAreNotRebuiltAgainAfterASlowCommitOfTheirPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileLen = 512_000
		w, data, hash := NewWorker(nil, nil, nil, 0), make([]byte, 4*fileLen), xet.Hash{1}
		rand.NewChaCha8([32]byte{}).Read(data)
		var table bundle.Table
		var sections []sha256lanes.Section
		for file := range slices.Chunk(data, fileLen) {
			sections = append(sections, sha256lanes.Section{Len: fileLen, Waypoints: sha256lanes.New().AddWithWaypoints(file).Within(0, fileLen)})
			for chunk := range slices.Chunk(file, fileLen/8) {
				table = table.AppendEntry(bundle.UncompressedEntry(xet.ChunkHash(chunk), chunk))
			}
		}
		b := w.RoomForRebuilt(sections)
		b.Write(0, data)
		b.Offer(hash, table)
		b.Close()

		time.Sleep(20 * time.Second)
		synctest.Wait()
		if w.rebuilt.byHash[hash] == nil {
			t.Fatal("the bundle has been dropped")
		}
		for i := range sections {
			plan, from := NewPlan(1), newBaton()
			plan.Add(table.Ref(1, hash), table, 8*i, 8*i+8)
			from.pass(Start)
			if must.Get(w.runHere(t.Context(), order{Leg: plan.Legs()[0]}, from)).Sum() != sha256.Sum256(data[i*fileLen:][:fileLen]) {
				t.Errorf("the sum of file %d is wrong", i)
			}
		}
	})
}

func TestTheTableOfARebuiltBundleIsNotUsedForAGenerationWithOtherFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, chunk, hash := NewWorker(nil, nil, nil, 0), make([]byte, 50_000), xet.Hash{1}
		uncompressed := bundle.Table(nil).AppendEntry(bundle.UncompressedEntry(xet.ChunkHash(chunk), chunk))
		compressed := bundle.Table(nil).Append(xet.ChunkHash(chunk), new(xet.Encoder).Append(nil, chunk, xet.LZ4), chunk)
		b := w.RoomForRebuilt([]sha256lanes.Section{{Len: len(chunk)}})
		b.Write(0, chunk)
		b.Offer(hash, uncompressed)
		b.Close()

		for _, stored := range []bundle.Table{compressed, uncompressed} {
			ref, plan := stored.Ref(1, hash), NewPlan(1)
			w.tables.Add(ref, stored)
			plan.Add(ref, stored, 0, 1)
			l := &loading{Worker: w, job: &job{order: order{Leg: plan.Legs()[0]}}}
			l.borrow()
			if tables := must.Get(l.loadTables(t.Context())); !slices.Equal(tables[0], stored) {
				t.Errorf("a body of %d bytes is read by the table of one of %d", ref.BodyLen, tables[0].Offset(1))
			}
			l.release()
		}
		time.Sleep(rebuiltBrieflyFor)
	})
}
