package catalog

// UnfinishedWorkIsNoted lets a leader put off the background work in which an earlier one died: see storage/unfinished.go.
const UnfinishedWorkIsNoted = V7
