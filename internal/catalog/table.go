package catalog

import (
	"encoding/binary"
	"fmt"
	"iter"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
)

// Key is built from fixed-length parts, so that byte order is the order of the
// parts. Only the last part may vary in length.
type Key []byte

// IDKey is the key that starts with a number.
func IDKey[ID ~uint32 | ~uint64](id ID) Key { return binary.BigEndian.AppendUint64(nil, uint64(id)) }

// U64, Bytes and Str return the key with one more part.
func (k Key) U64(n uint64) Key   { return binary.BigEndian.AppendUint64(slices.Clip(k), n) }
func (k Key) Bytes(b []byte) Key { return append(slices.Clip(k), b...) }
func (k Key) Str(s string) Key   { return append(slices.Clip(k), s...) }

// U64At reads the number that starts at byte i.
func (k Key) U64At(i int) uint64 { return binary.BigEndian.Uint64(k[i:]) }

// Table is the rows under one prefix byte: prefixes are part of the stored format.
// The comment beside each table's declaration lists the parts of its key.
type Table[V any] struct {
	prefix byte
	names  bool
	since  Version
}

// tableInfo is what the machine knows of a table without knowing the type of its rows.
type tableInfo struct {
	row       reflect.Type
	since     Version
	names     bool // see NewNamesTable
	byRepo    bool
	followed  bool
	withdrawn func(v *View, k Key, before []byte) bool // nil unless the table grants access
	watcher   func(tx *Tx, k Key, next []byte)         // see Table.Watch
}

var tables = map[byte]*tableInfo{}

// NewTable declares a table. It panics if the prefix is taken.
func NewTable[V any](prefix byte) Table[V] {
	if tables[prefix] != nil {
		panic(fmt.Sprintf("catalog: two tables have prefix %#x", prefix))
	}
	tables[prefix] = &tableInfo{row: reflect.TypeFor[V](), since: V1}
	return Table[V]{prefix: prefix, since: V1}
}

// AddedIn declares that the table does not exist until the cluster is at the version. Until then writes to it
// are dropped and reads find nothing, both at no cost, so a command does just what the older release's does.
func (t Table[V]) AddedIn(version Version) Table[V] {
	t.since, tables[t.prefix].since = version, version
	return t
}

func (t Table[V]) exists(v *View) bool { return t.since == V1 || v.Has(t.since) }

// NewNamesTable makes a table in which every write advances Versions.Names. That
// makes gateways look everything up again, unless the table is also declared ByRepo.
func NewNamesTable[V any](prefix byte) Table[V] {
	t := NewTable[V](prefix)
	t.names, tables[prefix].names = true, true
	return t
}

// RowKey is a row's key in the database, as Tx.Prefetch takes it.
func (t Table[V]) RowKey(k Key) []byte { return append([]byte{t.prefix}, k...) }

// decodeRow returns the zero row for nil.
func decodeRow[V any](raw []byte) (row V) {
	if raw != nil {
		check(Unmarshal(raw, &row))
	}
	return row
}

// Get reads a row. It returns the zero row and false if there is none.
func (t Table[V]) Get(v *View, k Key) (V, bool) {
	raw := t.Encoded(v, k)
	return decodeRow[V](raw), raw != nil
}

// Encoded reads a row without decoding it. It returns nil if there is none.
func (t Table[V]) Encoded(v *View, k Key) []byte {
	if !t.exists(v) {
		return nil
	}
	return v.read(t.RowKey(k))
}

// Has reports whether the row exists.
func (t Table[V]) Has(v *View, k Key) bool { return t.Encoded(v, k) != nil }

// Put stores a row.
func (t Table[V]) Put(tx *Tx, k Key, row V) {
	if t.exists(tx.View) {
		tx.checkVersion(row)
		t.write(tx, k, Marshal(row))
	}
}

// Delete removes a row, if it exists.
func (t Table[V]) Delete(tx *Tx, k Key) {
	if t.exists(tx.View) {
		t.write(tx, k, nil)
	}
}

// Watch has every command at the version or a later one call `before` ahead of each write to the
// table, so that no command can forget to. next is the zero row for a deletion.
func (t Table[V]) Watch(since Version, before func(tx *Tx, k Key, next V)) {
	tables[t.prefix].watcher = func(tx *Tx, k Key, next []byte) {
		if tx.Has(since) {
			before(tx, k, decodeRow[V](next))
		}
	}
}

func (t Table[V]) write(tx *Tx, k Key, value []byte) {
	if watcher := tables[t.prefix].watcher; watcher != nil {
		watcher(tx, k, value)
	}
	tx.write(t.RowKey(k), value)
	if t.names && tables[t.prefix].byRepo {
		tx.ReposChanged()
	} else if t.names {
		tx.NamesChanged()
	}
}

// Scan yields, in order, the rows whose key starts with prefix and is not below
// from. Writes made during the scan do not show in it.
func (t Table[V]) Scan(v *View, prefix, from Key) iter.Seq2[Key, V] {
	return func(yield func(Key, V) bool) {
		if !t.exists(v) {
			return
		}
		lower := t.RowKey(prefix)
		v.Charge(2 * ReadPrice)
		v.noteRead(lower)
		if v.draft != nil {
			v.draft.flushTable(t.prefix)
		}
		it, err := v.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: after(lower)})
		check(err)
		defer func() { check(it.Close()) }()
		defer v.draft.standAt(nil, nil)
		for it.SeekGE(t.RowKey(from)); it.Valid(); it.Next() {
			raw, err := it.ValueAndErr()
			check(err)
			v.Charge(ReadPrice + len(it.Key()) + len(raw))
			v.draft.standAt(it.Key(), raw)
			if !yield(slices.Clone(it.Key()[1:]), decodeRow[V](raw)) {
				return
			}
		}
	}
}

// Raw is a table's rows without decoding them.
func (t Table[V]) Raw() Table[cbor.RawMessage] {
	return Table[cbor.RawMessage]{prefix: t.prefix, since: t.since}
}

// IDsFrom yields the numbers with which the keys start, from the given one up.
func (t Table[V]) IDsFrom(v *View, from uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for k := range t.Raw().Scan(v, nil, IDKey(from)) {
			if !yield(k.U64At(0)) {
				return
			}
		}
	}
}

// First finds the least key that starts with prefix.
func (t Table[V]) First(v *View, prefix Key) (Key, bool) {
	for k := range t.Raw().Scan(v, prefix, nil) {
		return k, true
	}
	return nil, false
}

// after returns the least key that is greater than every key with the prefix, or nil if there is none.
func after(prefix []byte) []byte {
	end := slices.Clone(prefix)
	for len(end) > 0 {
		end[len(end)-1]++
		if end[len(end)-1] != 0 {
			return end
		}
		end = end[:len(end)-1]
	}
	return nil
}
