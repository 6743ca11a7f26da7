package storage

// This file knows whose clients may remember a bundle, so that cleanup need change no other user's epoch (see epochs.go).
// Only those who have sent the bundle count. A client also learns of bundles from dedup answers, but drops those within hours.

import (
	"iter"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// sending is the last time that one user sent a bundle.
type sending struct {
	_       struct{} `cbor:",toarray"`
	User    catalog.UserID
	Changes uint64 // the user's epochHistory.Changes then
	At      int64  // Unix seconds
}

const (
	// rememberedFor allows for two lives of a record, because the client's next upload copies the records of the one before.
	rememberedFor = 2*recordLife + week
	// maxSenders is how many of a bundle's latest senders are known.
	maxSenders = 64
)

// The key is a generation and not a hash, because that is shorter and new rows then lie together.
var senders = catalog.NewTable[[]sending](0x2a).AddedIn(catalog.V4) // the bundle's current generation

func noteSender(tx *catalog.Tx, sent bundle.Ref, user catalog.UserID) {
	h, _ := epochHistories.Get(tx.View, catalog.IDKey(user))
	others, _ := senders.Get(tx.View, catalog.IDKey(sent.Gen))
	others = slices.DeleteFunc(others, func(s sending) bool { return s.User == user })
	senders.Put(tx, catalog.IDKey(sent.Gen), append(others[max(len(others)+1-maxSenders, 0):], sending{User: user, Changes: h.Changes, At: tx.Now.Unix()}))
	countSent(tx, user, sent.Chunks())
}

// moveSenders passes a bundle's senders on to its next generation.
func moveSenders(tx *catalog.Tx, from, to uint64) {
	if all, ok := senders.Get(tx.View, catalog.IDKey(from)); ok {
		senders.Delete(tx, catalog.IDKey(from))
		senders.Put(tx, catalog.IDKey(to), all)
	}
}

// SendersOf lists the latest users to have sent a generation's bundle. None is known of a bundle from before version 4.
func SendersOf(v *catalog.View, gen uint64) (users []catalog.UserID) {
	all, _ := senders.Get(v, catalog.IDKey(gen))
	for _, s := range all {
		users = append(users, s.User)
	}
	return users
}

// WhoRemembers yields each user whose clients may have a record of a generation's bundle, and that user's epoch.
func WhoRemembers(v *catalog.View, gen uint64, now time.Time) iter.Seq2[catalog.UserID, uint64] {
	return func(yield func(catalog.UserID, uint64) bool) {
		all, _ := senders.Get(v, catalog.IDKey(gen))
		for _, s := range all {
			h, _ := epochHistories.Get(v, catalog.IDKey(s.User))
			if s.Changes == h.Changes && v.Age(time.Unix(s.At, 0), now) < rememberedFor && !yield(s.User, epochOf(v, s.User)) {
				return
			}
		}
	}
}

// IsTimeToForget reports whether clients should forget data that has been retired for so long, and that cleanup takes after
// wait. They do so half-way. An interrupted upload thus has days in which to go on, and one that began in the old epoch has days
// in which to end.
func IsTimeToForget(retiredFor, wait time.Duration) bool { return retiredFor >= wait/2 }

// MakeSendersForget gives another epoch to each user whose clients may remember the bundle.
func MakeSendersForget(tx *catalog.Tx, hash xet.Hash) {
	if !tx.Has(catalog.OnlySendersForget) {
		return
	}
	b, _ := bundles.Get(tx.View, hash[:])
	for user, epoch := range WhoRemembers(tx.View, b.Gen, tx.Now) {
		_, _ = NewUserEpoch{user, epoch}.Apply(tx) // it never refuses
	}
}
