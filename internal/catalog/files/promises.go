package files

import (
	"encoding/binary"
	"time"

	"granary/internal/catalog"

	"github.com/cespare/xxhash/v2"
)

// Promise says that a downloading client was told to ask for a file's terms again, and
// expects the ones with this digest. It matches old and new terms by position, so
// until the promise ends, no other terms are given out. Only gateways of
// the first release make promises; later ones never send a client to ask again.
type Promise struct {
	Terms uint64
	Until time.Time
}

// Bars reports whether the promise forbids giving out these terms.
func (p Promise) Bars(terms uint64, now time.Time) bool {
	return p.Terms != terms && now.Before(p.Until)
}

// PromiseLife outlasts the stock client's retries, which sleep for 363 s at most.
const PromiseLife = 10 * time.Minute

// A promise outlives its file's record, since the file may be removed and pushed again.
var promises = catalog.NewTable[Promise](0x23) // repository, SHA-256

func init() { catalog.RegisterCommand(catalog.V1, "PromiseTerms", PromiseTerms{}) }

// Digest tells one list of terms from another.
func (r Recipe) Digest() uint64 {
	b := make([]byte, 0, 32*len(r.Bundles)+12*len(r.Terms))
	for _, hash := range r.Bundles {
		b = append(b, hash[:]...)
	}
	for _, t := range r.Terms {
		for _, n := range [...]uint32{t.Bundle, t.Start, t.End} {
			b = binary.LittleEndian.AppendUint32(b, n)
		}
	}
	return xxhash.Sum64(b)
}

// PromiseTerms makes a Promise, if the file still has those terms. It advances no
// version: it matters only once they change, and that command advances Versions.Data.
type PromiseTerms struct {
	Repo   catalog.RepoID
	SHA256 catalog.SHA256
	Terms  uint64
}

// Apply reports whether the promise was made, and drops some that have ended.
func (c PromiseTerms) Apply(tx *catalog.Tx) (bool, error) {
	const sweep = 64
	for k, p := range atMost(sweep, promises.Scan(tx.View, nil, nil)) {
		if tx.Now.After(p.Until) {
			promises.Delete(tx, k)
		}
	}
	k := Key(c.Repo, c.SHA256)
	recipe, _ := recipes.Get(tx.View, k)
	if p, _ := promises.Get(tx.View, k); recipe.Digest() != c.Terms || p.Bars(c.Terms, tx.Now) {
		return false, nil
	}
	promises.Put(tx, k, Promise{c.Terms, tx.Now.Add(PromiseLife)})
	return true, nil
}
