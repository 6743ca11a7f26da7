package buckets

// This file keeps a file readable for a while after its last path has been replaced or deleted. A client lists a bucket
// and then fetches the files by their hashes, so its download gets what it listed, whatever batches follow.
//
// A held file is still committed, and so keeps its references on its bundles. When the hold ends, the file is left to cleanup.

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/objects"
)

// HoldFor is how long a file is held, unless cleanup's grace is shorter. It is enough for 2 TB at 1 Gb/s.
const HoldFor = 6 * time.Hour

var (
	// departures has the time at which each file left each path.
	departures = catalog.NewTable[time.Time](0xf2).AddedIn(catalog.V6).ByRepo() // bucket, command, SHA-256, path
	// heldSince has the command in which a file last lost its last path. Only that command's departures end the hold.
	heldSince = catalog.NewTable[uint64](0xf3).AddedIn(catalog.V6).ByRepo() // bucket, SHA-256
)

func init() {
	catalog.RegisterCommand(catalog.V6, "EndOldHolds", EndOldHolds{})
	catalog.RegisterCommand(catalog.V6, "EndHolds", EndHolds{})
}

// hold records that a file has left a path, which may have been its last.
func (e *edit) hold(path string, sum catalog.SHA256, last bool) {
	now := e.tx.Meta().LastCommand
	k := catalog.IDKey(e.repo.ID).U64(now).Bytes(sum[:]).Str(path)
	departures.Put(e.tx, k, e.tx.Now)
	if last {
		heldSince.Put(e.tx, files.Key(e.repo.ID, sum), now)
	}
}

// forgetDeparture deletes a departure, and gives its file up unless that has had a path since.
func forgetDeparture(tx *catalog.Tx, k catalog.Key) {
	repo, command, sum, path := catalog.RepoID(k.U64At(0)), k.U64At(8), catalog.SHA256(k[16:]), string(k[48:])
	if since, _ := heldSince.Get(tx.View, files.Key(repo, sum)); since == command {
		heldSince.Delete(tx, files.Key(repo, sum))
		if !objects.IsReferenced(tx.View, repo, objects.OfFile(sum)) {
			files.Purge(tx, repo, sum)
		}
	}
	forgetIfDeleted(tx, repo, path, command)
	departures.Delete(tx, k)
}

// forgetOlder forgets the departures under a prefix that have reached an age. It returns the key from which the next step must
// go on, or nil if there is no more to do.
func forgetOlder(tx *catalog.Tx, age time.Duration, prefix, from catalog.Key) (next catalog.Key) {
	for again := true; again; {
		again = false
		for k, at := range departures.Scan(tx.View, prefix, from) {
			if tx.SpentOnScattered() {
				return k
			}
			if tx.Age(at, tx.Now) < age { // and so are the rest of this bucket's
				from, again = catalog.IDKey(k.U64At(0)+1), true
				break
			}
			forgetDeparture(tx, k)
		}
	}
	return nil
}

// EndOldHolds is one bounded step of a cleanup pass. It ends the holds, in all buckets, that began at least Age ago.
type EndOldHolds struct {
	Age  time.Duration
	From catalog.Key
}

// Apply returns the From of the next step, or nil after the last.
func (c EndOldHolds) Apply(tx *catalog.Tx) (catalog.Key, error) {
	return forgetOlder(tx, c.Age, nil, c.From), nil
}

// EndHolds is one bounded step of ending all of a bucket's holds. That is done before the bucket is made public or goes to another
// owner, so that its new readers cannot fetch what was deleted before they came.
type EndHolds struct {
	User catalog.UserID
	Repo catalog.RepoID
	From catalog.Key
}

// Apply returns the From of the next step, or nil after the last.
func (c EndHolds) Apply(tx *catalog.Tx) (catalog.Key, error) {
	if _, _, err := openAs(tx.View, c.User, c.Repo, accounts.Admin); err != nil {
		return nil, err
	}
	return forgetOlder(tx, 0, catalog.IDKey(c.Repo), c.From), nil
}
