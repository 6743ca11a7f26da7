// Package pullpatch defines how `granary pull` gets patches.
//
// A server names the files that it wants and those that it holds (Ask). The hub answers with a Plan for each wanted
// file, which cuts it into pieces. A piece travels as blocks of package patch with the hub's signature, so a server can
// check one from a peer, and pass it on, before it has applied it.
package pullpatch

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"granary/internal/format/fields"
	"granary/internal/format/patch"
	"granary/internal/format/safetensors"
)

// MaxFiles bounds each list of an Ask.
const MaxFiles = 512

// Ask asks for plans. It travels as JSON.
type Ask struct {
	Wanted []File `json:"wanted"`
	Held   []File `json:"held"` // the likeliest bases first
}

// File names a file on the hub.
type File struct {
	SHA256 string `json:"sha256"`
	Path   string `json:"path"` // in its repository
	// Layout is LayoutOf a held safetensors file. It spares the hub reading the headers of old versions.
	Layout string `json:"layout,omitempty"`
}

// LayoutOf returns a name that files share if they have the same tensors at the same offsets. It is empty for no tensors.
func LayoutOf(tensors []safetensors.Tensor) string {
	if len(tensors) == 0 {
		return ""
	}
	sum := sha256.New()
	for _, t := range tensors {
		fmt.Fprintf(sum, "%q %d %d\n", t.Identity, t.From, t.To)
	}
	return fmt.Sprintf("%x", sum.Sum(nil)[:12])
}

// Answer answers an Ask.
type Answer struct {
	Signers []ed25519.PublicKey // any of these may have signed a piece
	Plans   []Plan              // one for each wanted file
}

// Plan says how to patch one file. It is empty if no patch is worth having.
type Plan struct {
	Segments patch.Plan
	Ends     []int64 // the offset at which each piece ends
	// SampleSum is the patch.BaseSum of the base bytes of Sample, if there is one. By it a server can tell at once that
	// its file is not what it took it for.
	Sample    patch.Request
	SampleSum string
}

// Cut returns the ends of pieces of pieceLen bytes, or fewer where a piece would have too many segments or bases. If
// blocks exist already, blockEnds has their ends in order, and pieces end there too where they can.
func Cut(p patch.Plan, size, pieceLen int64, blockEnds ...int64) (ends []int64) {
	for at := int64(0); at < size; {
		n := min(pieceLen, size-at)
		for !p.Within(at, at+n).FitsPiece() {
			n /= 2
		}
		if i, _ := slices.BinarySearch(blockEnds, at+n+1); at+n < size && i > 0 && blockEnds[i-1] > at {
			n = blockEnds[i-1] - at
		}
		at += n
		ends = append(ends, at)
	}
	return ends
}

// Pieces returns the request for each piece.
func (p Plan) Pieces() (pieces []patch.Request) {
	var at int64
	for _, end := range p.Ends {
		pieces, at = append(pieces, p.Segments.Within(at, end)), end
	}
	return pieces
}

// AppendSigners appends the start of an answer's wire form. Each plan's follows.
func AppendSigners(wire []byte, signers []ed25519.PublicKey) []byte {
	return append(fields.Append(wire, len(signers)), slices.Concat(signers...)...)
}

// Marshal returns the plan's wire form.
func (p Plan) Marshal() []byte {
	bases := slices.Concat(patch.Request(p.Segments), p.Sample).Bases()
	wire := fields.Append(nil, len(bases))
	for _, text := range append(bases, p.SampleSum) {
		wire = append(fields.Append(wire, len(text)), text...)
	}
	for _, segments := range [][]patch.Segment{p.Segments, p.Sample} {
		wire = fields.Append(wire, len(segments))
		for _, s := range segments {
			wire = fields.Append(wire, int(s.Offset), s.Len, int(s.Kind), s.Lead, 1+slices.Index(bases, s.Base), int(s.BaseOffset))
		}
	}
	wire = fields.Append(wire, len(p.Ends))
	var at int64
	for _, end := range p.Ends {
		wire, at = fields.Append(wire, int(end-at-1)), end
	}
	return wire
}

var errMalformed = errors.New("the hub's plans for patches are malformed")

// ParseAnswer reads the answer about wanted files of these sizes.
func ParseAnswer(wire []byte, sizes []int64) (a Answer, _ error) {
	r := &fields.Reader{Rest: wire}
	for range r.Number(len(r.Rest) / ed25519.PublicKeySize) {
		a.Signers = append(a.Signers, r.Take(ed25519.PublicKeySize))
	}
	for _, size := range sizes {
		a.Plans = append(a.Plans, readPlan(r, int(size)))
	}
	if !r.Done() {
		return Answer{}, errMalformed
	}
	return a, nil
}

func readPlan(r *fields.Reader, size int) (p Plan) {
	text := func() string { return string(r.Take(r.Number(2 * sha256.Size))) }
	bases := []string{""}
	for range r.Number(MaxFiles) {
		bases = append(bases, text())
	}
	p.SampleSum = text()
	p.Segments = readSegments(r, size, bases)
	p.Sample = patch.Request(readSegments(r, size, bases))
	at := 0
	for range r.Number(len(r.Rest)) {
		at += 1 + r.Number(patch.MaxPieceLen-1)
		p.Ends = append(p.Ends, int64(at))
	}
	if at > size || !p.Sample.Fits() {
		r.Fail()
	}
	return p
}

func readSegments(r *fields.Reader, size int, bases []string) (p patch.Plan) {
	const numbersEach = 6
	for range r.Number(len(r.Rest) / numbersEach) {
		p = append(p, patch.Segment{Offset: int64(r.Number(size)), Len: r.Number(size), Kind: patch.Kind(r.Number(255)), Lead: r.Number(255),
			Base: bases[r.Number(len(bases)-1)], BaseOffset: int64(r.Number(1 << 60))})
	}
	if !p.Valid() {
		r.Fail()
	}
	return p
}
