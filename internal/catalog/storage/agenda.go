package storage

import (
	"maps"
	"slices"

	"granary/internal/catalog"
)

// Agenda says which checks a host is due. It is stored so that an election puts none of them off.
// Times are the cluster's, in Unix milliseconds.
type Agenda struct {
	Listed int64 // when the last listing of its pieces that finished had begun
	// Spot is a new shard whose end is to be read back again, and Written is when the host took it. Both are zero if there is none.
	Spot    Location
	Written int64
	// SearchFrom is the generation from which its shards are to be searched for more damage, or zero.
	SearchFrom uint64
}

var agendas = catalog.NewTable[Agenda](0x8b).AddedIn(catalog.V5) // node

func init() { catalog.RegisterCommand(catalog.V5, "NoteAgendas", NoteAgendas{}) }

// NoteAgendas replaces the agendas of some hosts. A zero Agenda deletes one.
type NoteAgendas struct{ Hosts map[catalog.NodeID]Agenda }

// Apply implements Command.
func (c NoteAgendas) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, id := range slices.Sorted(maps.Keys(c.Hosts)) {
		if agenda := c.Hosts[id]; agenda == (Agenda{}) {
			agendas.Delete(tx, catalog.IDKey(id))
		} else {
			agendas.Put(tx, catalog.IDKey(id), agenda)
		}
	}
	return struct{}{}, nil
}

// Agendas returns what NoteAgendas has recorded.
func Agendas(v *catalog.View) map[catalog.NodeID]Agenda {
	all := map[catalog.NodeID]Agenda{}
	for key, agenda := range agendas.Scan(v, nil, nil) {
		all[catalog.NodeID(key.U64At(0))] = agenda
	}
	return all
}
