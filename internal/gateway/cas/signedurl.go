package cas

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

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
	b := make([]byte, 0, 32*len(f.Bundles)+12*len(f.Terms))
	for _, hash := range f.Bundles {
		b = append(b, hash[:]...)
	}
	for _, t := range f.Terms {
		for _, n := range [...]uint32{t.Bundle, t.Start, t.End} {
			b = binary.LittleEndian.AppendUint32(b, n)
		}
	}
	return source{Repo: f.Repo, File: f.SHA256, Terms: xxhash.Sum64(b)}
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
