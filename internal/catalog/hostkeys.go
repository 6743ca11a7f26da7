package catalog

// HostKeys are the serial numbers of one host's keys. They are kept by name,
// since a key is issued before its host is added and must stay void after it is removed.
type HostKeys struct {
	Least  uint64 // earlier keys are void; Node.Key repeats it
	Issued uint64 // the latest, which the host may not have yet
}

var hostKeys = newTable[HostKeys](0x2b).addedIn(V2) // name

func init() {
	registerCommand(V2, "RaiseHostKeys", RaiseHostKeys{})
	registerQuery(V2, "GetHostKeys", GetHostKeys{})
}

// HostKeys returns zeros for a host that has only ever had a key of the first release.
func (v *View) HostKeys(name string) HostKeys {
	keys, _ := hostKeys.get(v, key(name))
	return keys
}

// RaiseHostKeys notes that a key was issued, or makes earlier ones void. It never lowers a serial.
type RaiseHostKeys struct {
	Name string
	To   HostKeys
}

// Apply implements Command.
func (c RaiseHostKeys) Apply(tx *Tx) (struct{}, error) {
	n, unknown := tx.nodeNamed(c.Name)
	if !nodeName.MatchString(c.Name) || unknown == nil && n.Role != Host {
		return struct{}{}, refuse(Invalid, "%.64q is not the name of a host", c.Name)
	}
	keys := tx.HostKeys(c.Name)
	keys.Least = max(keys.Least, c.To.Least)
	keys.Issued = max(keys.Issued, c.To.Issued, keys.Least)
	hostKeys.put(tx, key(c.Name), keys)
	if unknown == nil {
		n.Key = keys.Least
		tx.putNode(n)
	}
	return struct{}{}, nil
}

// GetHostKeys reads a host's serials.
type GetHostKeys struct{ Name string }

// Run implements Query.
func (q GetHostKeys) Run(v *View) (HostKeys, error) { return v.HostKeys(q.Name), nil }
