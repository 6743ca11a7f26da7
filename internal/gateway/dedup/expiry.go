package dedup

import (
	"net"
	"strings"
	"time"

	"granary/internal/clock"
	"granary/internal/format/xet"
)

const (
	// answerLife is the longest that a client should have an answer. It has it for at least half as long.
	answerLife = 12 * time.Hour
	// stockDeletesAfter is how long after its expiry the stock client deletes an answer.
	stockDeletesAfter = 7 * 24 * time.Hour
)

// Answer is the listings of an answer to a dedup query.
type Answer struct {
	key      xet.Hash
	listings [][]byte
}

// Encode returns the bytes to send to the client with this User-Agent. Their dates change seldom, so equal answers have equal
// bytes, which the client indexes only once.
//
// An answer is meant for the upload that asked. But the stock client stores it, and every later process indexes it as it
// starts, until it expires. The process that asked ignores the expiry, and uses the answer for as long as its file exists. So
// for that client an answer has expired already, at such a date that its file is deleted after answerLife. An earlier date
// would let another process on the machine delete it from under a running upload.
func (a Answer) Encode(userAgent string) net.Buffers {
	created := clock.Now().Truncate(answerLife / 2)
	if strings.Contains(userAgent, "hf_xet/") {
		created = created.Add(-stockDeletesAfter)
	}
	return xet.DedupAnswer(a.key, a.listings, created, created.Add(answerLife))
}
