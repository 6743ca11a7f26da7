package catalog

const (
	// HostTrials makes the catalog record a trial for each host that loses a shard, and the roster say that such a
	// host is Avoided. Before, only the leader that saw the loss knew of it, and it reported the host as down.
	HostTrials = V3

	// UnclaimedBackupsStay makes the catalog keep a backup that lost commands took until the operator gives it up,
	// however old it is and however late it is found.
	UnclaimedBackupsStay = V3
)
