package assemble

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/parts"
	"granary/internal/format/peering"
	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

// part is one part of a file. Its data is its runs of the bundle, laid end to end.
type part struct {
	recipe.Part
	file   *file
	span   hubcall.Span
	places []recipe.Place // in the file's order

	have atomic.Bool          // it is in the file, though perhaps not checked
	slot atomic.Pointer[slot] // where its wire form was last kept

	mu      sync.Mutex    // held while the part is written
	arrived chan struct{} // closed when have is set
	copies  []copying     // what local files offer of it
	lacks   recipe.Runs   // what they do not
	sizes   []int32       // of its chunks, once it has been checked
	local   int           // how many of its bytes came from local files
}

// buffer returns room for the part's data, and the way to give it back.
func (p *part) buffer() (data []byte, done func()) {
	b, done := pool.Bytes(recipe.MaxPartLen)
	return b[:p.span.Runs.Len()], done
}

// within returns the bytes of data that hold a run of the bundle.
func (p *part) within(data []byte, r recipe.Run) []byte {
	return data[p.span.Runs.Index(r.From):][:r.Len()]
}

// fileBytes is how many of the file's bytes the part gives.
func (p *part) fileBytes() (n int) {
	for _, place := range p.places {
		n += place.Len()
	}
	return n
}

// arrive records that the part is in the file. The caller holds mu.
func (p *part) arrive(sizes []int32, local int) {
	p.sizes, p.local = sizes, local
	if !p.have.Swap(true) {
		p.file.set.done.Add(int64(p.fileBytes()))
		close(p.arrived)
	}
}

// lose undoes arrive, and gives up on what local files offered.
func (p *part) lose() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.copies, p.lacks, p.sizes, p.local = nil, p.span.Runs, nil, 0
	if p.have.Swap(false) {
		p.file.set.done.Add(-int64(p.fileBytes()))
		p.arrived = make(chan struct{})
	}
}

func (p *part) await(ctx context.Context) error {
	p.mu.Lock()
	arrived := p.arrived
	p.mu.Unlock()
	select {
	case <-arrived:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// check compares data, which is chunks of these sizes, with the hub's hash.
func (p *part) check(data []byte, sizes []int32) error {
	sum := recipe.NewHasher()
	for _, size := range sizes {
		sum.Add(xet.ChunkHash(data[:size]), int(size))
		data = data[size:]
	}
	if sum.Sum() != p.Hash {
		return parts.ErrWrong
	}
	return nil
}

// chunkSizes finds the chunks in data as the uploader did. A chunk also ends wherever a place does.
func (p *part) chunkSizes(data []byte) (sizes []int32) {
	var ends []int
	for _, place := range p.places {
		ends = append(ends, p.span.Runs.Index(place.From), p.span.Runs.Index(place.To))
	}
	slices.Sort(ends)
	at := 0
	for _, end := range ends {
		for at < end {
			n := xet.Cut(data[at:end])
			sizes, at = append(sizes, int32(n)), at+n
		}
	}
	return sizes
}

// load reads the part from its file.
func (p *part) load(data []byte) error {
	f, err := p.file.open()
	if err != nil {
		return err
	}
	defer f.Close()
	for _, place := range p.places {
		if _, err := f.ReadAt(p.within(data, place.Run), place.Offset); err != nil {
			return err
		}
	}
	return nil
}

// pack appends the part's wire form, from its file.
func (p *part) pack(wire []byte) ([]byte, error) {
	data, done := p.buffer()
	defer done()
	p.mu.Lock()
	have, sizes := p.have.Load(), p.sizes
	p.mu.Unlock()
	if !have {
		return nil, errors.New("this server does not have the part")
	}
	if err := p.load(data); err != nil {
		return nil, err
	}
	// A part that was checked stays right for as long as the file is this pull's own.
	if sizes == nil || p.file.set.filled.Load() || p.file.InPlace.Load() {
		if sizes == nil {
			sizes = p.chunkSizes(data)
		}
		if err := p.check(data, sizes); err != nil {
			return nil, err
		}
		p.mu.Lock()
		p.sizes = sizes
		p.mu.Unlock()
	}
	return peering.Pack(wire, data, sizes), nil
}

// store writes data that has been checked, unless the part is there already.
func (p *part) store(data []byte, sizes []int32, local int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.have.Load() {
		return nil
	}
	err := p.write(data)
	if err == nil {
		p.arrive(sizes, local)
	}
	return err
}

func (p *part) write(data []byte) error {
	p.file.writing.Lock()
	defer p.file.writing.Unlock()
	f, err := os.OpenFile(p.file.Staged, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for i := 0; i < len(p.places) && err == nil; i++ {
		_, err = f.WriteAt(p.within(data, p.places[i].Run), p.places[i].Offset)
	}
	return cmp.Or(err, f.Close())
}

// examine reports whether the staged file holds the part, and if so records that.
func (p *part) examine() (bool, error) {
	data, done := p.buffer()
	defer done()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.load(data) != nil {
		return false, nil
	}
	sizes, local := p.sizes, p.local
	if sizes == nil {
		sizes, local = p.chunkSizes(data), p.fileBytes()
	}
	if p.check(data, sizes) != nil {
		return false, nil
	}
	if p.fileBytes() > len(data) { // of bytes that the file repeats, only one copy has been checked
		if err := p.write(data); err != nil {
			return false, err
		}
	}
	p.arrive(sizes, local)
	return true, nil
}

// decode reads frames into the given runs of data, and returns their sizes. The frames must fill
// the runs exactly.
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
			sizes, room = append(sizes, int32(h.Size)), room[h.Size:]
		}
	}
	if _, err := src.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, parts.ErrWrong)
	}
	return sizes, nil
}

var frameBuffers pool.Of[[xet.MaxFrameLen]byte]

// fromHub fetches what local files do not offer of the part. If their bytes turn out to be wrong,
// it fetches all of it.
func (p *part) fromHub(ctx context.Context, hub Hub) (received int64, err error) {
	data, done := p.buffer()
	defer done()
	p.mu.Lock()
	copies, some := p.copies, p.span
	some.Runs = p.lacks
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
	if len(copies) > 0 && len(some.Runs) > 0 && len(some.Runs) <= recipe.MaxRuns {
		if local, err := p.gather(data, copies); err == nil {
			if err := fetch(some, func() error { return nil }); err != nil {
				return received, p.failed(err)
			}
			if sizes = p.chunkSizes(data); p.check(data, sizes) == nil {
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
