package catalog

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// draft has the rows that one command has read or written. A write reaches the batch only when the command ends or scans that
// table, and only if it has changed the row. Many commands write one row again and again, and each version that Pebble
// gets makes later reads slower.
type draft struct {
	batch   *pebble.Batch
	recent  *RecentRows // may be nil
	rows    map[string]*draftRow
	pending map[byte][]*draftRow // by table, those that were written since its last flush
	// scanned is the row at which a scan stands, since commands mostly go on to write it. It points into the iterator.
	scanned struct{ key, value []byte }
}

// draftRow is one row. A value is nil if the row does not exist.
type draftRow struct {
	key          string
	now, inBatch []byte
	isPending    bool
}

func newDraft(b *pebble.Batch, recent *RecentRows) *draft {
	return &draft{batch: b, recent: recent, rows: map[string]*draftRow{}, pending: map[byte][]*draftRow{}}
}

// row reads a row, unless the command has already.
func (d *draft) row(k []byte) *draftRow {
	if r := d.inMemory(k); r != nil {
		return r
	}
	return d.addRead(k, get(d.batch, k))
}

// inMemory returns a row if that needs no read of the batch, and otherwise nil.
func (d *draft) inMemory(k []byte) *draftRow {
	if r := d.rows[string(k)]; r != nil {
		return r
	}
	if bytes.Equal(k, d.scanned.key) {
		return d.add(k, slices.Clone(d.scanned.value))
	}
	if value, ok := d.recent.get(k); ok {
		return d.add(k, value)
	}
	return nil
}

func (d *draft) add(k, value []byte) *draftRow {
	r := &draftRow{key: string(k), now: value, inBatch: value}
	d.rows[r.key] = r
	return r
}

// addRead takes a row that has just been read from the batch.
func (d *draft) addRead(k, value []byte) *draftRow {
	r := d.add(k, value)
	d.recent.put(r.key, value)
	return r
}

// standAt notes the row that a scan is about to yield, or with nil that the scan is over. d may be nil.
func (d *draft) standAt(k, value []byte) {
	if d != nil {
		d.scanned.key, d.scanned.value = k, value
	}
}

func (d *draft) set(r *draftRow, value []byte) {
	if !r.isPending {
		d.pending[r.key[0]] = append(d.pending[r.key[0]], r)
	}
	r.now, r.isPending = value, true
}

// flushTable passes one table's writes on to the batch. Pebble takes them quickest in order.
func (d *draft) flushTable(prefix byte) {
	rows := d.pending[prefix]
	delete(d.pending, prefix)
	slices.SortStableFunc(rows, func(a, b *draftRow) int { return strings.Compare(a.key, b.key) })
	for _, r := range rows {
		r.isPending = false
		switch {
		case bytes.Equal(r.now, r.inBatch): // no row is empty, so this also tells whether both exist
			continue
		case r.now == nil:
			check(d.batch.Delete([]byte(r.key), nil))
		default:
			check(d.batch.Set([]byte(r.key), r.now, nil))
		}
		r.inBatch = r.now
		d.recent.put(r.key, r.now)
	}
}

// flush passes all writes on to the batch.
func (d *draft) flush() {
	for _, prefix := range slices.Sorted(maps.Keys(d.pending)) {
		d.flushTable(prefix)
	}
}
