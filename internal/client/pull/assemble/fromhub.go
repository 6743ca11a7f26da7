package assemble

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/parts"
	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

// fromHub fetches what local files do not offer of the part. If their bytes turn out to be wrong,
// it fetches all of it.
func (p *part) fromHub(ctx context.Context, hub Hub) (received int64, err error) {
	data, done := p.buffer()
	defer done()
	p.mu.Lock()
	copies := p.copies
	lacking := p.span
	lacking.Runs = p.lacks
	p.mu.Unlock()

	var sizes []int32
	fetch := func(span hubcall.Span, then func() error) error {
		return hub.Frames(ctx, span, func(body io.Reader) (err error) {
			counted := &io.LimitedReader{R: body, N: math.MaxInt64}
			sizes, err = p.decode(data, span.Runs, counted)
			received += math.MaxInt64 - counted.N
			if err != nil {
				return err
			}
			return then()
		})
	}
	if len(copies) > 0 && len(lacking.Runs) > 0 && len(lacking.Runs) <= recipe.MaxRuns {
		if local, err := p.readCopies(data, copies); err == nil {
			if err := fetch(lacking, func() error { return nil }); err != nil {
				return received, p.failed(err)
			}
			sizes = p.chunkSizes(data)
			if p.check(data, sizes) == nil {
				return received, p.store(data, sizes, local)
			}
		}
	}
	if err := fetch(p.span, func() error { return p.check(data, sizes) }); err != nil {
		return received, p.failed(err)
	}
	return received, p.store(data, sizes, 0)
}

func (p *part) failed(err error) error { return fmt.Errorf("%q: %w", p.file.Name, err) }

var frameBuffers pool.Of[[xet.MaxFrameLen]byte]

// decode decompresses Xet frames into the given runs of data, and returns the sizes of their chunks. The frames must
// fill the runs exactly.
func (p *part) decode(data []byte, runs recipe.Runs, frames io.Reader) (sizes []int32, _ error) {
	src, decoder, frame := bufio.NewReaderSize(frames, 16), xet.Decoders.Get(), frameBuffers.Get()
	defer xet.Decoders.Put(decoder)
	defer frameBuffers.Put(frame)
	for _, run := range runs {
		for room := p.within(data, run); len(room) > 0; {
			header, err := src.Peek(xet.FrameHeaderLen)
			if err != nil {
				return nil, err
			}
			h, err := xet.ParseFrameHeader(header)
			if err != nil || h.Size > len(room) || len(sizes) == int(p.Chunks) {
				return nil, parts.ErrWrong
			}
			if _, err := io.ReadFull(src, frame[:h.Len]); err != nil {
				return nil, err
			}
			if _, err := decoder.Append(room[:0:h.Size], frame[:h.Len]); err != nil {
				return nil, parts.ErrWrong
			}
			sizes = append(sizes, int32(h.Size))
			room = room[h.Size:]
		}
	}
	if _, err := src.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, parts.ErrWrong)
	}
	return sizes, nil
}
