package freshness

// A catalog that has lost commands cannot know which files they put at which URLs, and a client may be in the middle of one. So
// the loss counts as a reassignment of every name.

import "granary/internal/catalog"

// lossKey is shorter than the key of any name.
var lossKey = catalog.Key{'l'}

func init() { catalog.RegisterCommand(catalog.V7, "NoteLoss", NoteLoss{}) }

// NoteLoss records a restore or an accepted loss, before any client is served again.
type NoteLoss struct {
	// Floor is above the number of any lost command. Clients hold such numbers in their cookies, so the catalog goes on from there.
	Floor uint64
}

// Apply implements Command.
func (c NoteLoss) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	tx.Meta().LastCommand = max(tx.Meta().LastCommand, c.Floor)
	reassignments.Put(tx, lossKey, Reassigned{Time: tx.Now, Command: tx.Meta().LastCommand})
	return none, nil
}
