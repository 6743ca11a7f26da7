package pullpatch

// This file has what followers are told of a push that has not been committed yet, if its sender has asked for that.
//
// Such a push is called an attempt. Each of its bundles that has been stored gives an early piece for each file whose bytes it
// patches where they lie. The new file has no SHA-256 yet, so a piece is named by the attempt in place of that.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"granary/internal/format/fields"
	"granary/internal/format/patch"
)

const (
	// EarlyParameter marks a pushed bundle as one that followers may have at once. All the ranks of an attempt give it one value.
	EarlyParameter = "early"
	// EarlySlotLen divides a file into slots. Only the first piece that begins in each counts, so that servers number them alike.
	EarlySlotLen = patch.MaxRecordLen / 2
	// AttemptLife is how long after its last piece an attempt counts as abandoned.
	AttemptLife = 10 * time.Minute

	attemptPrefix = "early-"
	shortNameLen  = 12
)

// AttemptName returns the name of the attempt that these values identify.
func AttemptName(identity ...string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", identity))
	return fmt.Sprintf("%s%x", attemptPrefix, sum[:12])
}

// IsEarly reports whether the piece is an attempt's.
func (n Named) IsEarly() bool { return strings.HasPrefix(n.File, attemptPrefix) }

// ShortName is how a Watch names the file with this SHA-256.
func ShortName(sum string) string { return sum[:min(len(sum), shortNameLen)] }

// Watch asks for a stream of the early pieces that patch some files.
type Watch struct {
	Bases []string // the ShortName of each, at most MaxFiles
	// The follower has heard of so many pieces of this attempt. Unless there are more, they are not sent again.
	Attempt string
	Heard   int
}

// Query is the watch as a URL's query.
func (w Watch) Query() string {
	return url.Values{"bases": {strings.Join(w.Bases, ".")}, "attempt": {w.Attempt}, "heard": {strconv.Itoa(w.Heard)}}.Encode()
}

// WatchIn undoes Query. The last base of a watch that has too many is the rest of them.
func WatchIn(query url.Values) Watch {
	heard, _ := strconv.Atoi(query.Get("heard"))
	return Watch{strings.SplitN(query.Get("bases"), ".", MaxFiles+1), query.Get("attempt"), heard}
}

// News is one message of that stream. It travels as CBOR.
type News struct {
	// These two are left out while they stay the same. A new attempt replaces the last.
	Attempt string              `cbor:"1,keyasint,omitempty"`
	Signers []ed25519.PublicKey `cbor:"2,keyasint,omitempty"`
	Pieces  []byte              `cbor:"3,keyasint"` // from AppendEarly
}

// Confirmed has, for some attempts, the ShortName of each base whose early pieces have all become part of a commit.
type Confirmed map[string][]string

// AppendEarly appends an early piece, whose base has this index in the watch. Its request compares each byte with the same byte
// of that base, or with none.
func AppendEarly(wire []byte, base int, r patch.Request) []byte {
	wire = fields.Append(wire, base, len(r))
	var at int64
	for _, s := range r {
		wire, at = fields.Append(wire, int(s.Offset-at), s.Len, min(len(s.Base), 1)), s.End()
	}
	return wire
}

// ParseEarly returns the requests of some early pieces, given the SHA-256 of each base in the watch. Each has one of those.
func ParseEarly(wire []byte, bases []string) (pieces []patch.Request, _ error) {
	r := fields.Reader{Rest: wire}
	for len(r.Rest) > 0 && len(bases) > 0 {
		var piece patch.Request
		var at int64
		base := bases[r.Number(len(bases)-1)]
		for range r.Number(patch.MaxSegments) {
			s := patch.Segment{Offset: at + int64(r.Number(1<<50)), Len: r.Number(patch.MaxRecordLen)}
			if r.Number(1) == 1 {
				s.Base, s.BaseOffset = base, s.Offset
			}
			piece, at = append(piece, s), s.End()
		}
		if !patch.Plan(piece).Valid() || !piece.FitsPiece() || len(piece.Bases()) == 0 {
			r.Fail()
		}
		pieces = append(pieces, piece)
	}
	if !r.Done() {
		return nil, errMalformed
	}
	return pieces, nil
}

// Pairing returns which bytes a request compares with which, whatever their kinds. A file that has kept its layout is then
// one segment, however many tensors it has.
func Pairing(r patch.Request) (p patch.Plan) {
	for _, s := range r {
		s.Kind, s.Lead = patch.Unknown, 0
		p = p.Append(s)
	}
	return p
}
