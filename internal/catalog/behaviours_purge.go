package catalog

// What version 5 changed about purges, tags and quotas.
const (
	// DeletedTagsHoldForTheGrace keeps a squash from releasing the commits of deleted tags, and has cleanup go through those in steps.
	DeletedTagsHoldForTheGrace = V5
	// NewIDsSpareRefs keeps a new commit id, or an imported one, from starting with the name of a branch or tag.
	NewIDsSpareRefs = V5
	// ProposalsStayApart keeps outsiders' bytes apart from the owner's through an undelete, a move, and the closing of one of
	// several pull requests that have them.
	ProposalsStayApart = V5
	// QuotasAreNotToldToOutsiders leaves the owner's quota out of the refusal of an outsider's commit.
	QuotasAreNotToldToOutsiders = V5
)
