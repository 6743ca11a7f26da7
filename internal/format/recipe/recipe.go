// Package recipe defines what the hub tells `granary pull` about a file: which bytes of which bundles it is made of,
// and a hash for each of its parts.
//
// Offsets into a bundle count its bytes before compression, so they stay valid however the hub stores the bundle. If
// the recipes of two files name the same range of a bundle, the files have those bytes in common. That is all that a
// pull needs in order to copy from one file to the other.
package recipe

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/format/xet"
	"granary/internal/must"
)

const (
	// Tiny is the size up to which a file may have no recipe. Such files are fetched whole.
	Tiny = 4 << 10
	// MaxAsked is the most files that one Request names, which keeps its URL under 5 KiB.
	MaxAsked = 64
)

// Request asks for recipes. The answer has one recipe for each file, one after another and in the same order.
type Request struct {
	Files []string // SHA-256s
	// Local means that these are files which the caller has on its disk. They may then be in any repository that the
	// caller can read, and a file that is in none of those gets an empty recipe.
	Local bool
	// Outline asks for recipes with only Bundles filled in, which is enough to tell whether two files can have bytes in
	// common.
	Outline bool
}

// Query is the request as a URL's query.
func (r Request) Query() string {
	return fmt.Sprintf("held=%t&outline=%t&files=%s", r.Local, r.Outline, strings.Join(r.Files, ","))
}

// BundleID is the first half of a bundle's hash.
type BundleID [16]byte

// Recipe describes one file.
type Recipe struct {
	Bundles []BundleID `cbor:"1,keyasint,omitempty"`
	Terms   []Term     `cbor:"2,keyasint,omitempty"` // in the file's order
	Parts   []Part     `cbor:"3,keyasint,omitempty"` // by bundle, then by End
}

// Term is a stretch of the file: Len bytes from offset From of a bundle. Bundle is an index into Recipe.Bundles.
type Term struct {
	_                 struct{} `cbor:",toarray"`
	Bundle, From, Len uint32
}

// Part is the unit that a pull fetches and checks. It is all the bytes that the file uses of one bundle, between the
// End of that bundle's previous part and its own End.
type Part struct {
	_                   struct{} `cbor:",toarray"`
	Bundle, End, Chunks uint32
	Hash                [32]byte
}

// ErrMalformed is wrapped by every error about input that breaks the format.
var ErrMalformed = errors.New("malformed recipe")

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

var decoding = must.Get(cbor.DecOptions{MaxArrayElements: 1 << 24}.DecMode())

// Marshal returns the wire form.
func (r Recipe) Marshal() []byte { return must.Get(cbor.Marshal(r)) }

// Parse reads the recipe at the start of b, and returns what follows it.
func Parse(b []byte) (r Recipe, rest []byte, err error) {
	if rest, err = decoding.UnmarshalFirst(b, &r); err != nil {
		return Recipe{}, nil, malformed("%v", err)
	}
	for _, t := range r.Terms {
		if int(t.Bundle) >= len(r.Bundles) || t.Len == 0 || int64(t.From)+int64(t.Len) > xet.MaxBundleDecoded {
			return Recipe{}, nil, malformed("a term lies outside its bundle")
		}
	}
	for i, p := range r.Parts {
		if int(p.Bundle) >= len(r.Bundles) || p.End > xet.MaxBundleDecoded || p.Chunks > xet.MaxBundleChunks {
			return Recipe{}, nil, malformed("a part lies outside its bundle")
		}
		if i > 0 && r.Parts[i-1].compare(p) >= 0 {
			return Recipe{}, nil, malformed("its parts are out of order")
		}
	}
	return r, rest, nil
}

// ParseAll reads the answer to a Request about n files.
func ParseAll(answer []byte, n int) (recipes []Recipe, err error) {
	recipes = make([]Recipe, n)
	for i := 0; i < n && err == nil; i++ {
		recipes[i], answer, err = Parse(answer)
	}
	return recipes, err
}

func (p Part) compare(q Part) int {
	return cmp.Or(cmp.Compare(p.Bundle, q.Bundle), cmp.Compare(p.End, q.End))
}

// Size is the file's length.
func (r Recipe) Size() (n int64) {
	for _, t := range r.Terms {
		n += int64(t.Len)
	}
	return n
}

// Place is a stretch of the file that lies within one part.
type Place struct {
	Part   int   // an index into Parts
	Offset int64 // in the file
	Run          // in the part's bundle
}

// Places cuts the file wherever a term or a part ends. A part's bytes are the union of its places'
// runs, which overlap if the file repeats itself.
func (r Recipe) Places() (places []Place, _ error) {
	var offset int64
	for _, t := range r.Terms {
		i, _ := slices.BinarySearchFunc(r.Parts, Part{Bundle: t.Bundle, End: t.From + 1}, Part.compare)
		// A part can end inside a term only if it has reached PartLen. Enforcing that bounds the places that a
		// malformed recipe can cause.
		lastPart := i + 2 + int(t.Len/PartLen)
		for from, end := int(t.From), int(t.From+t.Len); from < end; i++ {
			if i == len(r.Parts) || r.Parts[i].Bundle != t.Bundle || i > lastPart {
				return nil, malformed("its parts do not fit its terms")
			}
			to := min(end, int(r.Parts[i].End))
			places = append(places, Place{i, offset, Run{from, to}})
			offset += int64(to - from)
			from = to
		}
	}
	return places, nil
}

// MayLack reports whether a file may have no recipe, because its content is stored in the catalog and not in bundles.
func MayLack(path string, size int64) bool {
	const largestAttributes = 1 << 20
	return size <= Tiny || path == ".gitattributes" && size <= largestAttributes
}
