package roofline

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
	"golang.org/x/sync/errgroup"

	"granary/internal/aesgcm"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/sha256lanes"
)

// Pass is one kind of work on bytes.
type Pass string

// The passes. A cost is for a gigabyte of stored, which means compressed, bytes if the comment says so, and otherwise
// for a gigabyte of the file.
const (
	Copy        Pass = "copy"
	Read        Pass = "read from the page cache" // stored
	CRC         Pass = "CRC-32C"                  // stored
	ChunkHashes Pass = "BLAKE3 of chunks"
	Boundaries  Pass = "finding boundaries"
	SHA256      Pass = "SHA-256"
	SHA256Many  Pass = "SHA-256 of 16 files at once"
	Decode      Pass = "LZ4 with grouping, decode"
	Encode      Pass = "LZ4 with grouping, encode"
	Check       Pass = "read, CRC, decode and SHA-256"
	Code        Pass = "Reed-Solomon 10+20"             // stored
	Seal        Pass = "AES-256-GCM"                    // stored
	Shards      Pass = "coding, checking and sealing"   // stored; all that a stager computes to place a bundle
	Hop         Pass = "one hop, both ends"             // stored
	TLSHop      Pass = "one hop with TLS, both ends"    // stored
	NewFile     Pass = "a new file, synced and deleted" // stored
	Overwrite   Pass = "overwriting a file, synced"     // stored
	DirectWrite Pass = "overwriting by direct I/O"      // stored
	DirectRead  Pass = "read by direct I/O"             // stored
	PatchEncode Pass = "a patch, encode"
	PatchDecode Pass = "a patch, decode"
)

// timedPass is a pass that is ready to run over a sample, again and again.
type timedPass struct {
	Pass
	bytes int
	run   func() error
}

// sample is one full bundle of weights, in each of the forms that passes start from.
type sample struct {
	data, trained []byte // trained is the next version of data
	chunks        [][]byte
	frames        [][]byte
	body          []byte
	table         bundle.Table
}

func newSample(data, trained []byte) *sample {
	s, encoder := &sample{data: data, trained: trained}, new(xet.Encoder)
	for rest := data; len(rest) > 0; {
		chunk := rest[:xet.Cut(rest)]
		frame := encoder.Append(nil, chunk, xet.ChooseScheme(chunk))
		s.chunks, s.frames, s.body = append(s.chunks, chunk), append(s.frames, frame), append(s.body, frame...)
		s.table, rest = s.table.Append(xet.ChunkHash(chunk), frame, chunk), rest[len(chunk):]
	}
	return s
}

// inCache returns a pass over the first few parts, again and again. Passes can follow each other while bytes are in the
// processor's cache, so only the one that reads them need wait for memory. sized has the same parts, as the cost counts them.
func inCache(pass Pass, parts, sized [][]byte, do func(part []byte)) timedPass {
	const few, times = 8, 32
	return timedPass{pass, times * len(slices.Concat(sized[:few]...)), each(slices.Repeat(parts[:few], times), do)}
}

// hashTogether gives each of so many streams the block a few times.
func hashTogether(streams int, block []byte) timedPass {
	const times = 8
	return timedPass{SHA256Many, streams * times * len(block), func() error {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // Waking other cores is no part of a floor.
		var all sync.WaitGroup
		for range streams {
			sum := sha256lanes.New()
			all.Go(func() {
				for range times {
					sum.Add(block)
				}
				sum.Sum()
			})
		}
		all.Wait()
		return nil
	}}
}

// each returns a pass's run, which gives every part to do.
func each(parts [][]byte, do func(part []byte)) func() error {
	return func() error {
		for _, part := range parts {
			do(part)
		}
		return nil
	}
}

// block is the length of the pieces in which bytes are sealed and coded, as in a shard.
const block = erasure.StripeLen / erasure.Data

