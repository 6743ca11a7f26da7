package pullapi

import (
	"encoding/hex"
	"net/http"
	"slices"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
)

// errNotInFile makes a pull start again with a new recipe.
var errNotInFile = api.Errorf(http.StatusConflict, "the file does not have these chunks; it may have been stored anew")

// span is runs of whole chunks of a bundle, all of which the named file uses.
type span struct {
	ref    bundle.Ref
	table  bundle.Table
	chunks recipe.Runs
}

// span finds the chunks that the request's URL names, and fails unless the file in the URL uses all of them. A bundle
// may also have chunks of files that the caller may not read.
func (c *call) span() (s span, _ error) {
	ctx := c.Request.Context()
	sum, err := api.ParseSHA256(c.Request.PathValue("file"))
	if err != nil {
		return s, err
	}
	id, err := hex.DecodeString(c.Request.PathValue("bundle"))
	if err != nil || len(id) != len(recipe.BundleID{}) {
		return s, api.Invalid("a bundle is named by 32 hexadecimal digits")
	}
	runs, err := recipe.ParseRuns(c.Request.URL.Query().Get("runs"))
	if err != nil {
		return s, api.Invalid("%v", err)
	}
	f, err := c.file(c.repo.ID, sum)
	if err != nil {
		return s, err
	}
	b := slices.IndexFunc(f.Bundles, func(hash xet.Hash) bool { return bundleID(hash) == recipe.BundleID(id) })
	if b < 0 {
		return s, errNotInFile
	}
	allowed, err := c.usedChunks(f, uint32(b))
	if err != nil {
		return s, err
	}
	s.ref = f.Refs[b]
	if s.table, err = c.cache.Table(ctx, s.ref); err != nil {
		return s, err
	}
	for _, run := range runs {
		chunks := recipe.Run{From: int(fileread.ChunkAt(s.table, run.From)), To: int(fileread.ChunkAt(s.table, run.To))}
		if s.table.DecodedOffset(chunks.From) != run.From || s.table.DecodedOffset(chunks.To) != run.To || !allowed.Covers(chunks) {
			return s, errNotInFile
		}
		s.chunks = append(s.chunks, chunks)
	}
	return s, nil
}

// usedChunks returns the chunks that a file uses of one bundle. Its memory does not grow with the
// number of terms.
func (c *call) usedChunks(f files.Located, bundle uint32) (recipe.Runs, error) {
	var furthest [xet.MaxBundleChunks]uint16 // the end of the longest term that starts at each chunk
	err := c.reader.EachPart(c.Request.Context(), f, 0, f.Size, func(part fileread.Layout, _ int64) error {
		for _, t := range part.Terms {
			if t.Bundle == bundle {
				furthest[t.Start] = max(furthest[t.Start], uint16(t.End))
			}
		}
		return nil
	})
	var used []recipe.Run
	for start, end := range furthest[:] {
		if end > 0 {
			used = append(used, recipe.Run{From: start, To: int(end)})
		}
	}
	return recipe.Merge(used), err
}

// fingerprints sends the fingerprint of each of a span's chunks.
func (c *call) fingerprints() error {
	s, err := c.span()
	if err != nil {
		return err
	}
	if err := memory.Use(c.Request.Context(), int64(s.chunks.Len()*recipe.FingerprintLen)); err != nil {
		return err
	}
	body := make([]byte, 0, s.chunks.Len()*recipe.FingerprintLen)
	for _, run := range s.chunks {
		for i := run.From; i < run.To; i++ {
			fingerprint := recipe.FingerprintOf(s.table.Hash(i), fileread.ChunkSize(s.table, i))
			body = append(body, fingerprint[:]...)
		}
	}
	return c.reply(body)
}
