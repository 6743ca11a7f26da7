package catalog

// SentBytesOutlastCommits lets no commit end the care for the bytes that an upload has sent, not even one by the same user: see files/sent.go.
const SentBytesOutlastCommits = V7
