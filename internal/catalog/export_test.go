package catalog

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/must"
)

const StepWork = stepWork

// WriteRows changes the state outside any command, and so with no budget.
func WriteRows(db *pebble.DB, now time.Time, change func(*Tx)) {
	b := db.NewIndexedBatch()
	defer b.Close()
	tx := newTx(b, nil, now)
	tx.Meta()
	change(tx)
	metas.Put(tx, nil, *tx.meta)
	tx.draft.flush()
	must.Do(b.Commit(pebble.NoSync))
}

// DryRun applies a command after prepare, returns what the command cost, and keeps no change.
func DryRun(db *pebble.DB, now time.Time, cmd any, prepare func(*Tx)) (Work, error) {
	b := db.NewIndexedBatch()
	defer b.Close()
	tx := newTx(b, nil, now)
	prepare(tx)
	e := Entry{Request: NewRequest(cmd)}
	op, args, _ := e.decode()
	_, err := tx.run(e, func(tx *Tx) (any, error) { return op.apply(tx, args) })
	return tx.WorkDone(), err
}

// KeepActs lowers ActsKept for a test that does not run beside others.
func KeepActs(n uint64) (restore func()) {
	actsKept = n
	return func() { actsKept = ActsKept }
}

// Commands reports of each registered command whether it is audited.
func Commands() map[string]bool {
	all := map[string]bool{}
	for name, op := range operations {
		if op.apply != nil {
			all[name] = op.audited
		}
	}
	return all
}
