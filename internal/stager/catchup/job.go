package catchup

// This file does the work of one order.

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

var servedBytes = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_catch_up_bytes_total",
	Help: "Bytes of files whose patch no trainer had pushed, by where a stager took it from: coded anew, stored in a pack, or the feed."}, []string{"source"})

// job is an order whose bundles have been looked up.
type job struct {
	src     *bundleread.Source
	request patch.Request
	// These say where each byte of the data and of its base lies, as for a pack.Cursor.
	data, base patch.Plan
	stored     []pack.StoredBlock
}

// open asks the catalog once, and reads only tables and indexes.
func (c *Coder) open(ctx context.Context, o order) (*job, error) {
	named := map[xet.Hash]bool{{}: true}
	var hashes []xet.Hash
	for _, s := range slices.Concat(o.Data, o.Base) {
		if !named[s.Bundle] {
			hashes, named[s.Bundle] = append(hashes, s.Bundle), true
		}
	}
	lineage, err := remote.ReadEach(ctx, c.Cluster, hashes, func(some []xet.Hash) catalog.Query[[]storage.Described] {
		return storage.GetLineage{Hashes: some}
	})
	if err != nil {
		return nil, err
	}
	j, indexes := &job{src: c.Bundles.Source(ctx), request: o.Request}, map[xet.Hash]*pack.Index{}
	defer j.src.Close()
	for _, d := range lineage {
		if d.Generation.Ref.Gen != 0 {
			j.src.Learn(d.Generation)
		}
	}
	for _, d := range lineage {
		if d.Generation.Patch != nil && named[d.Hash] {
			if indexes[d.Hash], err = j.src.IndexOf(d.Generation); err != nil {
				return nil, err
			}
		}
	}
	j.src.LeanOn(indexes)
	if j.data, err = j.locate(o.Data); err != nil {
		return nil, err
	} else if j.base, err = j.locate(o.Base); err != nil || o.Request == nil {
		return j, err
	}
	j.stored, err = pack.StoredBlocks(j.src, j.data, j.base)
	return j, err
}

// locate turns stretches into segments.
func (j *job) locate(stretches []Stretch) (plan patch.Plan, _ error) {
	var at int64
	for _, s := range stretches {
		segment := patch.Segment{Offset: at, Len: s.Len}
		if s.Bundle != (xet.Hash{}) {
			table, err := pack.TableOf(j.src, s.Bundle)
			if err != nil {
				return nil, err
			} else if int(s.Chunk) >= table.Chunks() {
				return nil, fmt.Errorf("bundle %s has no chunk %d", s.Bundle, s.Chunk)
			}
			segment.Base, segment.BaseOffset = s.Bundle.String(), int64(table.DecodedOffset(int(s.Chunk))+s.Skip)
		}
		plan, at = plan.Append(segment), segment.End()
	}
	return plan, nil
}

// eachPart visits the data in order: each stored block, and the bytes [from, to) between those.
func (j *job) eachPart(stored func(pack.StoredBlock) error, between func(from, to int64) error) error {
	var at int64
	for _, b := range j.stored {
		if err := between(at, b.From); err != nil {
			return err
		} else if err := stored(b); err != nil {
			return err
		}
		at = b.To
	}
	return between(at, int64(patch.Request(j.data).Len()))
}

// needs lists the chunks of plain bundles that the job reads.
func (j *job) needs() ([]pack.Base, error) {
	var segments patch.Plan
	_ = j.eachPart(func(b pack.StoredBlock) error {
		segments = append(segments, b.Coded)
		return nil
	}, func(from, to int64) error {
		segments = append(append(segments, j.data.Within(from, to)...), j.base.Within(from, to)...)
		return nil
	})
	return pack.NeedsOf(j.src, segments)
}

func (j *job) read() ([]byte, error) {
	data, cursor := make([]byte, patch.Request(j.data).Len()), pack.NewCursor(j.src)
	defer cursor.Close()
	return data, cursor.Read(data, patch.Request(j.data))
}

// code returns the piece's blocks. It calls pause before it codes one.
func (j *job) code(pause func()) (blocks []byte, _ error) {
	news, olds := pack.NewCursor(j.src), pack.NewCursor(j.src)
	defer news.Close()
	defer olds.Close()
	both, release := pool.Bytes(2 * patch.BlockLen)
	defer release()
	var coded []byte
	rest := j.request
	err := j.eachPart(func(b pack.StoredBlock) error {
		n := int(b.To - b.From)
		_, rest = rest.Split(n)
		coded = slices.Grow(coded[:0], b.Coded.Len)[:b.Coded.Len]
		if err := news.Read(coded, patch.Request{b.Coded}); err != nil {
			return err
		}
		blocks = pullpatch.AppendBlock(blocks, pullpatch.Block{Len: n, Coded: coded})
		servedBytes.WithLabelValues("stored").Add(float64(n))
		return nil
	}, func(from, to int64) error {
		for ; from < to; from += patch.BlockLen {
			pause()
			n := min(to-from, patch.BlockLen)
			var block patch.Request
			block, rest = rest.Split(int(n))
			base, data := both[:n], both[n:2*n]
			if err := olds.Read(base, j.base.Within(from, from+n)); err != nil {
				return err
			} else if err := news.Read(data, j.data.Within(from, from+n)); err != nil {
				return err
			}
			coded = patch.Encode(coded[:0], block, base, data)
			blocks = pullpatch.AppendBlock(blocks, pullpatch.Block{Len: int(n), Coded: coded})
			servedBytes.WithLabelValues("coded").Add(float64(n))
		}
		return nil
	})
	return blocks, err
}
