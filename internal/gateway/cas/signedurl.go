package cas

import (
	"slices"
	"time"

	"granary/internal/bundle"
)

// pass is what a signed URL carries: leave to read some ranges of one generation.
// It holds all that a gateway needs to find and check those bytes.
type pass struct {
	_       struct{} `cbor:",toarray"`
	Expires int64    // Unix time
	Ref     bundle.Ref
	Ranges  []byteRange
}

// byteRange is bytes [From, To) of a bundle's body.
type byteRange struct {
	_        struct{} `cbor:",toarray"`
	From, To int64
}

const (
	passLifetime = time.Hour
	// rangesPerPass keeps a URL under 2 KiB.
	rangesPerPass = 100
)

func (p pass) covers(r byteRange) bool {
	return slices.ContainsFunc(p.Ranges, func(own byteRange) bool { return own.From <= r.From && r.To <= own.To })
}