func (s *sample) blocks() [][]byte { return slices.Collect(slices.Chunk(s.body, block)) }

func (s *sample) computingPasses() []timedPass {
	var (
		room    = make([]byte, max(len(s.data), xet.MaxFrameLen))
		sum     = sha256.New()
		decoder = new(xet.Decoder)
		encoder = new(xet.Encoder)
		sealer  = aesgcm.New([32]byte{}) // What is sealed here is thrown away, so one nonce will do.
	)
	return []timedPass{
		{Copy, len(s.data), func() error { copy(room, s.data); return nil }},
		inCache(CRC, s.frames, s.frames, func(frame []byte) { bundle.Checksum(frame) }),
		inCache(ChunkHashes, s.chunks, s.chunks, func(chunk []byte) { xet.ChunkHash(chunk) }),
		inCache(Boundaries, s.chunks, s.chunks, func(chunk []byte) { xet.Cut(chunk[:xet.MaxChunkLen]) }),
		inCache(SHA256, s.chunks, s.chunks, func(chunk []byte) { sum.Write(chunk) }),
		hashTogether(16, s.data[:512<<10]),
		inCache(Decode, s.frames, s.chunks, func(frame []byte) { must.Get(decoder.Decode(frame)) }),
		{Encode, len(s.data), each(s.chunks, func(chunk []byte) { encoder.Append(room[:0], chunk, xet.GroupedLZ4) })},
		{Code, len(s.body) / erasure.StripeLen * erasure.StripeLen, s.code()},
		{Seal, len(s.body), each(s.blocks(), func(b []byte) { sealer.Seal(room[:0], aesgcm.Nonce{}, nil, b) })},
		{Shards, len(s.body), s.writeShards()},
	}
}

// code computes the parity of every full stripe.
func (s *sample) code() func() error {
	code := must.Get(reedsolomon.New(erasure.Data, erasure.Shards-erasure.Data, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1)))
	stripe, blocks := reedsolomon.AllocAligned(erasure.Shards, block), s.blocks()
	return func() (err error) {
		for i := range len(s.body) / erasure.StripeLen {
			copy(stripe[:erasure.Data], blocks[i*erasure.Data:])
			err = errors.Join(err, code.Encode(stripe))
		}
		return err
	}
}

// writeShards writes all the shards of the bundle side by side, to nowhere.
func (s *sample) writeShards() func() error {
	stored, coder := slices.Concat(s.body, s.table), erasure.NewCoder(s.table.Ref(1, xet.Hash{}), [32]byte{})
	indexes := make([]int, erasure.Shards)
	for i := range indexes {
		indexes[i] = i
	}
	return func() error {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // Waking other cores is no part of a floor.
		encoder, err := coder.NewEncoder(bytes.NewReader(stored), indexes, 1)
		if err != nil {
			return err
		}
		var writers errgroup.Group
		for _, i := range indexes {
			writers.Go(func() error { return encoder.WriteShard(takingTurns{}, i) })
		}
		return writers.Wait()
	}
}

// takingTurns discards what is written, and lets the other writers run, as a socket would.
type takingTurns struct{}

func (takingTurns) Write(b []byte) (int, error) {
	runtime.Gosched()
	return io.Discard.Write(b)
}

func (s *sample) patchPasses() []timedPass {
	n := min(len(s.data), patch.BlockLen/4) &^ 1 // both versions fit in the processor's cache
	request := patch.Request{{Len: n, Kind: patch.BFloat16, Base: "the version before"}}
	wire, decoded := patch.Encode(nil, request, s.data[:n], s.trained[:n]), make([]byte, n)
	room := make([]byte, 0, patch.MaxWireLen(n))
	return []timedPass{
		{PatchEncode, n, func() error { patch.Encode(room, request, s.data[:n], s.trained[:n]); return nil }},
		{PatchDecode, n, func() error { return patch.Decode(decoded, s.data[:n], wire) }},
	}
}
