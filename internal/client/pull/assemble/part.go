package assemble

import (
	"cmp"
	"context"
	"errors"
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

// part is one part of a file. Its data is the runs of a bundle that span lists, joined in order. The file may use a run
// at more than one place.
type part struct {
	recipe.Part
	file   *file
	span   hubcall.Span
	places []recipe.Place // in the file's order

	present atomic.Bool          // the part has been written to the file, though perhaps not checked
	slot    atomic.Pointer[slot] // where recent last saved its wire form

	mu      sync.Mutex    // locked while the part is written
	arrived chan struct{} // closed when present is set
	copies  []localCopy   // what can be copied from local files
	lacks   recipe.Runs   // what must be fetched
	sizes   []int32       // of its chunks, once it has been checked
	local   int           // how many of its bytes came from local files
	patched int64         // how many of its bytes in the file patches have given
}

// buffer returns memory for the part's data, and a function that releases it.
func (p *part) buffer() (data []byte, done func()) {
	b, done := pool.Bytes(recipe.MaxPartLen)
	return b[:p.span.Runs.Len()], done
}

// within returns the bytes of data that hold a run of the bundle.
func (p *part) within(data []byte, r recipe.Run) []byte {
	return data[p.span.Runs.Index(r.From):][:r.Len()]
}

// fileBytes returns how many bytes of the file come from the part. That is more than its data if the file repeats some
// of it.
func (p *part) fileBytes() (n int) {
	for _, place := range p.places {
		n += place.Len()
	}
	return n
}

// setPresent records that the part has been written to the file. The caller has locked mu.
func (p *part) setPresent(sizes []int32, local int) {
	p.sizes, p.local = sizes, local
	if !p.present.Swap(true) {
		p.file.set.done.Add(int64(p.fileBytes()))
		close(p.arrived)
	}
}

// setMissing undoes setPresent. All of the part will then be fetched, since its local sources may be what was wrong.
func (p *part) setMissing() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.copies, p.lacks, p.sizes, p.local = nil, p.span.Runs, nil, 0
	if p.present.Swap(false) {
		p.file.set.done.Add(-int64(p.fileBytes()))
		p.arrived = make(chan struct{})
	}
}

// lacking returns how many of the part's bytes are neither present nor in local files.
func (p *part) lacking() int {
	if p.present.Load() {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.present.Load() {
		return 0
	}
	return p.lacks.Len()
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

// chunkSizes cuts data into chunks as the uploader did, and returns their sizes. Places consist of whole chunks, so it
// also cuts at the ends of each place.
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
			sizes = append(sizes, int32(n))
			at += n
		}
	}
	return sizes
}

// load reads the part from its file.
func (p *part) load(data []byte) error {
	f, done, err := p.file.source()
	if err != nil {
		return err
	}
	defer done()
	for _, place := range p.places {
		if _, err := f.ReadAt(p.within(data, place.Run), place.Offset); err != nil {
			return err
		}
	}
	return nil
}

// pack reads the part from its file, and appends its wire form to wire.
func (p *part) pack(wire []byte) ([]byte, error) {
	data, done := p.buffer()
	defer done()
	p.mu.Lock()
	present, sizes := p.present.Load(), p.sizes
	p.mu.Unlock()
	if !present {
		return nil, errors.New("this server does not have the part")
	}
	if err := p.load(data); err != nil {
		return nil, err
	}
	// A part that was checked earlier is trusted only while it is in a draft that is still being filled. Other
	// programs can write to a file that is in place, or is about to be published.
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
	if p.present.Load() {
		return nil
	}
	err := p.write(data)
	if err == nil {
		p.setPresent(sizes, local)
	}
	return err
}

func (p *part) write(data []byte) error {
	if p.file.Reused != nil {
		p.writeToReused(data)
		return nil
	}
	p.file.writing.Lock()
	defer p.file.writing.Unlock()
	f, err := p.file.Root.OpenFile(p.file.Draft, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for i := 0; i < len(p.places) && err == nil; i++ {
		_, err = f.WriteAt(p.within(data, p.places[i].Run), p.places[i].Offset)
	}
	return cmp.Or(err, f.Close())
}

// checkDraft reports whether the draft has the right bytes for the part, and if so records it as present.
func (p *part) checkDraft() (bool, error) {
	data, done := p.buffer()
	defer done()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.load(data) != nil {
		return false, nil
	}
	sizes, local := p.sizes, p.local
	if sizes == nil {
		sizes = p.chunkSizes(data)
	}
	if !p.present.Load() {
		local = p.fileBytes()
	}
	if p.check(data, sizes) != nil {
		return false, nil
	}
	// If the file has some of the data at several places, only the place that was read last has been checked. So the
	// checked bytes are written to all of them.
	if p.fileBytes() > len(data) {
		if err := p.write(data); err != nil {
			return false, err
		}
	}
	p.setPresent(sizes, local)
	return true, nil
}
