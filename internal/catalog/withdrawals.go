package catalog

import (
	"slices"
)

// noteWithdrawals advances Versions.Withdrawn if the command may have taken away
// someone's right to read a file. It judges by the rows that were written, so no
// command has to declare it.
func (tx *Tx) noteWithdrawals() {
	withdraws := func(undo [2][]byte) bool {
		k, before := undo[0], undo[1]
		withdrawn := tables[k[0]].withdrawn
		return before != nil && withdrawn != nil && withdrawn(tx.View, k[1:], before)
	}
	if tx.Has(WithdrawalsAreTracked) && (tx.meta.Withdrawn == 0 || slices.ContainsFunc(tx.undo, withdraws)) {
		tx.meta.Withdrawn = tx.meta.LastCommand
	}
}

// GrantsAccess declares that someone's right to read a file may rest on the table's rows.
// withdrawn compares a row with what it was before a command changed or deleted it, and
// reports whether the right may be gone. If withdrawn is nil, every such change counts.
func (t Table[V]) GrantsAccess(withdrawn func(v *View, k Key, old V) bool) {
	tables[t.prefix].withdrawn = func(v *View, k Key, before []byte) bool {
		return withdrawn == nil || withdrawn(v, k, decodeRow[V](before))
	}
}
