package xetupload

// This file reads one file, once, in blocks.
//
// Each block has a goroutine that cuts it, hashes its chunks, finds them places once the block before has, and encodes them.
// SHA-256 follows on another core. One large file therefore goes about as fast as SHA-256 alone.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"

	"granary/internal/filemap"
	"granary/internal/format/xet"
	"granary/internal/sha256lanes"
)

const (
	// blocksAtOnce bounds the blocks of one file that are being worked on, and those that have a buffer.
	blocksAtOnce = 11
	// mostUnhashed bounds those that wait for SHA-256 in place. With so many, it never waits for the other work, which in turn
	// gives way whenever SHA-256 falls behind.
	mostUnhashed = filemap.Kept / blockLen * 3 / 4
)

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
	sum := sha256lanes.New()
	work := func(b, before *block, load func() error) {
		if err := cutInTurn(ctx, b, before, load, sum); err != nil {
			u.fail(err)
		}
		close(b.cut)
		if !filemap.Touch(b.hashChunks) {
			u.fail(filemap.ErrUnreadable)
		}
		<-before.placed
		var runs []*run
		if ctx.Err() == nil {
			f.waypoints = b.waypoints
			runs = u.place(ctx, f, b)
		}
		if f.offset >= slotLen {
			gotGoing()
		}
		close(b.placed)
		encodeAll(runs)
	}
	var err error
	if base == nil || base.InPlace == nil {
		err = eachBlock(ctx, &copying{data: content.Data}, blocksAtOnce, work)
	} else {
		err = eachBlock(ctx, &viewing{file: base.InPlace, size: content.Size}, mostUnhashed, work)
		err = cmp.Or(err, base.InPlace.Close())
	}
	if err != nil {
		u.fail(err)
	}
	if ctx.Err() != nil {
		return nil
	}
	f.Hash, f.SHA256 = f.tree.FileHash(), sum.Sum()
	return f
}

// eachBlock starts work for each block, and keeps so many until they are hashed too. It returns once nothing needs their bytes.
func eachBlock(ctx context.Context, from source, kept int, work func(b, before *block, load func() error)) error {
	ready := make(chan struct{})
	close(ready)
	blocks := []*block{{cut: ready, placed: ready}}
	keepLast := func(n int) {
		for ; len(blocks) > n; blocks = blocks[1:] {
			blocks[0].retire()
			if len(blocks) > 1 {
				<-blocks[1].cut // It has taken what this one has left.
			}
			if blocks[0].buffer != nil {
				blockBuffers.Put(blocks[0].buffer)
			}
		}
	}
	defer keepLast(0)
	for before := blocks[0]; !before.isLast && ctx.Err() == nil; before = blocks[len(blocks)-1] {
		keepLast(kept - 1)
		if len(blocks) >= blocksAtOnce {
			blocks[len(blocks)-blocksAtOnce].working.Wait()
		}
		b, load, err := from.next()
		if err != nil {
			return err
		}
		b.cut, b.placed, blocks = make(chan struct{}), make(chan struct{}), append(blocks, b)
		b.working.Go(func() { work(b, before, load) })
	}
	return nil
}

// cutInTurn cuts a block once the one before has been cut, and adds it to the sum.
func cutInTurn(ctx context.Context, b, before *block, load func() error, sum *sha256lanes.Hash) error {
	var marks []int
	err := load()
	if err == nil {
		marks, err = b.findMarks()
	}
	<-before.cut
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	b.cutAt(marks, before.left)
	b.waypoints = sum.AddWithWaypoints(b.data)
	return nil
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
