package xet

import (
	"bytes"
	"time"
)

// The footer of a dedup answer is 25 words of 8 bytes. The specification says that the offsets of the three lookup
// tables are reserved, but the stock client takes the first of them as the end of the listings, and crashes if it is
// zero.
const (
	footerLen = 200

	footerVersion      = 0
	footerFiles        = 1 * 8
	footerListings     = 2 * 8
	footerFileLookup   = 3 * 8
	footerBundleLookup = 5 * 8
	footerChunkLookup  = 7 * 8
	footerKey          = 9 * 8
	footerCreated      = 13 * 8
	footerExpires      = 14 * 8
	footerOffset       = 24 * 8
)

// DedupAnswer returns the parts of an answer to a dedup query, to be sent in order.
// Each of listings is the output of Listing.Append, with each chunk's hash
// hashed again under key, so that only someone who has the chunk can match it.
func DedupAnswer(key Hash, listings [][]byte, created, expires time.Time) [][]byte {
	end := uint64(3 * recordLen)
	for _, l := range listings {
		end += uint64(len(l))
	}
	footer := make([]byte, footerLen)
	for at, v := range map[int]uint64{
		footerVersion: 1, footerFiles: recordLen, footerListings: 2 * recordLen,
		footerFileLookup: end, footerBundleLookup: end, footerChunkLookup: end, footerOffset: end,
		footerCreated: uint64(created.Unix()), footerExpires: uint64(expires.Unix()),
	} {
		le.PutUint64(footer[at:], v)
	}
	copy(footer[footerKey:], key[:])
	parts := append([][]byte{bookend.append(manifestHeader(footerLen).append(nil))}, listings...)
	return append(parts, bookend.append(nil), footer)
}

// ParseDedupAnswer returns an answer's listings. Unless key is zero, chunk c
// is listed as NewKeyed(key).Sum(c[:]).
func ParseDedupAnswer(body []byte) (key Hash, listings []Listing, err error) {
	if len(body) < footerLen {
		return Hash{}, nil, malformed("the dedup answer has no footer")
	}
	r := newRecordReader(bytes.NewReader(body[:len(body)-footerLen]))
	r.files()
	r.listings(func(l Listing) { listings = append(listings, l) })
	if r.err != nil {
		return Hash{}, nil, r.err
	}
	return Hash(body[len(body)-footerLen+footerKey:]), listings, nil
}
