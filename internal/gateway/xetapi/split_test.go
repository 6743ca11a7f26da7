package xetapi

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

func TestABundleThatDecodesToOverTheLimitIsStoredAsSeveral(t *testing.T) {
	const full = xet.MaxBundleDecoded / xet.MaxChunkLen
	chunk := func(i int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%64d", i), xet.MaxChunkLen/64) }
	var encoder xet.Encoder
	var tree xet.Tree
	var listing xet.Listing
	var body []byte
	for i := range full + 3 {
		c := xet.Chunk{Hash: xet.ChunkHash(chunk(i)), Size: xet.MaxChunkLen}
		tree.Add(c.Hash, xet.MaxChunkLen)
		listing.Chunks, body = append(listing.Chunks, c), encoder.Append(body, chunk(i), xet.LZ4)
	}
	listing.Bundle = tree.BundleHash()
	fileOf := func(start, end int) (f xet.File, data []byte) {
		var tree xet.Tree
		for i := start; i < end; i++ {
			tree.Add(listing.Chunks[i].Hash, xet.MaxChunkLen)
			data = append(data, chunk(i)...)
		}
		proof := xet.VerificationHash(start, end, func(i int) xet.Hash { return listing.Chunks[i].Hash })
		return xet.File{Hash: tree.FileHash(), SHA256: sha256.Sum256(data),
			Terms: []xet.Term{{Bundle: listing.Bundle, Start: uint32(start), End: uint32(end), Size: uint32(len(data)), Verification: proof}}}, data
	}

	r := newUploadRig(t)
	tok := r.token("write", "ann")
	r.post(tok, "/v1/xorbs/default/"+xet.Hash{1}.String(), body, http.StatusBadRequest, "hash to")
	if n := ingesttest.Get(r.Rig, catalog.GetMeta{}).Bundles; n != 0 {
		t.Errorf("%d bundles were stored under a wrong hash", n)
	}
	r.post(tok, "/v1/xorbs/default/"+listing.Bundle.String(), body, http.StatusOK, `"was_inserted":true`)
	for _, chunks := range [][2]int{{1, 3}, {full - 2, full + 1}, {full, full + 3}} {
		f, data := fileOf(chunks[0], chunks[1])
		r.post(tok, "/v1/shards", xet.AppendManifest(nil, []xet.File{f}, []xet.Listing{listing}), http.StatusOK, `"result":1`)
		must.Do(r.Commit(r.ann, f.SHA256))
		stored := ingesttest.Get(r.Rig, files.GetFile{Repo: r.ann.Repo, SHA256: f.SHA256})
		if !bytes.Equal(ingesttest.ReadRange(r.Rig, stored, 0, stored.Size), data) {
			t.Errorf("the file of chunks %v came back different", chunks)
		}
	}
	beyond, _ := fileOf(full, full+3)
	beyond.Terms[0].End++
	r.post(tok, "/v1/shards", xet.AppendManifest(nil, []xet.File{beyond}, []xet.Listing{listing}), http.StatusBadRequest, "listed with fewer")
}
