package files

// This file keeps what gateways have found in the bytes of files, so that those are not read from the hosts again.

import (
	"granary/internal/catalog"
	"granary/internal/format/checkpoint"
)

func init() { catalog.RegisterCommand(catalog.V7, "NoteFindings", NoteFindings{}) }

// Examined is what a file's bytes say when they are read as one kind of file.
type Examined struct {
	SHA256  catalog.SHA256
	Kind    checkpoint.Kind
	Finding checkpoint.Finding
}

// findings has a row for as long as fileRows does.
var findings = catalog.NewTable[Examined](0xe7).AddedIn(catalog.V7).ByRepo() // repository, SHA-256

// MaxFindingMemory bounds the findings that are kept. A file with a larger one is read each time.
const MaxFindingMemory = 32 << 10

// NoteFindings records findings about a repository's committed files.
type NoteFindings struct {
	Repo  catalog.RepoID
	Files []Examined
}

// Apply implements Command.
func (c NoteFindings) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, f := range c.Files {
		if f.Finding.Memory() <= MaxFindingMemory && IsCommitted(tx.View, c.Repo, f.SHA256) {
			findings.Put(tx, Key(c.Repo, f.SHA256), f)
		}
	}
	return struct{}{}, nil
}

// FindingOf returns what has been found in a file, if it has been examined as that kind.
func FindingOf(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256, kind checkpoint.Kind) (checkpoint.Finding, bool) {
	row, exists := findings.Get(v, Key(repo, sum))
	if !exists || row.Kind != kind {
		return checkpoint.Finding{}, false
	}
	return row.Finding, true
}

func forgetFinding(tx *catalog.Tx, k catalog.Key) {
	if tx.Has(catalog.FindingsAreKept) {
		findings.Delete(tx, k)
	}
}
