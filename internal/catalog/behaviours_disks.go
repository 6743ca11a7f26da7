package catalog

// What version 5 changed about hosts' disks.
const (
	// FullHostsAreKnown records which hosts are full, and loosens the cap on failure domains for them.
	FullHostsAreKnown = V5
)
