// Package patch codes bytes as their difference from other bytes, which are called the base. One coder serves storing,
// pushing and pulling.
//
// Package likeness says which bytes to compare with which, as a Plan. Encode then turns up
// to a few MiB of the plan, a Request, into a block. A block can be decoded without any other. It does not name its
// base, so the same block can be sent with its base named by file, and stored with its base named by bundle.
package patch

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"granary/internal/format/recipe"
	"granary/internal/format/xet"
)

// Limits of one Request. They keep its URL under 12 KiB.
const (
	MaxLen = recipe.MaxPartLen
	// A request that is answered with several blocks is a piece. One that the hub must code has at most MaxPieceLen bytes,
	// and one of the blocks that a trainer has pushed may have all of a bundle's.
	MaxPieceLen  = 16 << 20
	MaxRecordLen = xet.MaxBundleDecoded
	MaxSegments  = 256
	MaxBases     = 8
)

// ErrMalformed is wrapped by every error about input that breaks the format.
var ErrMalformed = errors.New("malformed patch")

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

// Segment is a stretch of the new file, and the stretch of a base that it is compared with.
type Segment struct {
	Offset     int64
	Len        int
	Kind       Kind
	Lead       int    // how many bytes come before the first whole element
	Base       string // a file's SHA-256 or a bundle's hash, or empty to compare with zeros
	BaseOffset int64
}

// End is the offset after the segment.
func (s Segment) End() int64 { return s.Offset + int64(s.Len) }

func (s Segment) valid() bool {
	const huge = 1 << 60
	return s.Len > 0 && max(uint64(s.Len), uint64(s.Offset), uint64(s.BaseOffset)) < huge && s.Kind < numKinds && uint(s.Lead) < uint(s.Kind.Width())
}

// Clip returns the stretch [from, to) of the file, which must lie within the segment.
func (s Segment) Clip(from, to int64) Segment {
	skipped := from - s.Offset
	if s.Base != "" {
		s.BaseOffset += skipped
	}
	s.Offset, s.Len, s.Lead = from, int(to-from), int((int64(s.Lead)-skipped)&int64(s.Kind.Width()-1))
	return s
}

// Request names a patch. Its data is its segments, laid end to end.
type Request []Segment

// Len is the length of the data.
func (r Request) Len() (n int) {
	for _, s := range r {
		n += s.Len
	}
	return n
}

// Bases lists the files that the new one is compared with, each once. A patch reveals something of them, so the caller
// must be allowed to read them too.
func (r Request) Bases() (bases []string) {
	seen := map[string]bool{"": true}
	for _, s := range r {
		if !seen[s.Base] {
			bases, seen[s.Base] = append(bases, s.Base), true
		}
	}
	return bases
}

// Fits reports whether the request is within the limits of one block.
func (r Request) Fits() bool { return r.FitsPiece() && r.Len() <= MaxLen }

// FitsPiece is Fits for a request that may take several blocks.
func (r Request) FitsPiece() bool {
	return len(r) <= MaxSegments && r.Len() <= MaxRecordLen && len(r.Bases()) <= MaxBases
}

// Split returns the requests for the first n bytes of the data, or all if there are fewer, and for the rest.
func (r Request) Split(n int) (first, rest Request) {
	for i, s := range r {
		if n == 0 {
			return r[:i:i], r[i:]
		} else if n < s.Len {
			cut := s.Offset + int64(n)
			return append(r[:i:i], s.Clip(s.Offset, cut)), append(Request{s.Clip(cut, s.End())}, r[i+1:]...)
		}
		n -= s.Len
	}
	return r, nil
}

// Query is the request as a URL's query.
func (r Request) Query() string {
	bases, number := r.Bases(), map[string]int{}
	for i, base := range bases {
		number[base] = i + 1
	}
	segments := make([]string, len(r))
	for i, s := range r {
		segments[i] = fmt.Sprintf("%d-%d-%d-%d-%d-%d", s.Offset, s.Len, s.Kind, s.Lead, number[s.Base], s.BaseOffset)
	}
	return "bases=" + strings.Join(bases, ",") + "&segments=" + strings.Join(segments, ",")
}

// BaseSum is a checksum of a request's base bytes, by which a sender can tell that the receiver has other ones.
func BaseSum(base []byte) string { return strconv.FormatUint(xxhash.Sum64(base), 16) }

// ParseRequest undoes Query.
func ParseRequest(query url.Values) (r Request, _ error) {
	bases := strings.SplitN(","+query.Get("bases"), ",", MaxBases+2)
	for _, text := range strings.SplitN(query.Get("segments"), ",", MaxSegments+1) {
		var n [6]uint64
		fields := strings.SplitN(text, "-", len(n))
		for i, field := range fields {
			var err error
			if n[i], err = strconv.ParseUint(field, 10, 62); err != nil || len(fields) < len(n) {
				return nil, malformed("a segment is six numbers")
			}
		}
		kind, base := Kind(min(n[2], uint64(numKinds))), n[4]
		s := Segment{Offset: int64(n[0]), Len: int(n[1]), Kind: kind, Lead: int(n[3]), BaseOffset: int64(n[5])}
		if !s.valid() || s.Len > MaxRecordLen || base >= uint64(len(bases)) {
			return nil, malformed("a segment's length, kind, lead or base is out of range")
		}
		s.Base = bases[base]
		r = append(r, s)
	}
	if !r.FitsPiece() {
		return nil, malformed("it can have at most %d bytes, %d segments and %d bases", MaxRecordLen, MaxSegments, MaxBases)
	}
	return r, nil
}
