package storage

import "granary/internal/catalog"

// HostKeys are the serial numbers of one host's keys. They are kept by name,
// since a key is issued before its host is added and must stay void after it is removed.
type HostKeys struct {
	Least  uint64 // keys with a lower serial are refused; Node.Key has a copy of it
	Issued uint64 // the latest, which the host may not have yet
}

var hostKeys = catalog.NewTable[HostKeys](0x2b).AddedIn(catalog.V2) // name

func init() {
	catalog.RegisterCommand(catalog.V2, "RaiseHostKeys", RaiseHostKeys{})
	catalog.RegisterQuery(catalog.V2, "GetHostKeys", GetHostKeys{})
}

// HostKeysOf reads a host's serials. They are zero if it has only ever had a key of the first release.
func HostKeysOf(v *catalog.View, name string) HostKeys {
	keys, _ := hostKeys.Get(v, catalog.Key(name))
	return keys
}

// RaiseHostKeys notes that a key was issued, or makes earlier ones void. It never lowers a serial.
type RaiseHostKeys struct {
	Name string
	To   HostKeys
}

// Apply implements Command.
func (c RaiseHostKeys) Apply(tx *catalog.Tx) (struct{}, error) {
	n, unknown := nodeNamed(tx.View, c.Name)
	if !nodeName.MatchString(c.Name) || unknown == nil && n.Role != Host {
		return struct{}{}, catalog.Refuse(catalog.Invalid, "%.64q is not the name of a host", c.Name)
	}
	keys := HostKeysOf(tx.View, c.Name)
	keys.Least = max(keys.Least, c.To.Least)
	keys.Issued = max(keys.Issued, c.To.Issued, keys.Least)
	hostKeys.Put(tx, catalog.Key(c.Name), keys)
	if unknown == nil {
		n.Key = keys.Least
		putNode(tx, n)
	}
	return struct{}{}, nil
}

// GetHostKeys reads a host's serials.
type GetHostKeys struct{ Name string }

// Run implements Query.
func (q GetHostKeys) Run(v *catalog.View) (HostKeys, error) { return HostKeysOf(v, q.Name), nil }
