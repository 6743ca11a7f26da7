package catalog

// PushesNoteUnchangedFiles records in a commit of `granary push` which files it sent unchanged: see revisions.Commit.
const PushesNoteUnchangedFiles = V7
