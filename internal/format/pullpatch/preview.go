package pullpatch

import (
	"net/url"
	"slices"

	"granary/internal/format/patch"
)

const (
	// MostPreviewed is the most entries of a commit that gets a Preview.
	MostPreviewed = 8192
	// MaxWishLen bounds a Wish's Query.
	MaxWishLen = 2 << 10
)

// Wish asks for a Preview, and has the patterns by which the follower chooses its files.
type Wish struct{ Include, Exclude []string }

// Query is the wish as a URL's query.
func (w Wish) Query() string {
	return url.Values{"preview": {"true"}, StepsParameter: {"1"}, "include": w.Include, "exclude": w.Exclude}.Encode()
}

// WishIn undoes Query.
func WishIn(query url.Values) Wish { return Wish{query["include"], query["exclude"]} }

// Preview has the answers that a follower would ask for next, once it has heard of a commit. It spares two round trips. It
// travels as CBOR, after the line that has the head. The keys 2 to 5 have had other meanings.
type Preview struct {
	// Listing is the commit's whole tree, as the Hub API lists it, on one page.
	Listing []byte `cbor:"1,keyasint"`
	// Files are the SHA-256s of the weight files that were written last, of those that the Wish chooses.
	Files []string `cbor:"6,keyasint,omitempty"`
	// Plans is an Answer about them. It has only the plans by which they were pushed, whose bases the follower may not hold.
	Plans []byte `cbor:"7,keyasint,omitempty"`
	// Early says which early pieces are those of these files.
	Early Confirmed `cbor:"8,keyasint,omitempty"`
}

// Unasked is the plans of a Preview.
type Unasked struct {
	Answer
	Index map[string]int // into Plans, by SHA-256
	Early Confirmed
}

// About returns the answer about some files, if each has a plan that needs only held files.
func (u Unasked) About(wanted []string, holds func(base string) bool) (a Answer, ok bool) {
	a = u.Answer
	a.Plans = nil
	for _, sum := range wanted {
		i, found := u.Index[sum]
		if !found || len(u.Plans[i].Ends) == 0 || slices.ContainsFunc(patch.Request(u.Plans[i].Segments).Bases(), func(base string) bool { return !holds(base) }) {
			return Answer{}, false
		}
		a.Plans = append(a.Plans, u.Plans[i])
	}
	return a, true
}
