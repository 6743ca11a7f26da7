package pullpatch

import (
	"crypto/ed25519"
	"slices"

	"granary/internal/format/patch"
)

// MostPreviewed is the most entries of a commit that gets a Preview.
const MostPreviewed = 256

// Preview has the answers that a follower would ask for next, once it has heard of a commit. It spares two round trips. It
// travels as CBOR, after the line that has the head.
type Preview struct {
	// Listing is the commit's whole tree, as the Hub API lists it.
	Listing []byte `cbor:"1,keyasint"`
	// Files are the SHA-256s of those of its files that the rest is about.
	Files   []string `cbor:"2,keyasint,omitempty"`
	Recipes []byte   `cbor:"3,keyasint,omitempty"` // one after another
	Passes  string   `cbor:"4,keyasint,omitempty"` // as in recipe.PassesHeader
	// Plans is an Answer. It has only the plans by which the files were pushed, whose bases the follower may not hold.
	Plans []byte `cbor:"5,keyasint,omitempty"`
}

// Unasked is the plans of a Preview.
type Unasked struct {
	Signers []ed25519.PublicKey
	Plans   map[string]Plan // by SHA-256
}

// Answer returns the answer to an Ask, if each wanted file has a plan that needs only held files.
func (u Unasked) Answer(ask Ask) (a Answer, ok bool) {
	isLacking := func(base string) bool {
		return !slices.ContainsFunc(ask.Held, func(held File) bool { return held.SHA256 == base })
	}
	for _, f := range ask.Wanted {
		plan := u.Plans[f.SHA256]
		if len(plan.Ends) == 0 || slices.ContainsFunc(patch.Request(plan.Segments).Bases(), isLacking) {
			return Answer{}, false
		}
		a.Plans = append(a.Plans, plan)
	}
	a.Signers = u.Signers
	return a, true
}
