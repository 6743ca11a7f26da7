// Package pushed is the form in which `granary push` sends a bundle as patches against files that the hub has.
//
// A body is the length of its head in four bytes, the head in CBOR, and then the coded blocks end to end. The head names each
// base by a file's SHA-256 and an offset, and never by a bundle, so that the hub can check that the sender may read it. It
// also says where each block lies in its new file, so the same blocks can serve whoever has the bases and wants that file.
package pushed

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/sha256lanes"
)

// The limits of one body. With those of a bundle, they bound the work that a small body can ask for.
const (
	MaxLen      = xet.MaxBundleLen + maxHead
	MaxBases    = 1024
	maxSegments = 2 * xet.MaxBundleChunks
	maxHead     = 512 << 10
)

const version = 1

// Block is the patch for some chunks that follow each other both in a new file and in the bundle.
type Block struct {
	// File is the same in all the blocks of one new file, whose hashes are not known until its end. The sender chooses it.
	File uint64
	// Request has the offsets in that file, and what they are compared with. Each base is a SHA-256 in hexadecimal.
	Request patch.Request
	Chunks  []xet.Chunk
	Coded   []byte // from patch.Encode
	// Waypoints are those of the file's SHA-256 that lie in the block, or none. They only save the hub time.
	Waypoints []sha256lanes.Waypoint
}

// Bundle is the blocks that make up a bundle, in order.
type Bundle []Block

type head struct {
	_       struct{} `cbor:",toarray"`
	Version int
	Bases   []string
	Blocks  []blockHead
}

type blockHead struct {
	_         struct{} `cbor:",toarray"`
	File      uint64
	Offset    int64
	Segments  []segment
	Chunks    []chunk
	CodedLen  uint32
	Waypoints []byte // end to end
}

type segment struct {
	_          struct{} `cbor:",toarray"`
	Len        uint32
	Kind       patch.Kind
	Lead       uint8
	Base       uint16 // counted from 1, or 0 for none
	BaseOffset int64
}

type chunk struct {
	_    struct{} `cbor:",toarray"`
	Hash xet.Hash
	Size uint32
}

// Plan says what the bundle's decoded bytes are compared with.
func (b Bundle) Plan() (plan patch.Plan) {
	var at int64
	for _, block := range b {
		for _, s := range block.Request {
			s.Offset = at
			plan, at = plan.Append(s), s.End()
		}
	}
	return plan
}

// Sections says which bytes of which files the bundle's decoded bytes are.
func (b Bundle) Sections() (sections []sha256lanes.Section) {
	for _, block := range b {
		sections = append(sections, sha256lanes.Section{Stream: block.File, Offset: block.Request[0].Offset, Len: block.Request.Len(), Waypoints: block.Waypoints})
	}
	return sections
}

// Bases lists the files that the bundle is compared with, each once.
func (b Bundle) Bases() []string { return patch.Request(b.Plan()).Bases() }

// Pieces returns the body, in pieces that are to be sent as one.
func (b Bundle) Pieces() [][]byte {
	h, numbers, pieces := head{Version: version, Bases: b.Bases()}, map[string]uint16{}, [][]byte{nil}
	for i, base := range h.Bases {
		numbers[base] = uint16(i + 1)
	}
	for _, block := range b {
		out := blockHead{File: block.File, Offset: block.Request[0].Offset, CodedLen: uint32(len(block.Coded))}
		for _, s := range block.Request {
			out.Segments = append(out.Segments, segment{Len: uint32(s.Len), Kind: s.Kind, Lead: uint8(s.Lead), Base: numbers[s.Base], BaseOffset: s.BaseOffset})
		}
		for _, c := range block.Chunks {
			out.Chunks = append(out.Chunks, chunk{Hash: c.Hash, Size: c.Size})
		}
		for _, w := range block.Waypoints {
			out.Waypoints = append(out.Waypoints, w[:]...)
		}
		h.Blocks, pieces = append(h.Blocks, out), append(pieces, block.Coded)
	}
	encoded := must.Get(cbor.Marshal(h))
	pieces[0] = append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
	return pieces
}

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", patch.ErrMalformed, fmt.Sprintf(format, args...))
}

