package ingest_test

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"io"
	"slices"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/format/xet"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/ingest"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/memory"
)

func TestAFileThatCouldNotBeDescribedIsNotRecorded(t *testing.T) {
	const terms = 2 * files.MaxInlineTerms
	r := New(t)
	ann := r.User("ann")
	f, data := send(r, ann, 1, 100).file(slices.Repeat([]int{0, 1}, terms)...)
	need := fileread.DescriptionMemory(terms, 1, int64(len(data)))
	for _, share := range []int64{need - 1, need} {
		ctx, account := memory.Open(t.Context(), memory.NewBudget(2*share), 0)
		err := r.AddManifest(ctx, ann, []xet.File{f}, new(filehash.Progress))
		account.Close()
		if refused := share < need; errors.Is(err, memory.ErrTooLarge) != refused || (r.Commit(ann, f.SHA256) != nil) != refused {
			t.Errorf("with %d bytes of the %d that a download needs: %v", share, need, err)
		}
	}
}

func TestTheTermsOfAFileThatRepeatsItselfAreReserved(t *testing.T) {
	r := New(t)
	cut := sha512.Sum512([]byte("52694")) // the chunker cuts after these bytes
	block := bytes.Repeat(slices.Concat(Noise(1, xet.MinChunkLen-len(cut)), cut[:]), 1<<10)
	var parts []io.Reader
	for range 33 {
		parts = append(parts, bytes.NewReader(block))
	}
	size := int64(len(parts) * len(block))
	ctx, account := memory.Open(t.Context(), memory.NewBudget(2*ingest.PutMemory(size)), 0)
	defer account.Close()
	if _, err := r.Put(ctx, r.User("ann"), ingest.Input{Body: io.MultiReader(parts...), Size: size}); !errors.Is(err, memory.ErrTooLarge) {
		t.Errorf("an upload with no room for its terms got: %v", err)
	}
}
