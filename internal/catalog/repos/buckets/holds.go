package buckets

// This file keeps a file readable for a while after its last path has been replaced or deleted. A client lists a bucket
// and then fetches the files by their hashes, so its download gets what it listed, whatever batches follow.
//
// Package files says what a hold is, and package repos ends a bucket's holds when it gets other readers. Here they end with age.

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/quotas"
)

// HoldFor is how long a file is held, unless cleanup's grace is shorter. It is enough for 2 TB at 1 Gb/s.
const HoldFor = 6 * time.Hour

// departures has the time at which each file left each path.
var departures = catalog.NewTable[time.Time](0xf2).AddedIn(catalog.V6).ByRepo() // bucket, command, SHA-256, path

func splitDeparture(k catalog.Key) (_ catalog.RepoID, command uint64, _ catalog.SHA256, path string) {
	return catalog.RepoID(k.U64At(0)), k.U64At(8), catalog.SHA256(k[16:]), string(k[48:])
}

func init() {
	catalog.RegisterCommand(catalog.V6, "EndOldHolds", EndOldHolds{})
	catalog.RegisterQuery(catalog.V6, "HoldingTooMuch", HoldingTooMuch{})
}

// hold records that a file has left a path, which may have been its last.
func (e *edit) hold(path string, sum catalog.SHA256, last bool) {
	departures.Put(e.tx, catalog.IDKey(e.repo.ID).U64(e.tx.Meta().LastCommand).Bytes(sum[:]).Str(path), e.tx.Now)
	if last {
		files.Hold(e.tx, e.repo.ID, sum)
	}
}

// forgetDeparture deletes a departure, and gives its file up unless that has had a path since.
func forgetDeparture(tx *catalog.Tx, k catalog.Key) {
	repo, command, sum, path := splitDeparture(k)
	if hasRecord(sum) && !objects.IsReferenced(tx.View, repo, objects.OfFile(sum)) {
		files.ReleaseHeld(tx, repo, sum, command)
	}
	forgetIfDeleted(tx, repo, path, command)
	departures.Delete(tx, k)
}

// EndOldHolds is one bounded step of a cleanup pass. It gives up the files whose holds began at least Age ago, or have ended.
type EndOldHolds struct {
	Age  time.Duration
	In   catalog.RepoID `cbor:",omitzero"` // or zero for all buckets
	From catalog.Key
}

// Apply returns the From of the next step, or nil after the last.
func (c EndOldHolds) Apply(tx *catalog.Tx) (catalog.Key, error) {
	var prefix catalog.Key
	if c.In != 0 {
		prefix = catalog.IDKey(c.In)
	}
	for again := true; again; {
		again = false
		for k, at := range departures.Scan(tx.View, prefix, c.From) {
			if tx.SpentOnScattered() {
				return k, nil
			}
			repo, command, _, _ := splitDeparture(k)
			if tx.Age(at, tx.Now) < c.Age && !files.HoldHasEnded(tx.View, repo, command) { // and so are the rest of this bucket's
				c.From, again = catalog.IDKey(repo+1), true
				break
			}
			forgetDeparture(tx, k)
		}
	}
	return nil, nil
}

// HoldingTooMuch lists the buckets that hold files, of the owners for whom more bytes are held than their quota. Held files do not
// count against that, or overwriting a checkpoint would need room for both. So cleanup ends those owners' oldest holds early.
type HoldingTooMuch struct{}

// Run implements Query.
func (HoldingTooMuch) Run(v *catalog.View) (out []catalog.RepoID, _ error) {
	held := map[catalog.UserID]int64{}
	for id, bytes := range files.HeldBytes(v) {
		held[repos.OwnerOf(v, id)] += bytes
	}
	for id := range files.HeldBytes(v) {
		owner := repos.OwnerOf(v, id)
		if quota, _ := (quotas.GetQuota{Owner: owner}).Run(v); quota.Limit > 0 && held[owner] > quota.Limit {
			out = append(out, id)
		}
	}
	return out, nil
}
