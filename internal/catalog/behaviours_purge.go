package catalog

// What version 5 changed about purges, tags and quotas.
const (
	// DeletedTagsHoldForTheGrace keeps a squash from releasing the commits of deleted tags, and has cleanup go through those in steps.
	DeletedTagsHoldForTheGrace = V5
)
