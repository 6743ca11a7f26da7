package pullapi

// This file has stagers read files and code pieces. It tells them where the bytes lie, and reads none itself.

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/files"
	"granary/internal/format/patch"
	"granary/internal/gateway/api"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/stager/catchup"
)

var patchesMade = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_gateway_patches_made_total",
	Help: "Pieces of patches for granary pull, or parts of them, that no trainer had pushed and a stager had to supply."})

// fileRange is the bytes [from, to) of a file, or as many zeros if it has none.
type fileRange struct {
	file     files.Located
	from, to int64
}

// sides returns where the new bytes of a request about the piece's files lie, and where those of its base do.
func (p piece) sides(req patch.Request) (data, base []fileRange) {
	for _, s := range req {
		data = append(data, fileRange{p.target, s.Offset, s.End()})
		base = append(base, fileRange{p.bases[s.Base], s.BaseOffset, s.BaseOffset + int64(s.Len)})
	}
	return data, base
}

// ranges returns all that a request about the piece's files names.
func (p piece) ranges(req patch.Request) []fileRange {
	all, base := p.sides(req)
	for i, s := range req {
		if s.Base != "" {
			all = append(all, base[i])
		}
	}
	return all
}

// locate returns the stretches of bundles that have the ranges' bytes.
func (p *patcher) locate(ctx context.Context, ranges []fileRange) (stretches []catchup.Stretch, _ error) {
	for _, r := range ranges {
		if r.file.Size == 0 {
			stretches = append(stretches, catchup.Stretch{Len: int(r.to - r.from)})
			continue
		}
		if err := p.reader.EachPart(ctx, r.file, r.from, r.to, func(part fileread.Layout, at int64) error {
			for _, t := range part.Terms {
				if from, to := max(at, r.from), min(at+int64(t.Size), r.to); from < to {
					stretches = append(stretches, catchup.Stretch{Bundle: r.file.Bundles[t.Bundle], Chunk: t.Start, Skip: int(from - at), Len: int(to - from)})
				}
				at += int64(t.Size)
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return stretches, nil
}

// read fills dst with the ranges' bytes, which are few.
func (p *patcher) read(ctx context.Context, user uint64, ranges []fileRange, dst []byte) error {
	stretches, err := p.locate(ctx, ranges)
	if err != nil {
		return err
	}
	return withoutPatch(ctx, p.stagers.Read(ctx, user, stretches, dst))
}

// code returns a piece's blocks.
func (p *patcher) code(ctx context.Context, user uint64, of piece) (blocks []byte, err error) {
	order := catchup.Piece{Request: of.request}
	data, base := of.sides(of.request)
	if order.Data, err = p.locate(ctx, data); err != nil {
		return nil, err
	} else if order.Base, err = p.locate(ctx, base); err != nil {
		return nil, err
	}
	if blocks, err = p.stagers.Code(ctx, of.target.Repo, user, order); err != nil {
		return nil, withoutPatch(ctx, err)
	}
	patchesMade.Inc()
	return blocks, memory.Use(ctx, int64(len(blocks)))
}

// withoutPatch turns the stagers' failure into an answer on which a server fetches plain bytes at once.
func withoutPatch(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	}
	return api.Errorf(http.StatusGone, "the hub cannot make this patch now: %v", err)
}
