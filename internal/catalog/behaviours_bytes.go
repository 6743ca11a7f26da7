package catalog

const (
	// LossesReassignNames counts a restore or an accepted loss as a change of every file: see freshness/losses.go.
	LossesReassignNames = V7
	// PathsAreForgottenApart keeps a bucket's forgotten path from counting against its other paths: see buckets/earlier.go.
	PathsAreForgottenApart = V7
	// MergesNeedTheirBase refuses a merge that would leave out changes from which its pull request started: see discussions/base.go.
	MergesNeedTheirBase = V7
	// MirrorsInheritAge records how old an upstream's answer was, if that hub is itself a mirror: see mirrors.Note.
	MirrorsInheritAge = V7
)
