package repos

// This file helps commands to write audit entries about a repository.

import (
	"fmt"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
)

// Act starts an audit entry about the repository.
func (r Repo) Act(user catalog.UserID, action, detail string) catalog.Act {
	return catalog.Act{User: user, Action: action, Detail: detail,
		Repo: r.ID, RepoName: r.TypedName(), Owner: r.Owner, Creator: r.Creator}
}

// TypedName is the repository's name as the audit trail has it, such as model/admin/bert.
func (r Repo) TypedName() string { return string(r.Type) + "/" + r.Name }

// Record adds an audit entry about a repository that exists.
func Record(tx *catalog.Tx, user catalog.UserID, id catalog.RepoID, action, format string, args ...any) {
	repo, _ := ByID(tx.View, id)
	tx.Record(repo.Act(user, action, fmt.Sprintf(format, args...)))
}

// RecordRoutine is Record for everyday work. See catalog.Act.Routine.
func RecordRoutine(tx *catalog.Tx, user catalog.UserID, id catalog.RepoID, action, format string, args ...any) {
	repo, _ := ByID(tx.View, id)
	act := repo.Act(user, action, fmt.Sprintf(format, args...))
	act.Routine = true
	tx.Record(act)
}

// RecordForRepoOrOwner adds an audit entry about a repository or, if repo is zero, about all of an owner's repositories.
func RecordForRepoOrOwner(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, owner catalog.UserID, action, detail string) {
	if repo != 0 {
		Record(tx, user, repo, action, "%s", detail)
	} else {
		tx.Record(catalog.Act{User: user, Action: action, Owner: owner, Detail: accounts.ByID(tx.View, owner).Name + ": " + detail})
	}
}

// BeforeCommand returns a repository as it was before the running command, which must have changed or deleted that row and no other.
func BeforeCommand(tx *catalog.Tx) (old Repo) {
	for _, w := range repoRows.Written(tx) {
		old = *w.Old
	}
	return old
}

// Visibility is "private" or "public".
func Visibility(private bool) string {
	if private {
		return "private"
	}
	return "public"
}