// headMode bounds the lists of a head. A list of nulls can still take 40 times its length in memory.
var headMode = must.Get(cbor.DecOptions{MaxArrayElements: xet.MaxBundleChunks}.DecMode())

// ParseMemory is the most that Parse takes for a body.
func ParseMemory(body []byte) int64 {
	if len(body) < 4 {
		return 0
	}
	return 40 * int64(min(binary.LittleEndian.Uint32(body), maxHead))
}

// Parse reads a body, which need not be trusted, and checks that its chunks are those of the bundle with this hash.
// The blocks point into body.
func Parse(body []byte, hash xet.Hash) (Bundle, error) {
	b, codedLens, err := ParseHead(body, hash)
	if err != nil {
		return nil, err
	}
	coded := body[len(Head(body)):]
	for i, n := range codedLens {
		if n > int64(len(coded)) {
			return nil, malformed("block %d is not what its head says", i)
		}
		b[i].Coded, coded = coded[:n], coded[n:]
	}
	if len(coded) > 0 {
		return nil, malformed("the blocks are not those of bundle %s", hash)
	}
	return b, nil
}

// Head returns a body that can be parsed, without its coded blocks.
func Head(body []byte) []byte { return body[:4+binary.LittleEndian.Uint32(body)] }

// ParseHead is like Parse, but needs only the head. In place of each block's Coded, it gives the length of that.
func ParseHead(body []byte, hash xet.Hash) (b Bundle, codedLens []int64, _ error) {
	if len(body) < 4 || int64(binary.LittleEndian.Uint32(body)) > int64(min(len(body)-4, maxHead)) {
		return nil, nil, malformed("the head is cut short or too long")
	}
	var h head
	if headMode.Unmarshal(Head(body)[4:], &h) != nil || h.Version != version || len(h.Bases) > MaxBases {
		return nil, nil, malformed("the head must be of version %d, with at most %d bases", version, MaxBases)
	}
	var tree xet.Tree
	var chunks, segments, decoded int
	bases := slices.Insert(h.Bases, 0, "")
	for _, in := range h.Blocks {
		block, ok := in.parse(bases)
		if !ok {
			return nil, nil, malformed("block %d is not what its head says", len(b))
		}
		for _, c := range block.Chunks {
			tree.Add(c.Hash, int(c.Size))
		}
		b, codedLens = append(b, block), append(codedLens, int64(in.CodedLen))
		chunks, segments, decoded = chunks+len(block.Chunks), segments+len(block.Request), decoded+block.Request.Len()
		if chunks > xet.MaxBundleChunks || segments > maxSegments || decoded > xet.MaxBundleDecoded {
			return nil, nil, malformed("a bundle may have %d chunks, %d segments and %d bytes", xet.MaxBundleChunks, maxSegments, xet.MaxBundleDecoded)
		}
	}
	if len(b) == 0 || tree.BundleHash() != hash {
		return nil, nil, malformed("the blocks are not those of bundle %s", hash)
	}
	return b, codedLens, nil
}

func (h blockHead) parse(bases []string) (b Block, ok bool) {
	b = Block{File: h.File}
	size, at := 0, h.Offset
	for _, c := range h.Chunks {
		if c.Size == 0 || c.Size > xet.MaxChunkLen {
			return b, false
		}
		b.Chunks, size = append(b.Chunks, xet.Chunk{Hash: c.Hash, Size: c.Size}), size+int(c.Size)
	}
	for _, s := range h.Segments {
		if int(s.Base) >= len(bases) {
			return b, false
		}
		b.Request = append(b.Request, patch.Segment{Offset: at, Len: int(s.Len), Kind: s.Kind, Lead: int(s.Lead), Base: bases[s.Base], BaseOffset: s.BaseOffset})
		at += int64(s.Len)
	}
	const waypointLen = len(sha256lanes.Waypoint{})
	if len(h.Waypoints) > 0 && len(h.Waypoints) != waypointLen*sha256lanes.CountWaypoints(h.Offset, at) {
		return b, false
	}
	for w := range slices.Chunk(h.Waypoints, waypointLen) {
		b.Waypoints = append(b.Waypoints, sha256lanes.Waypoint(w))
	}
	return b, size > 0 && size == b.Request.Len() && b.Request.Fits() && patch.Plan(b.Request).Valid()
}
