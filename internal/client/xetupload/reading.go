package xetupload

// This file reads one file, once, in blocks that are small enough to stay in the processor's cache.
//
// Three passes must each see the blocks in order: cutting them into chunks, SHA-256, and finding each chunk a place. Each has
// a goroutine, and hands its blocks to the next. Encoding costs more than all three, and needs no order, so it has a goroutine
// for each block. One large file therefore goes as fast as SHA-256 alone.

import (
	"context"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"sync"

	"granary/internal/format/xet"
	"granary/internal/pool"
)

const (
	// blockLen leaves room for the frames' headers, so that an encoded block fits in a buffer of 1 MiB.
	blockLen = 1<<20 - 4<<10
	// blocksAtOnce bounds the blocks of one file that are in memory.
	blocksAtOnce = 12
)

var blockBuffers pool.Of[[blockLen]byte]

// block is some whole chunks of a file.
type block struct {
	buffer *[blockLen]byte
	data   []byte
	chunks []xet.Chunk // cut gives them their sizes, and place their hashes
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
}

// read cuts one file into chunks, and sends the bundles that its new chunks fill. It returns nil if the upload has failed.
func (u *upload) read(ctx context.Context, content Content) *file {
	f := &file{draft: &draft{}, origin: origin{fileID: rand.Uint64()}}
	if content.Base != nil && u.own != nil {
		f.base = content.Base()
	}
	if bundles := content.Size / xet.MaxBundleDecoded; bundles > 0 && u.own != nil {
		f.starts = make(chan storedTerms, bundles)
		defer close(f.starts)
		go u.tellStarts(ctx, f.starts)
	}
	inMemory := make(chan struct{}, blocksAtOnce)
	toSum, toPlace := make(chan block, blocksAtOnce), make(chan block, blocksAtOnce)
	go func() {
		defer close(toSum)
		err := cut(ctx, content.Data, func(b block) {
			inMemory <- struct{}{}
			toSum <- b
		})
		if err != nil {
			u.fail(err)
		}
	}()
	go func() {
		defer close(toPlace)
		sum := sha256.New()
		for b := range toSum {
			sum.Write(b.data)
			toPlace <- b
		}
		sum.Sum(f.SHA256[:0])
	}()
	var encoding sync.WaitGroup
	for b := range toPlace {
		runs := u.place(ctx, f, b)
		encoding.Go(func() {
			encodeAll(runs)
			blockBuffers.Put(b.buffer)
			<-inMemory
		})
	}
	encoding.Wait()
	if ctx.Err() != nil {
		return nil
	}
	f.Hash = f.tree.FileHash()
	return f
}

// cut reads data to its end, and emits it in blocks.
func cut(ctx context.Context, data io.Reader, emit func(block)) error {
	buffer, filled := blockBuffers.Get(), 0
	defer func() { blockBuffers.Put(buffer) }()
	for ended := false; !ended && ctx.Err() == nil; {
		// io.ReadFull would hide the difference between the end, and a source that fails with io.ErrUnexpectedEOF.
		for filled < blockLen && !ended {
			n, err := data.Read(buffer[filled:])
			filled, ended = filled+n, err == io.EOF
			if err != nil && !ended {
				return err
			}
		}
		b, rest := block{buffer: buffer}, buffer[:filled]
		for len(rest) >= xet.MaxChunkLen || ended && len(rest) > 0 {
			n := xet.Cut(rest)
			b.chunks, rest = append(b.chunks, xet.Chunk{Size: uint32(n)}), rest[n:]
		}
		b.data, buffer = buffer[:filled-len(rest)], blockBuffers.Get()
		filled = copy(buffer[:], rest)
		emit(b)
	}
	return nil
}

// place adds a block's chunks to the file, and those that the hub lacks to its bundles. It returns the runs that
// have yet to be encoded, which must be done before the block's buffer is reused.
func (u *upload) place(ctx context.Context, f *file, b block) (runs []*run) {
	var growing *run // has the previous chunk, and may take the next
	offset := 0
	for i := range b.chunks {
		c := &b.chunks[i]
		data := b.data[offset:][:c.Size]
		from := f.origin
		offset, f.offset = offset+len(data), f.offset+int64(len(data))
		c.Hash = xet.ChunkHash(data)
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
			continue
		}
		if !f.open.fits(1, len(data)) {
			// Sending may wait for a turn, and the bundles that have one must not be waiting for this block.
			encodeAll(runs)
			runs, growing = nil, nil
			f.noteSent(u.send(ctx, &f.open, &f.underWay))
		}
		if growing == nil {
			growing = &run{data: data[:0], chunks: b.chunks[i:i], origin: from}
			growing.encoded.Add(1)
			runs, f.open.runs = append(runs, growing), append(f.open.runs, growing)
		}
		growing.data, growing.chunks = growing.data[:len(growing.data)+len(data)], growing.chunks[:len(growing.chunks)+1]
		f.add(f.open.add(*c), *c)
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
