package pullapi

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/stager/catchup"
)

func TestStagersCodeAnyRequest(t *testing.T) {
	r, rng := ingesttest.New(t), rand.New(rand.NewPCG(1, 1))
	old := make([]byte, 3<<20)
	rand.NewChaCha8([32]byte{}).Read(old)
	now := slices.Concat(old[2<<20:], old[:1<<20], old[5:1<<20]) // It has several terms, of the old bundle and of a new one.
	now[1000]++
	alice, p := r.User("alice"), newPatcher(r.Reader, 1<<20)
	p.stagers = catchup.NewClient(r.Cluster)
	of := piece{bases: map[string]files.Located{"old": r.Push(alice, old)}, target: r.Push(alice, now)}
	for range 20 {
		var base, want, got []byte
		of.request = nil
		for range 1 + rng.IntN(4) {
			n := 1 + rng.IntN(1<<(1+rng.IntN(21)))
			from, baseFrom := rng.IntN(len(now)-n), rng.IntN(len(old)-n)
			s, compared := patch.Segment{Offset: int64(from), Len: n}, make([]byte, n)
			if rng.IntN(4) > 0 {
				s.Base, s.BaseOffset, compared = "old", int64(baseFrom), old[baseFrom:][:n]
			}
			of.request, base, want = append(of.request, s), append(base, compared...), append(want, now[from:][:n]...)
		}
		for blocks := must.Get(p.code(t.Context(), 1, of)); len(blocks) > 0; {
			var b pullpatch.Block
			b, blocks = pullpatch.NextBlock(blocks)
			data := base[len(got):][:b.Len]
			must.Do(patch.Decode(data, data, b.Coded))
			got = append(got, data...)
		}
		if !bytes.Equal(got, want) {
			t.Fatalf("%v gives other bytes", of.request)
		}
	}

	refuse := func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(http.StatusInternalServerError)
	}
	for _, s := range r.Stagers {
		s.Intercept.Store(&refuse)
	}
	if _, err := p.code(t.Context(), 1, of); err == nil || api.Explain(err).Status != http.StatusGone {
		t.Errorf("without stagers, a server is told %v, and not to fetch plain bytes", err)
	}
}
