package catalog

// This file is the audit trail. Its entries are written by the command that makes the
// change, so they survive exactly what the change survives. It starts at version 2.
//
// To audit a command, give it an Audit method (see Audited) that calls Tx.Record.
// trail_test.go fails for a command that has none and is not listed there with a reason.

import (
	"cmp"
	"crypto/sha256"
	"iter"
	"slices"
	"strings"
	"time"

	"granary/internal/frozen"
)

// Audited is a command whose changes go in the audit trail. Audit runs in the same step, once Apply has
// succeeded and has written something. It does not run when another command calls Apply.
type Audited[R any] interface{ Audit(tx *Tx, result R) }

// Act is an entry of the audit trail. It must hold no secret. Operators read it, so
// it must not hold the contents or the paths of a private repository either.
type Act struct {
	// User is who acted. If it is zero, Record takes the holder of the request's token. It stays zero for the hub itself.
	User   UserID `cbor:",omitzero"`
	Action string // such as "tag.delete"
	Detail string `cbor:",omitzero"`
	// Routine is set for everyday work, which is counted separately so that it cannot push out the user's other entries.
	Routine bool `cbor:",omitzero"`

	Owner    UserID `cbor:",omitzero"` // the account that it concerns, whose admins may read it
	Repo     RepoID `cbor:",omitzero"`
	RepoName string `cbor:",omitzero"` // its type, a slash, and its name at the time
	Creator  UserID `cbor:",omitzero"` // of the repository

	// Record sets the rest.
	Number uint64
	Time   time.Time
	Token  uint64 `cbor:",omitzero"` // the id of the request's token
}

const (
	// ActsKept is how many routine entries the trail keeps for each user. It keeps as many again that are not routine.
	ActsKept  = 100_000
	maxDetail = 1000 // bytes
)

var (
	actsKept uint64 = ActsKept

	// The bits of a number are inverted in keys, so that the newest comes first.
	acts      = NewTable[Act](0xb8).AddedIn(V2)      // number
	actIndex  = NewTable[struct{}](0xb9).AddedIn(V2) // subject, number
	actCounts = NewTable[uint64](0xba).AddedIn(V2)   // user, whether routine: how many there have been
	actRings  = NewTable[uint64](0xbb).AddedIn(V2)   // user, whether routine, that count modulo actsKept: the entry's number
)

// A Subject is something by which entries are looked up.
type Subject Key

// Key is the key under which an index lists a number for this subject. Higher numbers sort first.
func (s Subject) Key(number uint64) Key { return Key(s).U64(^number) }

// OfUser, OfRepo and OfRepoName make the subjects. A name is in the form of Act.RepoName.
func OfUser(id UserID) Subject { return Subject(Key{'u'}.U64(uint64(id))) }
func OfRepo(id RepoID) Subject { return Subject(Key{'r'}.U64(uint64(id))) }
func OfRepoName(name string) Subject {
	sum := sha256.Sum256([]byte(frozen.ToLower(name)))
	return Subject(Key{'n'}.Bytes(sum[:16]))
}

func (a Act) indexKeys() []Key {
	keys := []Key{OfUser(a.User).Key(a.Number)}
	if a.Repo != 0 {
		keys = append(keys, OfRepo(a.Repo).Key(a.Number))
	}
	if a.RepoName != "" {
		keys = append(keys, OfRepoName(a.RepoName).Key(a.Number))
	}
	return keys
}

// Record adds an entry to the trail. If its user has too many of its kind, their oldest goes.
func (tx *Tx) Record(a Act) {
	if !tx.Has(ChangesAreAudited) {
		return
	}
	if a.User.Scoped() {
		a.User = tx.bearer.User
	}
	tx.meta.LastAct++
	a.Number, a.Time, a.Token, a.User = tx.meta.LastAct, tx.Now, tx.bearer.Token, cmp.Or(a.User, tx.bearer.User)
	a.Detail = strings.ToValidUTF8(a.Detail[:min(len(a.Detail), maxDetail)], "\uFFFD")
	ring := IDKey(a.User)
	if a.Routine {
		ring = ring.Str("r")
	}
	count, _ := actCounts.Get(tx.View, ring)
	slot := ring.U64(count % actsKept)
	if oldest, full := actRings.Get(tx.View, slot); full {
		old, _ := acts.Get(tx.View, IDKey(^oldest))
		for _, k := range old.indexKeys() {
			actIndex.Delete(tx, k)
		}
		acts.Delete(tx, IDKey(^oldest))
	}
	actCounts.Put(tx, ring, count+1)
	actRings.Put(tx, slot, a.Number)
	acts.Put(tx, IDKey(^a.Number), a)
	for _, k := range a.indexKeys() {
		actIndex.Put(tx, k, struct{}{})
	}
}

// Newest returns up to limit of the numbers that an index lists under any of the subjects, the highest first. Unless before is
// zero, it returns only numbers below that.
func Newest(v *View, index Table[struct{}], before uint64, limit int, subjects ...Subject) (numbers []uint64) {
	for _, s := range subjects {
		end := len(numbers) + limit
		for k := range index.Scan(v, Key(s), s.Key(before-1)) {
			if numbers = append(numbers, ^k.U64At(len(s))); len(numbers) == end {
				break
			}
		}
	}
	slices.Sort(numbers)
	slices.Reverse(numbers)
	numbers = slices.Compact(numbers)
	return numbers[:min(len(numbers), limit)]
}

// Acts returns up to limit entries of the audit trail, the newest first, that are about any of the subjects. With no subject,
// every entry qualifies. Unless before is zero, it returns only entries with a lower Number.
func Acts(v *View, before uint64, limit int, subjects ...Subject) (out []Act) {
	for _, n := range Newest(v, actIndex, before, limit, subjects...) {
		a, _ := acts.Get(v, IDKey(^n))
		out = append(out, a)
	}
	if len(subjects) == 0 {
		for _, a := range acts.Scan(v, nil, IDKey(^(before - 1))) {
			if out = append(out, a); len(out) == limit {
				break
			}
		}
	}
	return out
}

// Written is a row as it was before the command, and as it is now. A row that does not exist is nil.
type Written[V any] struct{ Old, Now *V }

// WrittenKeys yields the key of each write that the command has made to the table so far, and whether the row existed before that write.
// Unlike Written, it decodes nothing.
func (t Table[V]) WrittenKeys(tx *Tx) iter.Seq2[Key, bool] {
	return func(yield func(Key, bool) bool) {
		for _, u := range tx.undo {
			if u[0][0] == t.prefix && !yield(u[0][1:], u[1] != nil) {
				return
			}
		}
	}
}

// Written yields the table's rows that the command has written so far, in the order of their first writes.
func (t Table[V]) Written(tx *Tx) iter.Seq2[Key, Written[V]] {
	return func(yield func(Key, Written[V]) bool) {
		seen := map[string]bool{}
		for _, u := range tx.undo {
			if u[0][0] != t.prefix || seen[string(u[0])] {
				continue
			}
			seen[string(u[0])] = true
			if k, old, now := t.Change(RowChange{key: u[0], old: u[1], now: tx.load(u[0])}); !yield(k, Written[V]{old, now}) {
				return
			}
		}
	}
}
