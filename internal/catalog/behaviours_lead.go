package catalog

// What version 5 changed.
const (
	// PurgesOutlastOtherChanges keeps a purged file from coming back through an outsider's pull request, or through the undo
	// of another change whose history names it.
	PurgesOutlastOtherChanges = V5
)
