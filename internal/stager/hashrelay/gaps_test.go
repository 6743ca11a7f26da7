package hashrelay

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/stager/kept"
)

// A file system has holes only of whole blocks, so it does not show these gaps.
func TestAGapInsideADiskBlockIsMissingAndNotCorrupt(t *testing.T) {
	var table bundle.Table
	var body []byte
	for i, n := range []int{20_000, 100, 20_000, 100} {
		chunk := make([]byte, n)
		rand.NewChaCha8([32]byte{byte(i)}).Read(chunk)
		table, body = table.AppendEntry(bundle.UncompressedEntry(xet.ChunkHash(chunk), chunk)), xet.AppendUncompressed(body, chunk)
	}
	ref, flipped := table.Ref(1, xet.Hash{1}), slices.Clone(body)
	flipped[table.Offset(1)+50] ^= 1
	for name, c := range map[string]struct {
		body           []byte
		gapFrom, gapTo int
		want           error
	}{
		"a short chunk between two fills":       {body, table.Offset(1), table.Offset(2), kept.ErrMiss},
		"a short chunk before the table":        {body, table.Offset(3), table.Offset(4), kept.ErrMiss},
		"the end of a chunk in an evicted page": {body, table.Offset(3) &^ 4095, table.Offset(3), kept.ErrMiss},
		"a flipped bit":                         {flipped, 0, 0, bundle.ErrCorrupt},
	} {
		shelf := kept.NewShelf(must.Get(piece.Open(t.TempDir(), 0)), nil)
		must.Do(errors.Join(shelf.Fill(ref, table, 0, c.body[:c.gapFrom]), shelf.Fill(ref, table, c.gapTo, c.body[c.gapTo:])))
		_, err := NewWorker(nil, shelf, nil, 0).hash(t.Context(), Start, []stretch{{ref: ref, table: table, end: table.Chunks()}}, false)
		if bad, _ := errors.AsType[badCopy](err); !errors.Is(bad.error, c.want) || shelf.Table(ref) == nil {
			t.Errorf("%s: got %q, want %q and that the copy stays", name, err, c.want)
		}
	}
}
