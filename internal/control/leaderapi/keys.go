package leaderapi

import (
	"fmt"
	"strings"
)

// Keys says what is left to do about key files.
type Keys struct {
	// Shared names the stagers and gateways that have the cluster's key, and so may do everything.
	Shared []string `json:"hold_cluster_key,omitempty"`
	// Rotating is set while the leader accepts both an old and a new key.
	Rotating bool `json:"rotating,omitempty"`
}

// Warnings tells the operator the next step.
func (k Keys) Warnings() (all []string) {
	if k.Rotating {
		all = append(all, "The cluster's key is being rotated, and the old one still opens everything. `granary key check` gives the next step.")
	}
	if len(k.Shared) > 0 {
		all = append(all, fmt.Sprintf("The cluster's key, which opens everything, is on %s. Give each its own with `granary key issue`.", Few(k.Shared)))
	}
	return all
}

// Few lists the first five names, and says how many more there are.
func Few(names []string) string {
	const most = 5
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
