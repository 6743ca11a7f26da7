package purging

// This file has the commands by which a cluster purges before version 5. Each step is checked by itself, so a purge
// can be refused after its first.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
)

func init() {
	catalog.RegisterCommand(catalog.V1, "Purge", Purge{})
	catalog.RegisterCommand(catalog.V2, "PurgeChecked", PurgeChecked{})
}

// Purge is one step of a purge in logs of version 1. It is refused where a check is needed.
type Purge struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
}

// Apply implements Command.
func (c Purge) Apply(tx *catalog.Tx) (Purged, error) {
	repo, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return Purged{}, err
	}
	needsCheck := revisions.HasTags(tx.View, c.Repo) && tx.Has(catalog.PurgesAreChecked)
	if needsCheck || len(policies.ProtectionsOf(tx.View, repo)) > 0 {
		return Purged{}, repos.ErrStaleCheck
	}
	return c.step(tx, repo, 0), nil
}

func (c Purge) step(tx *catalog.Tx, repo repos.Repo, request uint64) (out Purged) {
	why := largefiles.Removal{By: accounts.ByID(tx.View, c.User).Name}
	for _, sum := range c.SHA256s[:min(len(c.SHA256s), largefiles.MaxLargeFiles)] {
		out.Add(largefiles.Purge(tx, c.Repo, sum, why))
		out.Done++
		if tx.Spent() {
			break
		}
	}
	trash.NotePurge(tx, repo, out.Freed)
	trash.RememberPurged(tx, c.User, c.Repo, request)
	return out
}

// Audit implements catalog.Audited, for PurgeChecked too.
func (c Purge) Audit(tx *catalog.Tx, out Purged) { auditPurge(tx, c.User, c.Repo, out.Freed) }

// PurgeChecked is Purge for a caller that has found no ref which needs the files,
// in trees that it began to read after the command numbered Checked had run.
type PurgeChecked struct {
	Purge
	Checked uint64
	Request uint64 // as in DropFiles
}

// Apply implements Command.
func (c PurgeChecked) Apply(tx *catalog.Tx) (Purged, error) {
	repo, err := repos.OpenAs(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return Purged{}, err
	}
	if refsChangedSince(tx, repo, c.Checked) {
		return Purged{}, repos.ErrStaleCheck
	}
	for _, sum := range c.SHA256s[:min(len(c.SHA256s), largefiles.MaxLargeFiles)] {
		if f, _ := largefiles.Get(tx.View, c.Repo, sum); f.LastAdded > c.Checked {
			return Purged{}, repos.ErrStaleCheck
		}
	}
	return c.step(tx, repo, c.Request), nil
}
