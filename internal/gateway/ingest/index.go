package ingest

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/upload"
)

const (
	// indexChunks is the most chunks in an index. That many describe about 16 GB of files, and take indexMemory bytes.
	indexChunks = 1 << 18
	indexMemory = 25 << 20
	// An index cannot cover whole files, so it covers the parts near the offset that is being written. In each file of
	// the repository's head it reaches guessReach bytes back and twice as far ahead, and it moves on after every
	// guessReach bytes. In a file that is known to share a chunk with the upload, it reaches matchReach bytes each way.
	guessReach = 128 << 20
	matchReach = 2 << 30
	// learnWithin bounds the wait for chunk tables. An upload that goes without them only takes more
	// space.
	learnWithin = 10 * time.Second
)

// indexDivisor is by how much the index of an upload of this total size is smaller than a whole one, and reaches less
// far. It keeps a small commit from needing the memory of a large upload.
func indexDivisor(total int64) int64 { return min(max(8<<20/max(total, 1), 1), 16) }

// index lists the stored chunks that an upload may reuse, when the hub does the chunking. It learns them as a Xet
// client would: from the files of the repository's head, and from files that contain one of the upload's sampled
// chunks. It only ever learns from files that the user can read or has uploaded.
type index struct {
	store   *Store
	to      upload.Target
	divisor int64 // see indexDivisor
	chunks  map[xet.Hash]position
	bundles map[xet.Hash]*xet.Hash
	learnt  map[learntTerm]bool
}

type learntTerm struct {
	bundle     *xet.Hash
	start, end uint32
}

func (s *Store) newIndex(to upload.Target, total int64) *index {
	x := &index{store: s, to: to, divisor: indexDivisor(total)}
	x.clear()
	return x
}

func (x *index) clear() {
	x.chunks, x.bundles, x.learnt = map[xet.Hash]position{}, map[xet.Hash]*xet.Hash{}, map[learntTerm]bool{}
}

func (x *index) capacity() int { return indexChunks / int(x.divisor) }

// makeRoom empties the index if it is over half full.
func (x *index) makeRoom() {
	if len(x.chunks) > x.capacity()/2 {
		x.clear()
	}
}

// learn adds the chunks in bytes [from, to) of some files, until the index is full. It leaves out the bundles that are
// exposed, because bytes that a client has sent must not be dropped in favour of pieces on nodes that are down.
func (x *index) learn(ctx context.Context, from, to int64, fileList ...files.Located) error {
	fresh, room := make([]fileread.Layout, len(fileList)), x.capacity()-len(x.chunks)
	used := map[xet.Hash]bool{}
	for i, f := range fileList {
		fresh[i].Refs = f.Refs
		if err := x.store.reader.EachPart(ctx, f, from, to, func(part fileread.Layout, offset int64) error {
			for _, t := range part.Cover(from-offset, to-offset).Terms {
				hash := f.Bundles[t.Bundle]
				if x.bundles[hash] == nil {
					x.bundles[hash] = &hash
				}
				if id := (learntTerm{x.bundles[hash], t.Start, t.End}); !x.learnt[id] && room > 0 {
					x.learnt[id], used[hash] = true, true
					fresh[i].Terms, room = append(fresh[i].Terms, t), room-int(t.End-t.Start)
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	bundles, err := x.store.getBundles(ctx, slices.Collect(maps.Keys(used)))
	for i := 0; i < len(fresh) && err == nil; i++ {
		l := fresh[i]
		l.Terms = slices.DeleteFunc(l.Terms, func(t files.Term) bool { return bundles[l.Refs[t.Bundle].Hash].Reach.Exposed })
		err = x.addChunks(ctx, l)
	}
	return err
}

// addChunks adds the chunks of the layout's terms.
func (x *index) addChunks(ctx context.Context, l fileread.Layout) error {
	return x.store.reader.EachTerm(ctx, l, func(i int, table bundle.Table) error {
		t := l.Terms[i]
		hash := x.bundles[l.Refs[t.Bundle].Hash]
		for c := t.Start; c < t.End; c++ {
			x.chunks[table.Hash(int(c))] = position{hash, c}
		}
		return nil
	})
}

// guess learns the chunks near offset in each file of the repository's head, since a new version of a file usually
// resembles the last one at the same offsets.
func (x *index) guess(ctx context.Context, offset int64) {
	x.try(ctx, func(ctx context.Context) error {
		head, err := x.store.finder.GlanceAtHead(ctx, x.to)
		if err != nil {
			return err
		}
		return x.learn(ctx, offset-guessReach/x.divisor, offset+2*guessReach/x.divisor, head...)
	})
}

// ask looks for a file that contains a sampled chunk, and learns its chunks around offset.
func (x *index) ask(ctx context.Context, chunk xet.Hash, offset int64) {
	x.try(ctx, func(ctx context.Context) error {
		f, err := x.store.finder.FindChunk(ctx, x.to, chunk)
		if err != nil {
			return err
		}
		offset = min(offset, f.Size)
		return x.learn(ctx, offset-matchReach/x.divisor, offset+matchReach/x.divisor, f)
	})
}

// try runs learn for at most learnWithin. A failure is only logged, because the upload is still correct without the
// chunks.
func (x *index) try(ctx context.Context, learn func(context.Context) error) {
	bounded, cancel := context.WithTimeout(ctx, learnWithin)
	defer cancel()
	if err := learn(bounded); err != nil && catalog.CodeOf(err) != catalog.NotFound && ctx.Err() == nil {
		slog.Warn("an upload goes on with less deduplication", "err", err)
	}
}
