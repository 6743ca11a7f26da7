package xetupload

// This file reads one file, once, in blocks.
//
// One goroutine reads it, and has it cut by others: see cutter.go. SHA-256 follows on another core.
// Each block then has a goroutine that hashes its chunks, finds them places once the block before has, and encodes them.
// One large file therefore goes about as fast as SHA-256 alone.

import (
	"context"
	"math/rand/v2"
	"sync"

	"granary/internal/format/xet"
	"granary/internal/pool"
	"granary/internal/sha256lanes"
)

const (
	// blockLen leaves room for the frames' headers, so that an encoded block fits in a buffer of 1 MiB.
	blockLen = 1<<20 - 4<<10
	// blocksAtOnce bounds the blocks of one file that have been cut and are in memory.
	blocksAtOnce = 8
)

var blockBuffers pool.Of[[blockLen]byte]

// block is some whole chunks of a file.
type block struct {
	buffer  *[blockLen]byte
	data    []byte
	chunks  []xet.Chunk
	placed  chan struct{} // is closed once its chunks are in the file
	working sync.WaitGroup
}

func (b *block) hashChunks() {
	rest := b.data
	for i, c := range b.chunks {
		b.chunks[i].Hash, rest = xet.ChunkHash(rest[:c.Size]), rest[c.Size:]
	}
}

// file is a file that is being uploaded.
type file struct {
	*draft
	origin          // of its next chunk
	first  xet.Hash // its first chunk
	// asking says that the hub is asked about its chunks. A file with a base starts to ask only once it has met a stretch
	// that has not changed. After a step of training there is none, and each question would be a wait for nothing.
	asking   bool
	tree     xet.Tree
	open     builder          // takes its new chunks
	underWay sync.WaitGroup   // its bundles that are being sent
	starts   chan storedTerms // nil unless the hub is told how it starts
	noted    int              // how many of its terms have gone there

	size      int64
	newInSlot int // how many bytes of the present slot have gone into bundles
}

// read cuts one file into chunks, and sends the bundles that its new chunks fill. It returns nil if the upload has failed.
func (u *upload) read(ctx context.Context, content Content, base *Base, gotGoing func()) *file {
	defer gotGoing()
	f := &file{draft: &draft{}, origin: origin{fileID: rand.Uint64(), base: base}, size: content.Size}
	f.planes = u.own != nil && u.own.TakesPlanes()
	if bundles := content.Size / slotLen; bundles > 0 && u.own != nil {
		f.starts = make(chan storedTerms, bundles)
		defer close(f.starts)
		go u.tellStarts(ctx, f.starts)
	}
	var inMemory []*block
	source, sum := cutter{data: content.Data}, sha256lanes.New()
	defer source.close()
	keepLast := func(n int) {
		for ; len(inMemory) > n; inMemory = inMemory[1:] {
			sum.Wait(len(inMemory) - 1)
			inMemory[0].working.Wait()
			blockBuffers.Put(inMemory[0].buffer)
		}
	}
	for !source.isEmpty() && ctx.Err() == nil {
		keepLast(blocksAtOnce - 1)
		b, err := source.next()
		if err != nil {
			u.fail(err)
			break
		}
		before, waypoints := inMemory, sum.AddWithWaypoints(b.data)
		inMemory = append(inMemory, b)
		b.working.Go(func() {
			b.hashChunks()
			if len(before) > 0 {
				<-before[len(before)-1].placed
			}
			f.waypoints = waypoints
			runs := u.place(ctx, f, b)
			if f.offset >= slotLen {
				gotGoing()
			}
			close(b.placed)
			encodeAll(runs)
		})
	}
	keepLast(0)
	if ctx.Err() != nil {
		return nil
	}
	f.Hash, f.SHA256 = f.tree.FileHash(), sum.Sum()
	return f
}

// place adds a block's chunks to the file, and those that the hub lacks to its bundles. It returns the runs that
// have yet to be encoded, which must be done before the block's buffer is reused.
func (u *upload) place(ctx context.Context, f *file, b *block) (runs []*run) {
	var growing *run // has the previous chunk, and may take the next
	endBundle := func() {
		// Sending may wait for a turn, and the bundles that have one must not be waiting for this block.
		encodeAll(runs)
		runs, growing = nil, nil
		f.noteSent(u.send(ctx, &f.open, &f.underWay))
	}
	offset := 0
	for i := range b.chunks {
		c := &b.chunks[i]
		data := b.data[offset:][:c.Size]
		from := f.origin
		offset, f.offset = offset+len(data), f.offset+int64(len(data))
		if from.offset == 0 {
			f.first = c.Hash
		}
		if i == 0 && !f.asking && (f.base == nil || f.base.endsAsBase(b.data, from.offset)) {
			f.asking = true
			u.locate(ctx, f.first, true)
		}
		f.tree.Add(c.Hash, len(data))
		if at, ok := u.reusable(ctx, f, c.Hash); ok {
			f.add(at, *c)
			growing = nil
		} else {
			if !f.open.fits(1, len(data)) {
				endBundle()
			}
			if growing == nil {
				growing = &run{data: data[:0], chunks: b.chunks[i:i], origin: from}
				growing.encoded.Add(1)
				runs, f.open.runs = append(runs, growing), append(f.open.runs, growing)
			}
			growing.data, growing.chunks = growing.data[:len(growing.data)+len(data)], growing.chunks[:len(growing.chunks)+1]
			f.add(f.open.add(*c), *c)
			f.newInSlot += len(data)
		}
		if u.own != nil && f.endsBundle(from.offset) {
			if growing != nil && f.base != nil {
				f.bare = f.base.overhang(f.offset)
				growing.bare = f.bare
			}
			endBundle()
		}
	}
	return runs
}

func encodeAll(runs []*run) {
	for _, r := range runs {
		r.encode()
	}
}

// reusable finds a place that has the file's next chunk already, if that is worth using.
func (u *upload) reusable(ctx context.Context, f *file, chunk xet.Hash) (place, bool) {
	at, ok := u.locate(ctx, chunk, f.asking && f.chunks > 0 && chunk.Sampled())
	if !ok {
		at, ok = f.open.find(chunk)
	}
	return at, ok && !(u.own != nil && f.wouldFragment(at))
}
