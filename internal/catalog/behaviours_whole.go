package catalog

const (
	// UploadsAreAnnounced decides by an upload's preuploads whether it has ended: see committing/announcements.go.
	UploadsAreAnnounced = V7
	// UndosRespectLaterReleases has an undo ask for force if its ref was deleted after later changes, and keeps a rollback
	// from returning to a release that was undone: see undoing/ref.go.
	UndosRespectLaterReleases = V7
)
