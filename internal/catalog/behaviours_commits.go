package catalog

// What version 5 changed about commits.
const (
	// FileDeletionsSpareFolders keeps the deletion of a file from dropping what the same commit writes into a folder of that name.
	FileDeletionsSpareFolders = V5
)
