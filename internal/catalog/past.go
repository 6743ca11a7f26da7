package catalog

import (
	"crypto/sha256"
	"iter"
	"time"
)

// PastKept is the least time for which a Past remembers a change.
const PastKept = 30 * 24 * time.Hour

// Past is a table of recent history. A subject is anything that has a key, such as a repository's name.
// For each recent change to a subject, the Past remembers the value that the subject had before it.
type Past[V any] struct {
	changes Table[Change[V]] // hash of the subject, command
}

// Change says what a subject was until a command changed it.
type Change[V any] struct {
	Command uint64
	Time    time.Time
	Before  V
}

// pastQueue lists the changes of every Past, oldest first, with their times.
var pastQueue = NewTable[time.Time](0xd9).AddedIn(V3) // command, prefix of the Past's table, hash of the subject

// NewPast declares a Past, whose table has the prefix.
func NewPast[V any](prefix byte) Past[V] { return Past[V]{NewTable[Change[V]](prefix).AddedIn(V3)} }

func subjectKey(subject Key) Key {
	sum := sha256.Sum256(subject)
	return sum[:16]
}

// Note records that the command is about to change a subject. Only a command's first call for a subject counts.
func (p Past[V]) Note(tx *Tx, subject Key, before V) {
	hash, command := subjectKey(subject), tx.meta.LastCommand
	if p.changes.Has(tx.View, hash.U64(command)) {
		return
	}
	p.changes.Put(tx, hash.U64(command), Change[V]{command, tx.Now, before})
	pastQueue.Put(tx, append(IDKey(command), p.changes.prefix).Bytes(hash), tx.Now)
	forgetOldChanges(tx)
}

// forgetOldChanges deletes up to two expired changes for each that Note adds, so the tables need no cleanup. It takes them
// oldest first across all Pasts. So if one Past still has a change, every Past still has all the changes that came after it.
func forgetOldChanges(tx *Tx) {
	left := 2
	for k, at := range pastQueue.Scan(tx.View, nil, nil) {
		if left == 0 || tx.Age(at, tx.Now) <= PastKept {
			return
		}
		command, prefix, hash := k.U64At(0), k[8], k[9:]
		Table[struct{}]{prefix: prefix}.Delete(tx, hash.U64(command))
		pastQueue.Delete(tx, k)
		left--
	}
}

// After yields a subject's changes that came after the command, oldest first.
func (p Past[V]) After(v *View, subject Key, command uint64) iter.Seq[Change[V]] {
	hash := subjectKey(subject)
	return func(yield func(Change[V]) bool) {
		for _, change := range p.changes.Scan(v, hash, hash.U64(command+1)) {
			if !yield(change) {
				return
			}
		}
	}
}
