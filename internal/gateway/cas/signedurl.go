package cas

import (
	"slices"
	"time"

	"granary/internal/bundle"
	"granary/internal/catalog"
)

// pass is what a signed URL carries: leave to read some ranges of one generation.
// It holds all that a gateway needs to find and check those bytes.
type pass struct {
	_       struct{} `cbor:",toarray"`
	Expires int64    // Unix time
	Ref     bundle.Ref
	Ranges  []byteRange
	Of      source
}

// source names the file that a pass was made for, and the terms that it had then.
type source struct {
	_     struct{} `cbor:",toarray"`
	Repo  catalog.RepoID
	File  catalog.SHA256
	Terms uint64 // a digest
}

func sourceOf(f catalog.Located) source {
	return source{Repo: f.Repo, File: f.SHA256, Terms: f.Digest()}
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
