package catalog

// What version 5 changed about commits.
const (
	// FileDeletionsSpareFolders keeps the deletion of a file from dropping what the same commit writes into a folder of that name.
	FileDeletionsSpareFolders = V5
	// CommitsLandOnce judges a commit by all its user's receipts, and keeps one also for a commit that changes nothing: see committing/repeats.go.
	CommitsLandOnce = V5
)
