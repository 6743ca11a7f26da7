package hubapi

import "regexp"

// MaxLostFiles is the most files of which one request may ask whether they are lost.
const MaxLostFiles = 64

// ImportSummary is the summary of each commit that copies a commit of another hub's repository.
func ImportSummary(repo, commit string) string { return "Import " + repo + " at " + commit }

// ImportedFrom matches an ImportSummary, and captures the repository's name.
var ImportedFrom = regexp.MustCompile(`^Import (\S+) at [0-9a-f]{40}$`)

// Kinship says how one commit stands to another.
type Kinship int

const (
	// Unrelated is any commit that is not in the other's history.
	Unrelated Kinship = iota
	// ImportedBefore is an ancestor that an import made. It may be of any branch of the source, since an import puts all on one line.
	ImportedBefore
	// Ancestor is any other commit in the history, or the commit itself.
	Ancestor
)
