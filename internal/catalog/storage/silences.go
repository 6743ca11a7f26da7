package storage

import (
	"time"

	"granary/internal/catalog"
)

// Silence is how long leaders have watched a host fail to answer. It stores durations and not
// dates, so neither a wrong clock nor time in which the hub was down counts against the host.
type Silence struct {
	Total   time.Duration
	Counted time.Duration // the part of Total that counts towards declaring the host lost
}

var silences = catalog.NewTable[map[catalog.NodeID]Silence](0x31)

func init() { catalog.RegisterCommand(catalog.V1, "NoteSilences", NoteSilences{}) }

// NoteSilences replaces what the next leader will be told of silent hosts.
type NoteSilences struct{ Hosts map[catalog.NodeID]Silence }

// Apply implements Command.
func (c NoteSilences) Apply(tx *catalog.Tx) (struct{}, error) {
	silences.Put(tx, nil, c.Hosts)
	return struct{}{}, nil
}

// Silences returns what NoteSilences last recorded.
func Silences(v *catalog.View) map[catalog.NodeID]Silence {
	hosts, _ := silences.Get(v, nil)
	return hosts
}
