package purging

import (
	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/trash"
)

func init() { catalog.RegisterCommand(catalog.V2, "Expire", Expire{}) }

// Expire is one bounded step of purging the files that retention.Expiry chose under Rule, as of the command numbered Checked.
// Like BeginPurge, it confirms that the choice still stands. It also confirms that the rule is still in force.
// It skips a file that has been committed again since.
type Expire struct {
	Repo    catalog.RepoID
	Rule    policies.Rule
	Checked uint64
	SHA256s []catalog.SHA256
}

// Apply implements Command.
func (c Expire) Apply(tx *catalog.Tx) (out Purged, _ error) {
	repo, exists := repos.ByID(tx.View, c.Repo)
	if rule, _ := policies.RuleOf(tx.View, repo); !exists || rule != c.Rule || rule == (policies.Rule{}) || refsChangedSince(tx, repo, c.Checked) {
		return out, repos.ErrStaleCheck
	}
	for _, sum := range c.SHA256s[:min(len(c.SHA256s), largefiles.MaxLargeFiles)] {
		if f, _ := largefiles.Get(tx.View, c.Repo, sum); f.LastAdded <= c.Checked {
			out.Add(largefiles.Purge(tx, c.Repo, sum, largefiles.Removal{Rule: c.Rule}))
		}
		out.Done++
		if tx.SpentOnScattered() {
			break
		}
	}
	if out.Files > 0 {
		trash.NotePurge(tx, repo, out.Freed)
		trash.RememberPurged(tx, 0, c.Repo, c.Checked)
	}
	return out, nil
}

// Audit implements catalog.Audited. A writer can make a rule take files at every cleanup pass, so the entry is routine.
func (c Expire) Audit(tx *catalog.Tx, out Purged) {
	repos.RecordRoutine(tx, 0, c.Repo, trash.PurgeAction, "files %d, bytes %d, by the rule that keeps %s", out.Files, out.Bytes, c.Rule)
}
