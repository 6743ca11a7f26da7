package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// View is one consistent state. It is not safe for concurrent use.
type View struct {
	meter
	reader pebble.Reader
	meta   *Meta
	scope  Scope    // during a query, what it has read so far
	memos  []any    // see Memo
	draft  *draft   // during a command
	down   []NodeID // see Knowing
}

// NewView reads from a snapshot or an indexed batch.
func NewView(r pebble.Reader) *View { return &View{reader: r} }

// Memo returns the view's one map of this type, in which a package may keep rows that it has decoded.
func Memo[K comparable, V any](v *View) map[K]V {
	for _, m := range v.memos {
		if m, ok := m.(map[K]V); ok {
			return m
		}
	}
	m := map[K]V{}
	v.memos = append(v.memos, m)
	return m
}

func (v *View) read(k []byte) []byte {
	value := v.load(k)
	v.noteRow(k, len(value))
	return value
}

// noteRow charges for reading a row, and adds it to the query's scope.
func (v *View) noteRow(k []byte, valueLen int) {
	v.noteRead(k)
	v.Charge(ReadPrice + len(k) + valueLen)
}

// load fetches a row without charging for it, and without adding it to the query's scope.
func (v *View) load(k []byte) []byte {
	if v.draft != nil {
		return v.draft.row(k).now
	}
	return get(v.reader, k)
}

// get returns nil if there is no such row.
func get(r pebble.Reader, k []byte) []byte {
	value, closer, err := r.Get(k)
	if !errors.Is(err, pebble.ErrNotFound) {
		check(err)
		value = slices.Clone(value)
		check(closer.Close())
	}
	return value
}

// Tx is the state during one command, which sees its own writes.
type Tx struct {
	*View
	// Now is the cluster's time, as the leader read it. Use Age to compare a stored timestamp with it.
	Now time.Time

	bearer Bearer // of the entry's token, if it has one

	entry [16]byte // the id of the log entry
	feed  *Feed
	undo  [][2][]byte // key and earlier value, nil if it had none

	changedAll, changedRepos bool // NamesChanged or ReposChanged was called
}

func newTx(b *pebble.Batch, recent *RecentRows, now time.Time) *Tx {
	return &Tx{View: &View{reader: b, draft: newDraft(b, recent)}, Now: now}
}

// Random returns a number below n that is the same on every replica. It comes from the entry's ID, which the
// proposer chose at random.
func (tx *Tx) Random(n uint64) uint64 {
	sum := sha256.Sum256(tx.entry[:])
	return binary.BigEndian.Uint64(sum[:]) % n
}

func (tx *Tx) write(k, value []byte) {
	r := tx.draft.row(k)
	tx.Charge(writePrice + len(k) + len(r.now) + len(value))
	tx.undo = append(tx.undo, [2][]byte{k, r.now})
	tx.draft.set(r, value)
}

func (tx *Tx) rollBack() {
	for _, u := range slices.Backward(tx.undo) {
		tx.draft.set(tx.draft.row(u[0]), u[1])
	}
}
