package swarm

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzOffers(f *testing.F) {
	f.Add(appendBatch(nil, []int{0, 299, 128}), uint16(3), uint16(300))
	f.Fuzz(func(t *testing.T, wire []byte, room, parts uint16) {
		batch, err := readBatch(bytes.NewReader(wire), int(room), int(parts))
		if err != nil {
			return
		}
		again, err := readBatch(bytes.NewReader(appendBatch(nil, batch)), int(room), int(parts))
		if err != nil || !slices.Equal(again, batch) || len(batch) > int(room) || slices.ContainsFunc(batch, func(i int) bool { return i < 0 || i >= int(parts) }) {
			t.Fatalf("%v was accepted, and came back as %v (%v)", batch, again, err)
		}
	})
}
