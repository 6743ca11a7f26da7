package parts

// This file bounds what one user's steps can keep in the catalog without being committed. Each sender counts from when it
// comes until it expires, unless it is one of those that make a commit.

import "granary/internal/catalog"

const (
	// MaxUserBytes is one user's allowance.
	MaxUserBytes = 4 * MaxStepBytes
	// Besides its contents and patterns, a step counts for stepBytes, and for senderBytes for each of its senders that counts.
	stepBytes, senderBytes = 16 << 10, 512
)

// charges has a row for each step with a sender that counts, and one with the user's total. They outlast the step's repository,
// and go when its senders expire.
var charges = catalog.NewTable[int](0x75).AddedIn(catalog.V6) // user, and then the step's key or nothing

var errNoAllowance = catalog.Refuse(catalog.Invalid, "your steps that are not committed take over %d bytes of the catalog. "+
	"Let their parts end, or wait: each is forgotten a day after its last part came", MaxUserBytes)

// store writes the step's row, and returns what its user is now charged in all.
func (s *step) store(tx *catalog.Tx) (total int) {
	steps.Put(tx, s.key, s.stepRow)
	if s.Senders == 0 {
		return s.charge(tx, 0)
	}
	return s.charge(tx, stepBytes+s.Senders*senderBytes+s.Bytes+len(catalog.Marshal(s.Delete)))
}

// forgive stops counting some of the step's senders. The caller stores the step.
func (s *step) forgive(senders int) { s.Senders = max(s.Senders-senders, 0) }

func (s *step) charge(tx *catalog.Tx, bytes int) (total int) {
	userKey, stepKey := catalog.IDKey(s.user), catalog.IDKey(s.user).Bytes(s.key)
	before, _ := charges.Get(tx.View, stepKey)
	total, _ = charges.Get(tx.View, userKey)
	set := func(key catalog.Key, n int) {
		if n == 0 {
			charges.Delete(tx, key)
		} else {
			charges.Put(tx, key, n)
		}
	}
	total += bytes - before
	if bytes != before {
		set(stepKey, bytes)
		set(userKey, total)
	}
	return total
}
