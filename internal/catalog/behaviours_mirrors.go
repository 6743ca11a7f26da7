package catalog

const (
	// MirrorsShareTrouble lets the gateway that imports into a mirror tell the others that the upstream is failing: see mirrors.Claim.
	MirrorsShareTrouble = V7
)
