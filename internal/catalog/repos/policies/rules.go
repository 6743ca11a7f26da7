package policies

import (
	"fmt"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
)

// Rule is a retention rule. It says which large files of a repository's history stay.
// A file stays if either part keeps it. The zero Rule keeps everything.
type Rule struct {
	Last   int           `json:"last"`      // keeps each branch as it stood after each of its last pushes
	Within time.Duration `json:"within_ns"` // keeps whatever a branch or a tag has had in this much time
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
	catalog.RegisterQuery(catalog.V2, "GetRule", GetRule{})
}

// RuleOf returns the rule in force for a repository. own is false if that is its owner's default. No rule covers a bucket.
func RuleOf(v *catalog.View, repo repos.Repo) (_ Rule, own bool) {
	if repo.Type == repos.Bucket {
		return Rule{}, true
	}
	rule, own := rules.Get(v, catalog.IDKey(repo.ID))
	if !own {
		rule, _ = rules.Get(v, catalog.IDKey(repo.Owner))
	}
	return rule, own
}

// GetRule reads the rule in force for a repository or, if Repo is zero, an owner's default. The caller checks access.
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
	rule, own := RuleOf(v, repos.Repo{ID: q.Repo, Owner: q.Owner})
	return InForce{rule, own}, nil
}

// SetRule sets a repository's rule or, if Repo is zero, an owner's default. A nil Rule removes it.
type SetRule struct {
	User  catalog.UserID
	Repo  catalog.RepoID
	Owner catalog.UserID
	Rule  *Rule
}

// Check refuses a malformed rule, and a user who may not set it. Setting a repository's rule needs write access, as purging its
// files does. Setting a default needs an admin of the owner.
func (c SetRule) Check(v *catalog.View) error {
	if c.Rule != nil && (c.Rule.Last < 0 || c.Rule.Within < 0) {
		return catalog.Refuse(catalog.Invalid, "a rule cannot keep a negative number of pushes, or a negative time")
	}
	if c.Repo != 0 {
		_, err := repos.OpenAs(v, c.User, c.Repo, accounts.Write)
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

// Audit implements catalog.Audited.
func (c SetRule) Audit(tx *catalog.Tx, _ struct{}) {
	detail := "no rule"
	if c.Rule != nil {
		detail = "keeps " + c.Rule.String()
	}
	repos.RecordForRepoOrOwner(tx, c.User, c.Repo, c.Owner, "retention.set", detail)
}
