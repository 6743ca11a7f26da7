package upload

import (
	"testing"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/must"
)

func TestUploadOfAWeakBundleMakesItDurable(t *testing.T) {
	body, hash := randomBundle(1, 10)
	var plain []byte
	var decoder xet.Decoder
	var encoder xet.Encoder
	for rest := body; len(rest) > 0; {
		n := must.Get(xet.ParseFrameHeader(rest)).Len
		plain, rest = encoder.Append(plain, must.Get(decoder.Decode(rest[:n])), xet.Uncompressed), rest[n:]
	}
	for name, again := range map[string][]byte{"the same bytes": body, "compressed differently": plain} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 0)
			first := must.Get(r.put(Flow{}, body, hash))
			lost := r.copies(first, body)[0].node.ID
			must.Get(remote.Do(t.Context(), r.cluster, storage.MarkPieces{Missing: []storage.Location{{Node: lost, Gen: first.Gen, Attempt: first.Gen, Index: storage.CopyIndex}}}))
			second := must.Get(r.put(Flow{}, again, hash))
			r.copies(second, again)
			if (second == first) != (len(again) == len(body)) {
				t.Errorf("generation %d became %d", first.Gen, second.Gen)
			}
			if found := must.Get(remote.Read(t.Context(), r.cluster, storage.GetGenerations{Gens: []uint64{first.Gen}})); found[0].Ref != first {
				t.Error("a download under way has lost its generation")
			}
		})
	}
}
