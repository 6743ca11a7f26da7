// Package patch sends some of a file's bytes as a difference against bytes that the receiver already has, which are
// called the base.
//
// The receiver matches the new file's tensors with its own (plan.go) and says what to compare with what (request.go).
// The sender only subtracts and compresses (code.go), so it parses no file and keeps no plan. A patch covers at most a
// few MiB, and can be decoded without any other patch.
package patch

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"granary/internal/format/recipe"
)

// Limits of one Request. They keep its URL under 12 KiB.
const (
	MaxLen      = recipe.MaxPartLen
	MaxSegments = 256
	MaxBases    = 8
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
	Width      int    // 2 or 4 for floats of that many bytes, and 1 for anything else
	Lead       int    // how many bytes come before the first whole float
	Base       string // a SHA-256, or empty to compare with zeros
	BaseOffset int64
}

// End is the offset after the segment.
func (s Segment) End() int64 { return s.Offset + int64(s.Len) }

// Clip returns the stretch [from, to) of the file, which must lie within the segment.
func (s Segment) Clip(from, to int64) Segment {
	skipped := from - s.Offset
	if s.Base != "" {
		s.BaseOffset += skipped
	}
	s.Offset, s.Len, s.Lead = from, int(to-from), int((int64(s.Lead)-skipped)&int64(s.Width-1))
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

// Fits reports whether the request is within the limits.
func (r Request) Fits() bool {
	return len(r) <= MaxSegments && r.Len() <= MaxLen && len(r.Bases()) <= MaxBases
}

// Query is the request as a URL's query.
func (r Request) Query() string {
	bases, number := r.Bases(), map[string]int{}
	for i, base := range bases {
		number[base] = i + 1
	}
	segments := make([]string, len(r))
	for i, s := range r {
		segments[i] = fmt.Sprintf("%d-%d-%d-%d-%d-%d", s.Offset, s.Len, s.Width, s.Lead, number[s.Base], s.BaseOffset)
	}
	return "bases=" + strings.Join(bases, ",") + "&segments=" + strings.Join(segments, ",")
}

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
		length, width, lead, base := n[1], n[2], n[3], n[4]
		if length == 0 || length > MaxLen || width != 1 && width != 2 && width != 4 || lead >= width || base >= uint64(len(bases)) {
			return nil, malformed("a segment's length, width, lead or base is out of range")
		}
		r = append(r, Segment{int64(n[0]), int(length), int(width), int(lead), bases[base], int64(n[5])})
	}
	if !r.Fits() {
		return nil, malformed("it can have at most %d bytes, %d segments and %d bases", MaxLen, MaxSegments, MaxBases)
	}
	return r, nil
}
