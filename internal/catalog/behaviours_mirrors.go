package catalog

const (
	// MirrorsShareTrouble lets the gateway that imports into a mirror tell the others that the upstream is failing: see mirrors.Claim.
	MirrorsShareTrouble = V7
	// LossIsToldFromAbsence lets a query ask for only the files that stay lost when every node is back: see files.LostFiles.
	LossIsToldFromAbsence = V7
	// MirrorsKeepTheirRevisions has a mirror remember every branch and tag that was read, for as long as its deletion can be undone.
	MirrorsKeepTheirRevisions = V7
	// ForwardMovesKeepHistory records that a branch was overwritten with one of its descendants: see freshness.Reassigned.
	ForwardMovesKeepHistory = V7
	// MirrorsKeepDates records when the upstream made the commit of each branch and tag: see mirrors.Revision.
	MirrorsKeepDates = V7
)
