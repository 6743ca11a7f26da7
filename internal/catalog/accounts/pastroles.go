package accounts

import (
	"time"

	"granary/internal/catalog"
)

// pastMembers records whether a user was in an organisation before each recent change. Its subjects are the keys of memberships.
var pastMembers = catalog.NewPast[bool](0xda)

func init() {
	memberships.Watch(catalog.V3, func(tx *catalog.Tx, k catalog.Key, next Access) {
		if was := memberships.Has(tx.View, k); was != (next != NoAccess) {
			pastMembers.Note(tx, k, was)
		}
	})
}

// Span is the time from one command until a later one.
type Span struct {
	From, Until uint64
	Ended       time.Time // when Until ran
}

// LastMember returns the last moment within the span at which the user was a member of the organisation. It returns the zero
// time if they were not one at any time in it.
func LastMember(v *catalog.View, user, org catalog.UserID, span Span) (last time.Time) {
	k := catalog.IDKey(user).U64(uint64(org))
	atEnd := memberships.Has(v, k)
	for change := range pastMembers.After(v, k, span.From) {
		if change.Command >= span.Until {
			atEnd = change.Before
			break
		}
		if change.Before {
			last = change.Time
		}
	}
	if atEnd {
		return span.Ended
	}
	return last
}
