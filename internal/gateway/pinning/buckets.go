package pinning

// A bucket is read like a branch whose name is "". Its last batch stands for the commit.

import (
	"encoding/binary"

	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/gateway/api"
)

// AsCommit returns what a Process must know of a bucket's present state. The id only tells cookies apart.
func AsCommit(s buckets.Summary) revisions.Commit {
	at := revisions.Commit{Seq: s.Seq, Time: s.Changed}
	binary.BigEndian.PutUint16(at.ID[:], uint16(s.Seq<<4)) // a cookie's name has its first 12 bits
	return at
}

// This does not compile unless both packages mean the same by AnySize.
var _ = [1]struct{}{}[buckets.AnySize-freshness.AnySize]

// replacedInBucket is replaced for a bucket.
func (v *version) replacedInBucket() (r freshness.Replaced, _ error) {
	earlier, err := api.Forever(v.Lookup, buckets.GetEarlier{Repo: v.Repo.ID, Path: v.e.Name, Seq: v.e.Seq})
	for _, old := range earlier {
		r.Earlier = append(r.Earlier, freshness.Earlier(old))
	}
	return r, err
}
