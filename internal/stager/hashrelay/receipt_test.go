package hashrelay

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/sha256lanes"
)

// receiptsFor cuts a file into bundles, has a worker rebuild them, and returns the file's legs with their shortcuts.
// spoil may change each bundle's waypoints.
func receiptsFor(t *testing.T, rng *rand.Rand, data []byte, spoil func([]sha256lanes.Waypoint)) []Leg {
	w, plan, shortcuts := NewWorker(nil, nil, nil, 0), NewPlan(1), map[xet.Hash]*sha256lanes.Shortcut{}
	waypoints := sha256lanes.New().AddWithWaypoints(data)
	for at := 0; at < len(data); {
		end := min(at+1+rng.IntN(2<<20), len(data))
		var table bundle.Table
		for chunk := range slices.Chunk(data[at:end], 50_001) {
			table = table.AppendEntry(bundle.UncompressedEntry(xet.ChunkHash(chunk), chunk))
		}
		hash, claimed := xet.ChunkHash(data[at:end]), slices.Clone(waypoints.Within(int64(at), int64(end)))
		spoil(claimed)
		b := w.RoomForRebuilt([]sha256lanes.Section{{Offset: int64(at), Len: end - at, Waypoints: claimed}})
		b.Write(0, data[at:end])
		b.Offer(hash, table)
		b.Close()
		receipt := w.Receipt(hash)
		if len(receipt.Shortcut) > 2*sha256lanes.Stride+1024 || !slices.Equal(receipt.Table, table) {
			t.Fatalf("the receipt has another table, or a shortcut of %d bytes", len(receipt.Shortcut))
		}
		shortcuts[hash], _ = sha256lanes.ParseShortcut(receipt.Shortcut)
		plan.Add(table.Ref(uint64(at+1), hash), table, 0, table.Chunks())
		at = end
	}
	legs := plan.Legs()
	UseShortcuts(legs, func(hash xet.Hash) *sha256lanes.Shortcut { return shortcuts[hash] })
	return legs
}

func TestReceiptsGiveAFilesSumUnlessAWaypointIsFalse(t *testing.T) {
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 0))
		data := make([]byte, 1+rng.IntN(6<<20))
		rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
		if state, ok := Join(Start, receiptsFor(t, rng, data, func([]sha256lanes.Waypoint) {})...); !ok || state.Sum() != sha256.Sum256(data) {
			t.Errorf("seed %d: true waypoints give no sum, or a wrong one", seed)
		}
		spoilt := false
		legs := receiptsFor(t, rng, data, func(claimed []sha256lanes.Waypoint) {
			if len(claimed) > 1 && !spoilt { // no whole stride follows the last
				claimed[rng.IntN(len(claimed)-1)][rng.IntN(32)] ^= 1
				spoilt = true
			}
		})
		if _, ok := Join(Start, legs...); ok == spoilt {
			t.Errorf("seed %d: a waypoint is false: %v, and the receipts were joined: %v", seed, spoilt, ok)
		}
	}
}

func TestReceiptsDoNotStandInForOtherBytes(t *testing.T) {
	data := make([]byte, 6<<20)
	rand.NewChaCha8([32]byte{}).Read(data)
	legs := receiptsFor(t, rand.New(rand.NewPCG(1, 0)), data, func([]sha256lanes.Waypoint) {})
	if _, ok := Join(Start, slices.Delete(slices.Clone(legs), 1, 2)...); ok {
		t.Error("a file that lacks a bundle was joined")
	}
	part := Leg{Refs: legs[0].Refs, Terms: slices.Clone(legs[0].Terms[:1]), offsets: []int{0}}
	part.Terms[0].Size = sha256lanes.Stride + 1
	cut := []Leg{part}
	UseShortcuts(cut, func(xet.Hash) *sha256lanes.Shortcut { return legs[0].shortcuts[0] })
	if _, ok := Join(Start, cut...); ok {
		t.Error("a term that ends inside a stride was joined")
	}
}
