package catalog

import (
	"bytes"
	"slices"
	"time"
)

// noteWithdrawals advances Versions.Withdrawn if the step may have taken away
// someone's right to read a file. It judges by the rows that the step wrote, so no
// command has to remember to say so.
func (tx *Tx) noteWithdrawals() {
	withdraws := func(undo [2][]byte) bool { return undo[1] != nil && tx.withdraws(undo[0], undo[1]) }
	if tx.Version() >= V2 && (tx.meta.Withdrawn == 0 || slices.ContainsFunc(tx.undo, withdraws)) {
		tx.meta.Withdrawn = tx.meta.Step
	}
}

// withdraws compares a row with what it was before the step.
func (tx *Tx) withdraws(row, before []byte) bool {
	switch row[0] {
	case tokens.prefix, memberships.prefix, accounts.prefix:
		return true
	case repos.prefix:
		var old Repo
		check(Unmarshal(before, &old))
		now, _ := repos.get(tx.View, row[1:])
		return !bytes.Equal(old.settings(), now.settings())
	case files.prefix:
		var old fileRow
		check(Unmarshal(before, &old))
		return old.Committed && !tx.committed(splitFileKey(row[1:]))
	}
	return false
}

// settings encodes the repository without the fields that everyday work changes.
func (r Repo) settings() []byte {
	r.Modified, r.Head, r.Card = time.Time{}, Oid{}, Card{}
	r.Bytes, r.Commits, r.Refs, r.RefsStep, r.Discussions = 0, 0, 0, 0, 0
	return Marshal(r)
}
