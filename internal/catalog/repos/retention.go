package repos

import (
	"fmt"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/format/gitobj"
)

// Rule says which large files of a repository's history stay. A file stays if either part keeps it.
// The zero Rule keeps everything.
type Rule struct {
	Last   int           `json:"last"`      // each branch as it stood after each of its last pushes
	Within time.Duration `json:"within_ns"` // whatever a branch has had in this much time
}

// String says what the rule keeps.
func (r Rule) String() string {
	var parts []string
	if r.Last == 1 {
		parts = append(parts, "the last push")
	} else if r.Last > 1 {
		parts = append(parts, fmt.Sprintf("the last %d pushes", r.Last))
	}
	if day := 24 * time.Hour; r.Within > day && r.Within%day == 0 {
		parts = append(parts, fmt.Sprintf("the last %d days", r.Within/day))
	} else if r.Within > 0 {
		parts = append(parts, "the last "+r.Within.String())
	}
	if parts == nil {
		return "everything"
	}
	return strings.Join(parts, " and ")
}

// Repositories and accounts draw their ids from one counter, so they can share the table.
var rules = catalog.NewNamesTable[Rule](0xb1).AddedIn(catalog.V2) // repository or owner

func init() {
	catalog.RegisterCommand(catalog.V2, "SetRule", SetRule{})
	catalog.RegisterCommand(catalog.V2, "Expire", Expire{})
	catalog.RegisterQuery(catalog.V2, "GetRule", GetRule{})
}

// RuleOf is the rule in force for a repository, and whether it is its own and not its owner's default.
func RuleOf(v *catalog.View, repo Repo) (_ Rule, own bool) {
	rule, own := rules.Get(v, catalog.IDKey(repo.ID))
	if !own {
		rule, _ = rules.Get(v, catalog.IDKey(repo.Owner))
	}
	return rule, own
}

// noteLeft sets Commit.Left.
func noteLeft(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid) {
	c, _ := commitByID(tx.View, repo, id)
	c.Left = tx.Now
	commits.Put(tx, catalog.IDKey(repo).Bytes(id[:]), c)
}

// inheritKeepAll exempts a duplicate from its owner's default if its source is exempt. It takes no rule that removes anything.
func inheritKeepAll(tx *catalog.Tx, source Repo, duplicate catalog.RepoID) {
	if rule, own := RuleOf(tx.View, source); own && rule == (Rule{}) {
		rules.Put(tx, catalog.IDKey(duplicate), rule)
	}
}

// GetRule reads a repository's rule, or if Repo is zero an owner's default. The caller checks access.
type GetRule struct {
	Repo  catalog.RepoID
	Owner catalog.UserID
}

// InForce is the answer of GetRule.
type InForce struct {
	Rule Rule
	Own  bool // it was set for the repository itself
}

// Run implements Query.
func (q GetRule) Run(v *catalog.View) (InForce, error) {
	rule, own := RuleOf(v, Repo{ID: q.Repo, Owner: q.Owner})
	return InForce{rule, own}, nil
}

// SetRule sets a repository's rule, or if Repo is zero an owner's default. A nil Rule removes it.
type SetRule struct {
	User  catalog.UserID
	Repo  catalog.RepoID
	Owner catalog.UserID
	Rule  *Rule
}

// Check refuses a malformed rule, and a user who may not purge. A default also needs the owner's admin.
func (c SetRule) Check(v *catalog.View) error {
	if c.Rule != nil && (c.Rule.Last < 0 || c.Rule.Within < 0) {
		return catalog.Refuse(catalog.Invalid, "a rule cannot keep a negative number of pushes, or a negative time")
	}
	if c.Repo != 0 {
		_, err := openRepo(v, c.User, c.Repo, accounts.Write)
		return err
	}
	if accounts.IdentityOf(v, c.User).AccessIn(c.Owner) < accounts.Admin {
		return catalog.Refuse(catalog.Forbidden, "only an admin of %s may set its default rule", accounts.ByID(v, c.Owner).Name)
	}
	return nil
}

// Apply implements Command.
func (c SetRule) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	if err := c.Check(tx.View); err != nil {
		return none, err
	}
	k := catalog.IDKey(c.Repo)
	if c.Repo == 0 {
		k = catalog.IDKey(c.Owner)
	}
	if c.Rule == nil {
		rules.Delete(tx, k)
	} else {
		rules.Put(tx, k, *c.Rule)
	}
	return none, nil
}

// Expire is one bounded step of purging the files that Expiry.Plan chose under Rule, as of command Checked.
// It confirms that choice as PurgeChecked does (see heads.go), and that the rule is still in force.
// It passes over a file that has been committed since.
type Expire struct {
	Repo    catalog.RepoID
	Rule    Rule
	Checked uint64
	SHA256s []catalog.SHA256
}

// Apply implements Command.
func (c Expire) Apply(tx *catalog.Tx) (out Purged, _ error) {
	repo, exists := ByID(tx.View, c.Repo)
	if rule, _ := RuleOf(tx.View, repo); !exists || rule != c.Rule || rule == (Rule{}) || refsChangedSince(tx, repo, c.Checked) {
		return out, errStaleCheck
	}
	for _, sum := range c.SHA256s[:min(len(c.SHA256s), MaxLargeFiles)] {
		if f, _ := largeFiles.Get(tx.View, files.Key(c.Repo, sum)); f.LastAdded <= c.Checked {
			out.Add(removeLarge(tx, c.Repo, sum, Removal{Rule: c.Rule}))
		}
		out.Done++
		if tx.Spent() {
			break
		}
	}
	if out.Files > 0 {
		notePurge(tx, repo, out.Freed)
		rememberPurged(tx, 0, c.Repo, c.Checked)
	}
	return out, nil
}
