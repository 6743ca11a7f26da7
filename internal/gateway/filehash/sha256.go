package filehash

import (
	"context"
	"crypto/sha256"
	"encoding"
	"hash"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/upload"
	"granary/internal/must"
	"granary/internal/rpc"
)

var sumBytes = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "granary_sha256_bytes_total",
	Help: "Bytes of files hashed after their manifest, hashed ahead of it on a guess, and skipped thanks to a saved state.",
}, []string{"when"})

const (
	// A file has about statesPerFile saved states at most, of 140 bytes each, which are at least minStateGap bytes
	// apart. A gateway remembers those of maxSavedFiles files.
	statesPerFile = 128
	minStateGap   = 2 << 20
	maxSavedFiles = 4096
)

// savedState is the state of a SHA-256 after the first offset bytes of a file.
type savedState struct {
	offset int64
	state  []byte
}

// digest computes a SHA-256, and saves its state at intervals. Hashing a later file that starts with the same bytes
// can then resume from one of those states.
type digest struct {
	sha          hash.Hash
	offset, next int64
	gap          int64
	saved        []savedState
}

// resume returns a digest for a file of the given size. saved is the states of another file, and shared is how many
// bytes at the start of the two files are the same. The digest starts from the last state within those bytes.
func resume(saved []savedState, shared, size int64) *digest {
	h := &digest{sha: sha256.New(), gap: max(size/statesPerFile, minStateGap)}
	for _, m := range saved {
		if m.offset > shared {
			break
		}
		h.offset = m.offset
		if m.offset >= h.next {
			h.saved, h.next = append(h.saved, m), m.offset+h.gap/2
		}
		must.Do(h.sha.(encoding.BinaryUnmarshaler).UnmarshalBinary(m.state))
	}
	h.next = h.offset + h.gap
	return h
}

func (h *digest) Write(p []byte) (int, error) {
	h.sha.Write(p)
	h.offset += int64(len(p))
	if h.offset >= h.next {
		h.save()
	}
	return len(p), nil
}

func (h *digest) save() {
	state := must.Get(h.sha.(encoding.BinaryMarshaler).MarshalBinary())
	h.saved, h.next = append(h.saved, savedState{h.offset, state}), h.offset+h.gap
}

// fileVersion is a recorded file, with its terms.
type fileVersion struct {
	SHA256 catalog.SHA256
	Layout fileread.Layout
}

// sumRequest asks for the SHA-256 of a file whose terms have been checked.
type sumRequest struct {
	Flow     upload.Flow
	File     fileread.Layout
	Previous fileVersion // the file that it most resembles, if any
}

const sumMethod rpc.Method[sumRequest, catalog.SHA256] = "/v1/files/sum"

// sumHere hashes a file on this gateway. It resumes from the furthest state that was saved for the same first
// bytes, either by the previous version or by an early hash. It compares the chunks' hashes to see how far the bytes
// are the same, so a wrong guess costs only time.
func (s *Hasher) sumHere(ctx context.Context, req sumRequest) (sum catalog.SHA256, _ error) {
	size := req.File.Size()
	h := resume(nil, 0, size)
	consider := func(l fileread.Layout, saved []savedState) {
		if len(saved) > 0 && saved[len(saved)-1].offset > h.offset {
			if other := resume(saved, s.sharedPrefix(ctx, l, req.File), size); other.offset > h.offset {
				h = other
			}
		}
	}
	if f := s.earlyHashes.take(earlyHashID{req.Flow, req.Previous.SHA256}); f != nil {
		consider(f.stop())
	}
	saved, _ := s.savedByFile.Get(req.Previous.SHA256)
	consider(req.Previous.Layout, saved)

	sumBytes.WithLabelValues("skipped").Add(float64(h.offset))
	if err := s.advance(ctx, req.Flow, h, req.File, "after"); err != nil {
		return sum, err
	}
	sum = catalog.SHA256(h.sha.Sum(nil))
	if size >= largeFile {
		s.savedByFile.Add(sum, slices.Clip(h.saved))
	}
	return sum, nil
}

// advance feeds h the bytes of l that it has not had yet. After an error h has still been fed a correct prefix of
// l, so it stays usable. when is the label for the metric.
func (s *Hasher) advance(ctx context.Context, flow upload.Flow, h *digest, l fileread.Layout, when string) error {
	if err := s.hashing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.hashing.Release(1)
	from := h.offset
	err := s.scanner.Scan(ctx, flow.Repo, h, l, from, l.Size())
	sumBytes.WithLabelValues(when).Add(float64(h.offset - from))
	return err
}

// sharedPrefix returns how many bytes at the start of two layouts are known to be the same, going by their chunks'
// hashes.
func (s *Hasher) sharedPrefix(ctx context.Context, a, b fileread.Layout) (shared int64) {
	x, y := cursor{Layout: a}, cursor{Layout: b}
	for x.next(ctx, s) && y.next(ctx, s) && x.table.Hash(x.chunk) == y.table.Hash(y.chunk) {
		shared += int64(fileread.ChunkSize(x.table, x.chunk))
	}
	return shared
}

// cursor steps through a layout's chunks.
type cursor struct {
	fileread.Layout // the terms that are left
	table           bundle.Table
	chunk, end      int
}

// next moves to the next chunk. It reports false at the end, and if a table cannot be read.
func (c *cursor) next(ctx context.Context, s *Hasher) bool {
	c.chunk++
	if c.chunk < c.end {
		return true
	}
	if len(c.Terms) == 0 {
		return false
	}
	t := c.Terms[0]
	table, err := s.Cache.Table(ctx, c.Refs[t.Bundle])
	c.Terms, c.table, c.chunk, c.end = c.Terms[1:], table, int(t.Start), int(t.End)
	return err == nil
}
