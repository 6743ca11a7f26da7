package catalog

// What version 5 changed.
const (
	// PurgesOutlastOtherChanges keeps a purged file from coming back through an outsider's pull request, or through the undo
	// of another change whose history names it.
	PurgesOutlastOtherChanges = V5
	// UndosMarkRegularFiles has an undo protect the regular files that it brings back from a purge of equal large files.
	UndosMarkRegularFiles = V5
	// PurgesIgnoreOtherUndos keeps a purge one change while another change to its repository is being undone.
	PurgesIgnoreOtherUndos = V5
)
