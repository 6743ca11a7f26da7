package catalog

import "time"

// Silence is how long leaders have watched a host fail to answer. It holds lengths and not
// dates, so neither a wrong clock nor time in which the hub was down counts against the host.
type Silence struct {
	Total   time.Duration
	Counted time.Duration // the part that counts towards being lost
}

var silences = newTable[map[NodeID]Silence](0x31)

func init() { registerCommand(V1, "NoteSilences", NoteSilences{}) }

// NoteSilences replaces what the next leader will be told of silent hosts.
type NoteSilences struct{ Hosts map[NodeID]Silence }

// Apply implements Command.
func (c NoteSilences) Apply(tx *Tx) (struct{}, error) {
	silences.put(tx, nil, c.Hosts)
	return struct{}{}, nil
}

// Silences returns what was last noted.
func (v *View) Silences() map[NodeID]Silence {
	hosts, _ := silences.get(v, nil)
	return hosts
}
