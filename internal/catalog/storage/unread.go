package storage

import (
	"maps"
	"slices"

	"granary/internal/catalog"
)

// Unread has, by generation, the shards that nobody could read at their last check, and for which no host is to blame.
// They are stored so that a new leader does not take them to be within reach.
type Unread map[uint64][]Location

var unreadShards = catalog.NewTable[[]Location](0x77).AddedIn(catalog.V7) // generation

func init() { catalog.RegisterCommand(catalog.V7, "NoteUnread", NoteUnread{}) }

// NoteUnread replaces the lists of some generations. An empty list deletes one.
type NoteUnread struct{ Shards Unread }

// Apply implements Command.
func (c NoteUnread) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, gen := range slices.Sorted(maps.Keys(c.Shards)) {
		if shards := c.Shards[gen]; len(shards) == 0 {
			unreadShards.Delete(tx, catalog.IDKey(gen))
		} else {
			unreadShards.Put(tx, catalog.IDKey(gen), shards)
		}
	}
	return struct{}{}, nil
}

// UnreadShards returns what NoteUnread has recorded.
func UnreadShards(v *catalog.View) Unread {
	all := Unread{}
	for key, shards := range unreadShards.Scan(v, nil, nil) {
		all[key.U64At(0)] = shards
	}
	return all
}
