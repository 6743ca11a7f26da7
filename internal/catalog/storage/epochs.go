package storage

// The stock client has a folder for each casUrl, in which it records the bundles that it has sent. It never sends a recorded
// bundle again, whatever the hub answers. So that URL contains a dedup epoch, which must change before cleanup takes what a
// client may have recorded. A user's epoch is the hub's plus a number of their own.
//
// A change has two costs. An interrupted upload sends everything again, and the old folder stays on the client's disk, since
// the client prunes only the one that it is using. So cleanup changes an epoch only for those who may remember what it is about
// to take (senders.go), and a user returns to an earlier epoch once all the records in its folder have expired.
//
// The client also indexes all its records at every start. So an epoch ends as well once a user has sent very much in it.
//
// No file's safety rests on any of this. A manifest that names what is gone is refused, and its user gets another epoch.

import (
	"time"

	"granary/internal/catalog"
)

const (
	week = 7 * 24 * time.Hour
	// The client loads a record for recordLife. It deletes it a week later, and until then a running process goes on using it.
	recordLife = 3 * week
	// maxLeft bounds the epochs that wait to be used again. Any that a user leaves beyond those are never returned to.
	maxLeft = 64
	// An epoch ends once it has both this many chunks and this age. The chunks are 512 GB, whose records take a client about 3 s
	// to index. The age keeps a user with many busy machines from having a new epoch every few minutes.
	fullChunks, fullAge = 8 << 20, 24 * time.Hour
)

// epochHistory is what became of a user's earlier epochs.
type epochHistory struct {
	Changes uint64
	Highest uint64      // of the user's own numbers
	Left    []leftEpoch // oldest first
}

type leftEpoch struct {
	_   struct{} `cbor:",toarray"`
	Own uint64
	At  time.Time
}

// epochUse is what a user has sent in their present epoch.
type epochUse struct {
	Chunks int
	Since  time.Time // of the first
}

var (
	epochUses      = catalog.NewTable[epochUse](0x2c).AddedIn(catalog.V4)     // user
	userEpochs     = catalog.NewNamesTable[uint64](0x28).AddedIn(catalog.V2)  // user
	epochHistories = catalog.NewTable[epochHistory](0x29).AddedIn(catalog.V4) // user
)

func init() {
	// Nothing says who has sent the earlier bundles, so everybody forgets them.
	catalog.OnReaching(catalog.V4, func(tx *catalog.Tx) {
		if tx.Meta().Bundles > 0 {
			NewDedupEpoch(tx)
		}
	})
	catalog.RegisterCommand(catalog.V1, "ForgetBundles", ForgetBundles{})
	catalog.RegisterCommand(catalog.V2, "NewUserEpoch", NewUserEpoch{})
	catalog.RegisterQuery(catalog.V2, "GetUserEpoch", GetUserEpoch{})
}

// GetUserEpoch reads the epoch of one user's casUrl. It may be cached by Versions.Names.
type GetUserEpoch struct{ User catalog.UserID }

// Run implements Query.
func (q GetUserEpoch) Run(v *catalog.View) (uint64, error) { return epochOf(v, q.User), nil }

func epochOf(v *catalog.View, user catalog.UserID) uint64 {
	own, _ := userEpochs.Get(v, catalog.IDKey(user))
	return v.Meta().DedupEpoch + own
}

// NewUserEpoch makes one user's clients forget the bundles that they know.
type NewUserEpoch struct {
	User catalog.UserID
	Seen uint64 // the epoch to leave; nothing changes if the user has another by now
}

// Apply implements Command.
func (c NewUserEpoch) Apply(tx *catalog.Tx) (struct{}, error) {
	k := catalog.IDKey(c.User)
	own, _ := userEpochs.Get(tx.View, k)
	if epoch := tx.Meta().DedupEpoch + own; !tx.Has(catalog.OnlySendersForget) && c.Seen >= epoch {
		userEpochs.Put(tx, k, own+1)
	} else if c.Seen == epoch {
		h, _ := epochHistories.Get(tx.View, k)
		userEpochs.Put(tx, k, h.leave(tx, own))
		epochHistories.Put(tx, k, h)
		epochUses.Delete(tx, k)
	}
	return struct{}{}, nil
}

// countSent adds chunks to the user's epoch, and ends the epoch if it is full.
func countSent(tx *catalog.Tx, user catalog.UserID, chunks int) {
	use, begun := epochUses.Get(tx.View, catalog.IDKey(user))
	if !begun {
		use.Since = tx.Now
	}
	use.Chunks += chunks
	epochUses.Put(tx, catalog.IDKey(user), use)
	if use.Chunks >= fullChunks && tx.Age(use.Since, tx.Now) >= fullAge {
		_, _ = NewUserEpoch{user, epochOf(tx.View, user)}.Apply(tx) // it never refuses
	}
}

// leave notes that the user leaves one of their own numbers, and returns the next.
func (h *epochHistory) leave(tx *catalog.Tx, own uint64) (next uint64) {
	const longestUpload = 2 * 24 * time.Hour // one that is under way goes on writing to its folder
	if len(h.Left) > 0 && tx.Age(h.Left[0].At, tx.Now) > longestUpload+recordLife+week {
		next, h.Left = h.Left[0].Own, h.Left[1:]
	} else {
		h.Highest = max(h.Highest, own) + 1
		next = h.Highest
	}
	if len(h.Left) < maxLeft {
		h.Left = append(h.Left, leftEpoch{Own: own, At: tx.Now})
	}
	h.Changes++
	return next
}

// ForgetBundles raises the dedup epoch of all users. Gateways sent it in place of NewUserEpoch
// at version 1, so a log from then may have it.
type ForgetBundles struct {
	Epoch uint64 // the client's epoch; nothing changes if that one is already past
}

// Apply implements Command.
func (c ForgetBundles) Apply(tx *catalog.Tx) (struct{}, error) {
	if c.Epoch >= tx.Meta().DedupEpoch {
		NewDedupEpoch(tx)
	}
	return struct{}{}, nil
}

// NewDedupEpoch makes every client forget which bundles it has sent.
func NewDedupEpoch(tx *catalog.Tx) {
	tx.Meta().DedupEpoch++
	tx.NamesChanged()
}
