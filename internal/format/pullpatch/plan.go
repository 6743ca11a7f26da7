// Package pullpatch defines how `granary pull` gets patches.
//
// A server names the files that it wants and those that it holds (Ask). The hub answers with a Plan for each wanted
// file, which cuts it into pieces. A piece travels as blocks of package patch with the hub's signature, so a server can
// check one from a peer, and pass it on, before it has applied it.
package pullpatch

import (
	"crypto/ed25519"
	"slices"

	"granary/internal/format/patch"
)

const (
	// MaxFiles bounds each list of an Ask.
	MaxFiles = 512
	// MostSteps bounds how many patches are applied to a file in turn. Each costs a server a pass over the file.
	MostSteps = 16
	// StepsParameter is the name, in a request for plans or a preview, of how many patches the caller will apply in turn.
	// Without it the answer has the short form: see Answer.
	StepsParameter = "steps"
)

// Ask asks for plans. It travels as JSON.
type Ask struct {
	Wanted []File `json:"wanted"`
	Held   []File `json:"held"` // the likeliest bases first
}

// File names a file on the hub.
type File struct {
	SHA256 string `json:"sha256"`
	Path   string `json:"path"` // in its repository
}

// Answer answers an Ask. Its short form has only the signers and the plans, which have no Earlier and no piece of more than
// patch.MaxPieceLen bytes.
type Answer struct {
	Signers    []ed25519.PublicKey // any of these may have signed a piece
	Passes     string              // as in recipe.PassesHeader
	TakesLists bool                // every gateway answers a request for a List
	Plans      []Plan              // one for each wanted file
}

// Step is the plan that gives the version of a file with this SHA-256.
type Step struct {
	SHA256 string
	Plan
}

// Plan says how to patch one file. It is empty if no patch is worth having.
type Plan struct {
	Segments patch.Plan
	Ends     []int64 // the offset at which each piece ends
	// SampleSum is the patch.BaseSum of the base bytes of Sample, if there is one. By it a server can tell at once that
	// its file is not what it took it for.
	Sample    patch.Request
	SampleSum string
	// Earlier, if the server lacks the base, are the steps that lead to that from what it has, the oldest first. All the
	// versions have one size. Every plan after the first compares each byte with the same byte of the version before, or with none.
	Earlier []Step
}

// IsAsPushed reports whether the plan is the trainer's own. Only a plan that the hub has chosen has a sample.
func (p Plan) IsAsPushed() bool { return len(p.Ends) > 0 && len(p.Sample) == 0 }

// Steps returns all the steps that give the file with this SHA-256, whose plan this is.
func (p Plan) Steps(file string) []Step { return append(slices.Clip(p.Earlier), Step{file, p}) }

// Cut returns the ends of pieces of pieceLen bytes, or fewer where a piece would have too many segments or bases. If
// blocks exist already, blockEnds has their ends in order, and pieces end there too where they can.
func Cut(p patch.Plan, size, pieceLen int64, blockEnds ...int64) []int64 {
	return CutEach(p, []int64{size}, pieceLen, blockEnds)
}

// CutEach is Cut for a file that is divided already, at these ends.
func CutEach(p patch.Plan, divided []int64, pieceLen int64, blockEnds []int64) (ends []int64) {
	var at int64
	for _, end := range divided {
		for at < end {
			n := min(pieceLen, end-at)
			for !p.Within(at, at+n).FitsPiece() {
				n /= 2
			}
			if i, _ := slices.BinarySearch(blockEnds, at+n+1); at+n < end && i > 0 && blockEnds[i-1] > at {
				n = blockEnds[i-1] - at
			}
			at += n
			ends = append(ends, at)
		}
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
