package catalog

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/must"
)

// SharedRows reads a small table that most commands read much of and few change, and decodes each row only once for all of
// them.
//
// Nothing ever has to be invalidated. A field of Meta has a digest of the table's rows and of every write to them since, and
// decoded rows are kept under that digest. So a view finds only the rows of its own state, whether that is an old snapshot, a
// command that will be rolled back, or a catalog that has just been replaced. A read costs the same Work as Table.Get.
type SharedRows[V any] struct {
	table  Table[V]
	digest func(*Meta) *uint64
	states *lru.Cache[uint64, *sync.Map] // by digest; each maps a key to its sharedRow
}

type sharedRow[V any] struct {
	row    V
	rawLen int
}

// Share starts to keep the table's digest at the version. V must have no slices or maps, since all readers get the same row.
func (t Table[V]) Share(since Version, digest func(*Meta) *uint64) SharedRows[V] {
	add := func(tx *Tx, k Key, row V) {
		d := digest(tx.Meta())
		*d = xxhash.Sum64(append(append(binary.BigEndian.AppendUint64(nil, *d), k...), Marshal(row)...)) | 1
	}
	t.Watch(since, add)
	OnReaching(since, func(tx *Tx) {
		for k, row := range t.Scan(tx.View, nil, nil) {
			add(tx, k, row)
		}
	})
	return SharedRows[V]{t, digest, must.Get(lru.New[uint64, *sync.Map](8))}
}

// Get returns a row, or the zero row if there is none.
func (s SharedRows[V]) Get(v *View, k Key) V {
	digest := *s.digest(v.Meta())
	if digest == 0 { // it is not kept yet
		row, _ := s.table.Get(v, k)
		return row
	}
	rows, ok := s.states.Get(digest)
	if !ok {
		rows = new(sync.Map)
		s.states.Add(digest, rows)
	}
	if found, ok := rows.Load(string(k)); ok {
		shared := found.(*sharedRow[V])
		v.noteRow(s.table.RowKey(k), shared.rawLen)
		return shared.row
	}
	raw := s.table.Encoded(v, k)
	row := decodeRow[V](raw)
	if raw != nil { // so the table bounds what is kept
		rows.Store(string(k), &sharedRow[V]{row, len(raw)})
	}
	return row
}
