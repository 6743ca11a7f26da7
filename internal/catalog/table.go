package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
)

var (
	encMode, _ = cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.EncMode()
	decMode    = newDecMode(cbor.ExtraDecErrorNone)
	strictMode = newDecMode(cbor.ExtraDecErrorUnknownField)
)

func newDecMode(refused cbor.ExtraDecErrorCond) cbor.DecMode {
	mode, err := cbor.DecOptions{MaxArrayElements: 1 << 24, MaxMapPairs: 1 << 24, UTF8: cbor.UTF8DecodeInvalid, ExtraReturnErrors: refused}.DecMode()
	check(err)
	return mode
}

// Marshal encodes a row, request or result.
func Marshal(v any) []byte {
	b, err := encMode.Marshal(v)
	check(err)
	return b
}

// Unmarshal is the reverse of Marshal.
func Unmarshal(b []byte, v any) error { return decMode.Unmarshal(b, v) }

// check stops at a failed disk or a row that cannot be decoded.
func check(err error) {
	if err != nil {
		panic(fmt.Errorf("catalog: %w", err))
	}
}

// View is one consistent state. It is not safe for concurrent use.
type View struct {
	meter
	reader pebble.Reader
	meta   *Meta
	nodes  map[NodeID]Node   // those read so far
	rows   map[string][]byte // during a command, those read or written so far; nil if absent
}

// NewView reads from a snapshot or an indexed batch.
func NewView(r pebble.Reader) *View { return &View{reader: r, nodes: map[NodeID]Node{}} }

func (v *View) read(k []byte) []byte {
	value := v.load(k)
	v.charge(readPrice + len(k) + len(value))
	return value
}

// load is read without the charge.
func (v *View) load(k []byte) []byte {
	if value, ok := v.rows[string(k)]; ok {
		return value
	}
	value, closer, err := v.reader.Get(k)
	if !errors.Is(err, pebble.ErrNotFound) {
		check(err)
		value = slices.Clone(value)
		check(closer.Close())
	}
	if v.rows != nil {
		v.rows[string(k)] = value
	}
	return value
}

// Tx is the state during one command, which sees its own writes.
type Tx struct {
	*View
	// Now is the leader's clock. Safety never depends on it.
	Now   time.Time
	batch *pebble.Batch
	undo  [][2][]byte // key and earlier value, nil if it had none
}

func (tx *Tx) write(k, value []byte) {
	old := tx.load(k)
	tx.charge(writePrice + len(k) + len(old) + len(value))
	tx.undo = append(tx.undo, [2][]byte{k, old})
	tx.set(k, value)
}

func (tx *Tx) set(k, value []byte) {
	tx.rows[string(k)] = value
	if value == nil {
		check(tx.batch.Delete(k, nil))
	} else {
		check(tx.batch.Set(k, value, nil))
	}
}

func (tx *Tx) rollBack() {
	for _, u := range slices.Backward(tx.undo) {
		tx.set(u[0], u[1])
	}
}

// key is built from fixed-length parts, so that byte order is the order of the
// parts. Only the last part may vary in length.
type key []byte

func (k key) u64(n uint64) key   { return binary.BigEndian.AppendUint64(slices.Clip(k), n) }
func (k key) bytes(b []byte) key { return append(slices.Clip(k), b...) }
func (k key) str(s string) key   { return append(slices.Clip(k), s...) }

// u64At reads the number that starts at byte i.
func (k key) u64At(i int) uint64 { return binary.BigEndian.Uint64(k[i:]) }

// table is the rows under one prefix byte: 0x10 to 0x3f for storage, 0x40 and
// up for accounts and repositories. Prefixes are part of the stored format.
type table[V any] struct {
	prefix byte
	names  bool
	since  Version
}

// tableInfo describes a table, for the test of the stored form.
type tableInfo struct {
	row   reflect.Type
	since Version
}

var tables = map[byte]*tableInfo{}

func newTable[V any](prefix byte) table[V] {
	if tables[prefix] != nil {
		panic(fmt.Sprintf("catalog: two tables have prefix %#x", prefix))
	}
	tables[prefix] = &tableInfo{reflect.TypeFor[V](), V1}
	return table[V]{prefix: prefix, since: V1}
}

// addedIn marks a table that stays empty until the cluster is at the version.
func (t table[V]) addedIn(version Version) table[V] {
	t.since, tables[t.prefix].since = version, version
	return t
}

// newNamesTable makes a table in which every write advances Versions.Names.
func newNamesTable[V any](prefix byte) table[V] {
	t := newTable[V](prefix)
	t.names = true
	return t
}

func (t table[V]) full(k key) []byte { return append([]byte{t.prefix}, k...) }

func (t table[V]) get(v *View, k key) (row V, ok bool) {
	raw := v.read(t.full(k))
	if raw != nil {
		check(Unmarshal(raw, &row))
	}
	return row, raw != nil
}

func (t table[V]) has(v *View, k key) bool { return v.read(t.full(k)) != nil }

func (t table[V]) put(tx *Tx, k key, row V) {
	tx.checkVersion(t.since, row)
	t.write(tx, k, Marshal(row))
}

func (t table[V]) delete(tx *Tx, k key) { t.write(tx, k, nil) }

func (t table[V]) write(tx *Tx, k key, value []byte) {
	tx.write(t.full(k), value)
	if t.names {
		tx.namesChanged()
	}
}

// scan yields, in order, the rows whose key starts with prefix and is not below
// from. Writes made during the scan do not show in it.
func (t table[V]) scan(v *View, prefix, from key) iter.Seq2[key, V] {
	return func(yield func(key, V) bool) {
		lower := t.full(prefix)
		v.charge(2 * readPrice)
		it, err := v.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: after(lower)})
		check(err)
		defer func() { check(it.Close()) }()
		for it.SeekGE(t.full(from)); it.Valid(); it.Next() {
			raw, err := it.ValueAndErr()
			check(err)
			v.charge(readPrice + len(it.Key()) + len(raw))
			var row V
			check(Unmarshal(raw, &row))
			if !yield(slices.Clone(it.Key()[1:]), row) {
				return
			}
		}
	}
}

// after is the least key above all that start with prefix.
func after(prefix []byte) []byte {
	end := slices.Clone(prefix)
	for len(end) > 0 {
		if end[len(end)-1]++; end[len(end)-1] != 0 {
			return end
		}
		end = end[:len(end)-1]
	}
	return nil
}
