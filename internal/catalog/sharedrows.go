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
	states *lru.Cache[uint64, *sharedState[V]] // by digest
}

// sharedState has the rows that have been read so far of one state of the table.
type sharedState[V any] struct {
	mu   sync.RWMutex
	rows map[uint64]*sharedRow[V]
}

type sharedRow[V any] struct {
	row    V
	key    []byte
	rawLen int
}

// Share starts to keep the table's digest at the version. Its keys must be made by IDKey.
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
	return SharedRows[V]{t, digest, must.Get(lru.New[uint64, *sharedState[V]](8))}
}

// Get returns a row, or a zero row if there is none. All readers get the same row, so none may change it.
func (s SharedRows[V]) Get(v *View, id uint64) *V {
	digest := *s.digest(v.Meta())
	if digest == 0 { // it is not kept yet
		row, _ := s.table.Get(v, IDKey(id))
		return &row
	}
	state, ok := s.states.Peek(digest)
	if !ok {
		state = &sharedState[V]{rows: map[uint64]*sharedRow[V]{}}
		s.states.Add(digest, state)
	}
	state.mu.RLock()
	shared := state.rows[id]
	state.mu.RUnlock()
	if shared != nil {
		v.noteRow(shared.key, shared.rawLen)
		return &shared.row
	}
	raw := s.table.Encoded(v, IDKey(id))
	shared = &sharedRow[V]{decodeRow[V](raw), s.table.RowKey(IDKey(id)), len(raw)}
	if raw != nil { // so the table bounds what is kept
		state.mu.Lock()
		defer state.mu.Unlock()
		state.rows[id] = shared
	}
	return &shared.row
}
