package ingest

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/xet"
	"granary/internal/gateway/memory"
	"granary/internal/pool"
)

// windowLen is how much is read, cut, hashed and compressed at a time.
const (
	windowLen    = 4 << 20
	frameRoomLen = windowLen + (windowLen/xet.MinChunkLen+1)*xet.FrameHeaderLen
)

var (
	windows    pool.Of[[windowLen]byte]
	frameRooms pool.Of[[frameRoomLen]byte]
	encoders   pool.Of[xet.Encoder]
)

// writer chunks the files of one Put.
type writer struct {
	index   *index
	packer  *packer
	guessed int64 // the offset at which index.guess was last called, divided by guessReach; -1 at first
}

type chunk struct {
	data  []byte
	hash  xet.Hash
	frame []byte // empty if the chunk is stored already
}

// A filler adds all of a file's chunks to its writer, and returns the file's SHA-256.
type filler func(*fileWriter, context.Context) (catalog.SHA256, error)

// write stores one file's chunks.
func (w *writer) write(ctx context.Context, in Input, fill filler) (_ *files.Located, _ pendingTerms, err error) {
	d, f := &files.Located{}, &fileWriter{writer: w, in: in}
	if d.SHA256, err = fill(f, ctx); err != nil {
		return nil, nil, err
	}
	if in.SHA256 != (catalog.SHA256{}) && in.SHA256 != d.SHA256 {
		return nil, nil, changed(in.SHA256, d.SHA256)
	}
	d.Size, d.NewBytes = in.Size, min(f.newBytes, in.Size)
	d.Hash, d.Samples = f.id.finish()
	return d, f.pendingTerms, nil
}

// readBody is the filler that reads an input's Body. One goroutine reads and cuts, a window ahead of the other steps.
// The SHA-256 is the slowest of the steps that cannot be split between cores, so it has a goroutine to itself. For a
// part of a larger file, that file's SHA-256 has another.
func (f *fileWriter) readBody(ctx context.Context) (catalog.SHA256, error) {
	queue, sums := make(chan []chunk, 1), []hash.Hash{sha256.New()}
	if f.in.whole != nil {
		sums = append(sums, f.in.whole)
	}
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error {
		for chunks := range queue {
			var hashing sync.WaitGroup
			for _, sha := range sums {
				hashing.Go(func() {
					for i := range chunks {
						sha.Write(chunks[i].data)
					}
				})
			}
			err := f.store(ctx, chunks)
			hashing.Wait()
			if err != nil {
				return err
			}
			if window := chunks[0].data; cap(window) == windowLen {
				windows.Put((*[windowLen]byte)(window[:windowLen]))
			}
		}
		return nil
	})
	g.Go(func() error {
		defer close(queue)
		return cutAll(ctx, f.in, queue)
	})
	err := g.Wait()
	return catalog.SHA256(sums[0].Sum(nil)), err
}

// cutAll reads the input, cuts it into chunks, and sends them to queue a window at a time.
func cutAll(ctx context.Context, in Input, queue chan<- []chunk) error {
	carry := make([]byte, 0, min(in.Size, xet.MaxChunkLen))
	for left := in.Size; left > 0; {
		window := newWindow(in.Size)
		fresh := window[copy(window, carry):]
		fresh = fresh[:min(int64(len(fresh)), left)]
		if _, err := io.ReadFull(in.Body, fresh); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return wrongSize(in.Size)
		} else if err != nil {
			return err
		}
		left -= int64(len(fresh))

		var chunks []chunk
		rest := window[:len(carry)+len(fresh)]
		for len(rest) >= xet.MaxChunkLen || left == 0 && len(rest) > 0 {
			n := xet.Cut(rest)
			chunks, rest = append(chunks, chunk{data: rest[:n]}), rest[n:]
		}
		carry = append(carry[:0], rest...)
		select {
		case queue <- chunks:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if n, _ := io.ReadFull(in.Body, make([]byte, 1)); n > 0 {
		return wrongSize(in.Size)
	}
	return nil
}

// newWindow returns a window for an input of this size. A small input gets only what it fills.
func newWindow(size int64) []byte {
	if size <= smallBody {
		return make([]byte, size)
	}
	return windows.Get()[:]
}

// fileWriter is the state of a writer while it writes one file.
type fileWriter struct {
	*writer
	in           Input
	done         int64
	newBytes     int64
	id           identifier
	pendingTerms pendingTerms
	termBatches  int // how many batches of terms have memory reserved
}

// store appends chunks to the file. Those that the index does not know are compressed and given to the packer.
func (f *fileWriter) store(ctx context.Context, chunks []chunk) error {
	eachChunk(chunks, func(c *chunk) { c.hash = xet.ChunkHash(c.data) })
	f.prepareIndex(ctx, chunks)
	var room []byte
	if f.in.Size <= smallBody {
		room = make([]byte, int(f.in.Size)+len(chunks)*xet.FrameHeaderLen)
	} else {
		pooled := frameRooms.Get()
		defer frameRooms.Put(pooled)
		room = pooled[:]
	}
	for i, rest := 0, room; i < len(chunks); i++ {
		n := xet.FrameHeaderLen + len(chunks[i].data)
		chunks[i].frame, rest = rest[:0:n], rest[n:]
	}
	eachChunk(chunks, func(c *chunk) {
		if _, ok := f.index.chunks[c.hash]; !ok {
			e := encoders.Get()
			c.frame = e.Append(c.frame, c.data, xet.ChooseScheme(c.data))
			encoders.Put(e)
		}
	})
	for _, c := range chunks {
		at, ok := f.index.chunks[c.hash]
		if !ok {
			var err error
			if at, err = f.packer.add(ctx, c.hash, c.frame, len(c.data)); err != nil {
				return err
			}
			f.index.chunks[c.hash] = at
			f.newBytes += int64(len(c.data))
		}
		if err := f.add(ctx, at, c.hash, len(c.data)); err != nil {
			return err
		}
	}
	return nil
}

// A file that repeats itself, such as a sparse one, gets a term for nearly every chunk. So the request reserves
// batchMemory for each termBatch of them.
const termBatch, batchMemory = 1 << 15, 1 << 20

// add appends a stored chunk to the file.
func (f *fileWriter) add(ctx context.Context, at position, hash xet.Hash, size int) error {
	f.pendingTerms.add(at, size)
	f.id.add(hash, size)
	f.done += int64(size)
	if len(f.pendingTerms)/termBatch == f.termBatches {
		return nil
	}
	f.termBatches++
	return memory.Use(ctx, batchMemory)
}

// prepareIndex makes the index learn the files that are likely to contain these chunks.
func (f *fileWriter) prepareIndex(ctx context.Context, chunks []chunk) {
	offset := f.in.Offset + f.done
	if stretch := offset / guessReach; stretch != f.guessed {
		f.guessed = stretch
		f.index.makeRoom()
		f.index.guess(ctx, offset)
	}
	for i, c := range chunks {
		// A file of one chunk saves too little to be worth a query.
		first := i == 0 && offset == 0 && len(chunks) > 1
		if _, ok := f.index.chunks[c.hash]; !ok && (first || c.hash.Sampled()) {
			f.index.ask(ctx, c.hash, offset)
		}
	}
}

// eachChunk calls do for every chunk, on a few cores at once.
func eachChunk(chunks []chunk, do func(*chunk)) {
	workers := min(runtime.GOMAXPROCS(0), 8, len(chunks))
	var wg sync.WaitGroup
	for first := range workers {
		wg.Go(func() {
			for i := first; i < len(chunks); i += workers {
				do(&chunks[i])
			}
		})
	}
	wg.Wait()
}
