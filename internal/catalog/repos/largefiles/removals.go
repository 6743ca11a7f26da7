package largefiles

import (
	"fmt"
	"iter"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/quotas"
)

// Removal says why a file that commits still list cannot be read. It is zero for a file that the first release purged.
type Removal struct {
	Time time.Time
	Path string // where the file was first pushed
	By   string // who purged it, or "" if the retention rule did
	Rule policies.Rule
	// Command is the number of the command that purged the file. It is zero for a purge before version 5.
	Command uint64 `cbor:",omitzero" since:"5"`
	// Origin is set if the file counted as an outsider's.
	Origin quotas.Origin `cbor:",omitzero" since:"5"`
	// Undo is the id of the change whose undo would bring the file back, or zero. It is not stored: see trash.FindUndo.
	Undo uint64 `cbor:"-"`
}

// A row stays for as long as any page names the file. It is ignored while the file can be read, having been committed again.
var removals = catalog.NewTable[Removal](0xb0).AddedIn(catalog.V2).ByRepo() // repository, SHA-256

func init() { catalog.RegisterQuery(catalog.V2, "GetRemovals", GetRemovals{}) }

// Explain is the sentence that a caller gets in place of the file of this name.
func (r Removal) Explain(name string) string {
	deleted := "permanently deleted it on " + r.Time.UTC().Format(time.DateOnly)
	if r.Undo != 0 {
		deleted = fmt.Sprintf("deleted it on %s. An admin can still bring it back with `granary undo %d`", r.Time.UTC().Format(time.DateOnly), r.Undo)
	}
	why := "it was permanently deleted"
	if r.By != "" {
		why = r.By + " " + deleted
	} else if r.Rule != (policies.Rule{}) {
		why = fmt.Sprintf("the retention rule, which keeps %s, %s", r.Rule, deleted)
	}
	return name + " was removed: " + why
}

// RemovalOf says why a file that cannot be read was purged.
func RemovalOf(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) Removal {
	why, _ := removals.Get(v, files.Key(repo, sum))
	return why
}

// Freed is what a purge or a release has taken out of a repository.
type Freed struct {
	Files       int
	Bytes       int64 // the files' size
	StoredBytes int64 // of bundles that nothing else uses, which cleanup will take
}

// Add adds what another step has freed.
func (f *Freed) Add(more Freed) {
	f.Files += more.Files
	f.Bytes += more.Bytes
	f.StoredBytes += more.StoredBytes
}

// purgeFile gives up the bytes of a file in bundles, if the repository still has them.
func purgeFile(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) Freed {
	before := tx.Meta().LogicalBytes
	if !files.IsCommitted(tx.View, repo, sum) {
		return Freed{}
	}
	stored := files.Purge(tx, repo, sum)
	return Freed{1, before - tx.Meta().LogicalBytes, stored}
}

// Purge gives up the bytes of a large file that commits still list, and records why. It does nothing to a file that has no Row.
// It does not look at Row.Regular, so the caller must spare such files.
func Purge(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256, why Removal) Freed {
	f, large := Get(tx.View, repo, sum)
	if !large {
		return Freed{}
	}
	freed := purgeFile(tx, repo, sum)
	if freed.Files > 0 {
		if tx.Has(catalog.PushesOutlastHistory) && why.Rule == (policies.Rule{}) {
			files.ForgetHolders(tx, repo, sum)
		}
		why.Time, why.Path = tx.Now, f.Path
		if tx.Has(catalog.PurgesOutlastOtherChanges) {
			why.Command = tx.Meta().LastCommand
		}
		if tx.Has(catalog.ProposalsFollowTheirFiles) {
			why.Origin = quotas.Withdraw(tx, repo, sum, freed.Bytes, repos.OwnerOf)
		}
		removals.Put(tx, files.Key(repo, sum), why)
	}
	return freed
}

// JustPurged yields the files that the running command has purged.
func JustPurged(tx *catalog.Tx) iter.Seq[catalog.SHA256] {
	return func(yield func(catalog.SHA256) bool) {
		for k := range removals.Written(tx) {
			if !yield(catalog.SHA256(k[8:])) {
				return
			}
		}
	}
}

// GetRemovals asks which of some files that commits list have been purged. It may be cached by Versions.Names.
type GetRemovals struct {
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
}

// Run answers with those that cannot be read.
func (q GetRemovals) Run(v *catalog.View) (map[catalog.SHA256]Removal, error) {
	out := map[catalog.SHA256]Removal{}
	for _, sum := range q.SHA256s {
		if !files.IsCommitted(v, q.Repo, sum) {
			out[sum] = RemovalOf(v, q.Repo, sum)
		}
	}
	return out, nil
}
