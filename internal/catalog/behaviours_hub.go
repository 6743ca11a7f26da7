package catalog

const (
	// ListingsAreRecorded makes the catalog remember when a token last listed a revision, which is how gateways judge
	// the partial reads of a process that has no cookies.
	ListingsAreRecorded = V3
	// ReplacedSizeIsKnown lets a gateway ask for the size of the file that another replaced, and not only for the time.
	ReplacedSizeIsKnown = V3
	// CommitsNameTheirSender lets a commit describe the process that sent it, so that the catalog recognises one that
	// is sent again.
	CommitsNameTheirSender = V3
	// FormerReadersAreKnown makes the catalog remember who could read a repository until lately, so that their
	// downloads fail and do not fall back to an old copy.
	FormerReadersAreKnown = V3
	// DeviceClaimsCarrySecret makes a device that collects its token show the catalog the secret behind its code.
	DeviceClaimsCarrySecret = V3
	// MemberChangesNameOldRole lets a change of a member's role be refused if the role is not the one that the caller saw.
	MemberChangesNameOldRole = V3
)
