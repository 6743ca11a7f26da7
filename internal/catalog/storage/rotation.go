package storage

import (
	"slices"
	"strings"

	"granary/internal/catalog"
)

var lastRotation = catalog.NewTable[NoteRotation](0xc4).AddedIn(catalog.V2) // one row

func init() { catalog.RegisterCommand(catalog.V2, "NoteRotation", NoteRotation{}) }

// NoteRotation puts a step in the rotation of the cluster's key in the audit trail. Repeating it adds no second
// entry. No node acts on it.
type NoteRotation struct {
	Step string
	Keys []string // the public names of the keys that are accepted after it
}

// Apply implements Command.
func (c NoteRotation) Apply(tx *catalog.Tx) (struct{}, error) {
	if last, _ := lastRotation.Get(tx.View, nil); last.Step != c.Step || !slices.Equal(last.Keys, c.Keys) {
		lastRotation.Put(tx, nil, c)
	}
	return struct{}{}, nil
}

// Audit implements catalog.Audited.
func (c NoteRotation) Audit(tx *catalog.Tx, _ struct{}) {
	tx.Record(catalog.Act{Action: "hub.rotate-key", Detail: c.Step + ": key files now accept " + strings.Join(c.Keys, " and ")})
}
