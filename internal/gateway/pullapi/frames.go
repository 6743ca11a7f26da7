package pullapi

// This file sends chunks. What `granary push` stored as byte planes goes as it is. A version that is stored as a patch
// is rebuilt uncompressed, and may be coded on the way: see planes.go.

import (
	"net/http"
	"slices"

	"granary/internal/client/hubapi"
	"granary/internal/format/recipe"
	"granary/internal/gateway/api"
	"granary/internal/gateway/bulksend"
	"granary/internal/gateway/cache"
)

// frames sends a span's chunks as frames.
func (c *call) frames() error {
	s, err := c.span()
	if err != nil {
		return err
	}
	ctx, stored := c.Request.Context(), s.within(s.table.Offset)
	c.cache.Expect(s.ref, func(yield func(off, end int) bool) {
		for _, run := range stored[1:] {
			if !yield(run.From, run.To) {
				return
			}
		}
	})
	read, runs := cache.BodyReader(c.cache.Send), stored
	hasPlanes, readsPlanes := s.table.HasPlanes(0, s.table.Chunks()), c.Request.URL.Query().Get(hubapi.PlanesParameter) == "true"
	switch {
	case hasPlanes && !readsPlanes:
		offsets := s.table.ExpandedOffsets()
		read, runs = read.Expanded(s.table), s.within(func(i int) int { return offsets[i] })
	case readsPlanes && !hasPlanes:
		coded, done, err := c.coder.frames(ctx, s)
		if err != nil {
			return err
		}
		defer done()
		if coded != nil {
			return c.sendCoded(coded)
		}
	}
	out := c.download(runs.Len())
	for i := 0; i < len(runs) && err == nil; i++ {
		err = read(ctx, s.ref, runs[i].From, runs[i].To, out.Send)
	}
	return out.Finish(err)
}

func (c *call) sendCoded(frames []byte) (err error) {
	out := c.download(len(frames))
	for page := range slices.Chunk(frames, cache.PageLen) { // Each write has a time limit.
		if err = out.Send(page, bulksend.Extent{}); err != nil {
			break
		}
	}
	return out.Finish(err)
}

func (c *call) download(n int) *api.Download {
	return &api.Download{W: c.w, R: c.Request, Status: http.StatusOK, Header: bytesHeader(n)}
}

// within returns the bytes that the span takes of a body whose chunks start at these offsets.
func (s span) within(offset func(chunk int) int) recipe.Runs {
	runs := make(recipe.Runs, len(s.chunks))
	for i, run := range s.chunks {
		runs[i] = recipe.Run{From: offset(run.From), To: offset(run.To)}
	}
	return runs
}
