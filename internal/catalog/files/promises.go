package files

// Only gateways of the first release sent PromiseTerms, and nothing reads its table any more.
// It remains because a log of that release may end with it, and every replica must apply it alike.

import (
	"time"

	"granary/internal/catalog"
)

// promise said that a file's terms would keep this digest for a while, because a client had been told to ask for them again.
type promise struct {
	Terms uint64
	Until time.Time
}

const promiseLife = 10 * time.Minute

var promises = catalog.NewTable[promise](0x23) // repository, SHA-256

func init() { catalog.RegisterCommand(catalog.V1, "PromiseTerms", promiseTerms{}) }

// promiseTerms stores a promise, if the file still has those terms and no other promise is in force.
type promiseTerms struct {
	Repo   catalog.RepoID
	SHA256 catalog.SHA256
	Terms  uint64
}

// Apply reports whether the promise was stored, and drops some that have ended.
func (c promiseTerms) Apply(tx *catalog.Tx) (bool, error) {
	const sweep = 64
	for k, p := range atMost(sweep, promises.Scan(tx.View, nil, nil)) {
		if tx.Now.After(p.Until) {
			promises.Delete(tx, k)
		}
	}
	k := Key(c.Repo, c.SHA256)
	recipe, _ := recipes.Get(tx.View, k)
	if p, _ := promises.Get(tx.View, k); recipe.Digest() != c.Terms || p.Terms != c.Terms && tx.Now.Before(p.Until) {
		return false, nil
	}
	promises.Put(tx, k, promise{c.Terms, tx.Now.Add(promiseLife)})
	return true, nil
}
