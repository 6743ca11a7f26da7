package bundle

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/must"
)

func TestAnyRunIsCheckedInEveryByte(t *testing.T) {
	body, table := make([]byte, 40), Table{}
	must.Get(rand.NewChaCha8([32]byte{}).Read(body))
	for frame := range slices.Chunk(body, 11) {
		table = table.Append([32]byte{}, frame, frame)
	}
	for end := range len(body) + 1 {
		for off := range end {
			edges := Edges{must.Get(table.EdgeAt(body, off)), must.Get(table.EdgeAt(body, end))}
			must.Do(table.CheckRun(off, body[off:end], edges))
			for at := off; at < end; at++ {
				body[at] ^= 1
				if err := table.CheckRun(off, body[off:end], edges); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("a flip at %d of bytes %d to %d gave %v", at, off, end, err)
				}
				if _, err := table.EdgeAt(body, at); at%11 != 0 && err == nil {
					t.Fatalf("the edge at %d was taken from a wrong frame", at)
				}
				body[at] ^= 1
			}
		}
	}
	if table.CheckRun(33, append(body[33:], 0), Edges{}) == nil {
		t.Fatal("a run past the end was accepted")
	}
}
