package catalog

// ReleasesNoteWhatRuns lets a release say whether the tag's followers have loaded the one that it replaces.
const ReleasesNoteWhatRuns = V7

// FindingsAreKept stores what a gateway has found in a file's bytes, until the file's record is deleted.
const FindingsAreKept = V7
