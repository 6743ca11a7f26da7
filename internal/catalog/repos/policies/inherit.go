package policies

// This file keeps a repository from losing files to a new owner's default rule, when it is copied or moved.

import (
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/format/refname"
)

// InheritKeepAll gives a duplicate its source's own rule if that keeps everything, so that the duplicate
// is exempt from its owner's default too. A rule that removes anything is not inherited.
func InheritKeepAll(tx *catalog.Tx, source repos.Repo, duplicate catalog.RepoID) {
	if rule, own := RuleOf(tx.View, source); own && rule == (Rule{}) {
		rules.Put(tx, catalog.IDKey(duplicate), rule)
	}
}

// AdoptOwners gives a repository its own copy of the retention rule and the protections that it has from its owner. It is
// called before an operator hands the repository to another owner. The operator cannot see those settings, and without them the
// new owner's rule could purge files that they have kept.
func AdoptOwners(tx *catalog.Tx, repo repos.Repo) {
	rule, _ := RuleOf(tx.View, repo)
	rules.Put(tx, catalog.IDKey(repo.ID), rule)
	for _, p := range ProtectionsOf(tx.View, repos.Repo{Owner: repo.Owner}) {
		makeOwn(tx, repo.ID, p)
	}
}

// makeOwn copies one of an owner's protections to a repository.
func makeOwn(tx *catalog.Tx, repo catalog.RepoID, p Protection) {
	p.Owner = 0
	protectionRows.Put(tx, catalog.IDKey(repo).Str(p.Pattern), p)
}

// KeepHistoryOnMove sees to it that a repository loses no more to retention under its new owner than it did under the old one.
// It does so by giving the repository its old rule, and its old owner's protections of branches, as its own. The new owner's
// default was chosen without seeing what it would take from this repository.
func KeepHistoryOnMove(tx *catalog.Tx, moved repos.Repo, from catalog.UserID) {
	after, _ := RuleOf(tx.View, moved)
	if !tx.Has(catalog.MovesKeepRetention) || after == (Rule{}) {
		return
	}
	before, _ := RuleOf(tx.View, repos.Repo{ID: moved.ID, Owner: from})
	if before != after {
		rules.Put(tx, catalog.IDKey(moved.ID), before)
	}
	if before == (Rule{}) {
		return
	}
	for _, p := range ProtectionsOf(tx.View, repos.Repo{Owner: from}) {
		if strings.HasPrefix(p.Pattern, refname.BranchPrefix) { // only a branch's protection keeps history from the rule
			makeOwn(tx, moved.ID, p)
		}
	}
}
