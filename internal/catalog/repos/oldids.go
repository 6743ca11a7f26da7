package repos

// This file fills the tables of ids.go with what releases before version 3 left behind.
//
// That is too much for the command that raises the version, so Release does it in steps, before it erases anything.
// Meanwhile imported ids answer as they did, and no new one can be claimed.

import (
	"regexp"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog"
	"granary/internal/format/gitobj"
)

// oldIDStages go from the best evidence to the worst. Each reads from a key on until the step is spent, and
// returns the key at which to go on, or nil at its end.
var oldIDStages = []func(tx *catalog.Tx, from catalog.Key) catalog.Key{
	scanning(commits, rememberOwn),
	scanning(scraps, learnFromScrap),
	learnFromTrail,
	scanning(refs, learnFromTag),
}

func init() {
	catalog.OnReaching(catalog.V3, func(tx *catalog.Tx) {
		if _, some := commits.First(tx.View, nil); some {
			tx.Meta().OldIDStage = 1
		}
	})
}

func isLearningOldIDs(v *catalog.View) bool { return v.Meta().OldIDStage != 0 }

// learnOldIDs does one step, and reports whether it has used the step up.
func learnOldIDs(tx *catalog.Tx) (spent bool) {
	for meta := tx.Meta(); isLearningOldIDs(tx.View); {
		tx.ReposChanged()
		next := oldIDStages[meta.OldIDStage-1](tx, catalog.Key(meta.OldIDsFrom))
		meta.OldIDsFrom = cbor.ByteString(next)
		if next != nil {
			return true
		}
		meta.OldIDStage = (meta.OldIDStage + 1) % (len(oldIDStages) + 1)
	}
	return false
}

// scanning makes a stage that visits each row of a table whose keys start with a repository.
func scanning[V any](t catalog.Table[V], visit func(*catalog.Tx, catalog.RepoID, V)) func(*catalog.Tx, catalog.Key) catalog.Key {
	return func(tx *catalog.Tx, from catalog.Key) catalog.Key {
		for k, row := range t.Scan(tx.View, nil, from) {
			if tx.Spent() {
				return k
			}
			visit(tx, catalog.RepoID(k.U64At(0)), row)
		}
		return nil
	}
}

func learnFromScrap(tx *catalog.Tx, repo catalog.RepoID, s scrap) {
	if s.Commit != nil {
		rememberOwn(tx, repo, *s.Commit)
	}
}

func learnFromTag(tx *catalog.Tx, id catalog.RepoID, ref Ref) {
	if imported, ok := importedID(ref.Name); ok {
		repo, _ := ByID(tx.View, id)
		head, _ := commitByID(tx.View, id, ref.Commit)
		rememberImported(tx, Repo{ID: id, Owner: repo.Owner}, imported, head.contents())
	}
}

// learnFromTrail reads the audit trail from the newest entry back. It is the only record of commits and tags that are gone for good.
func learnFromTrail(tx *catalog.Tx, from catalog.Key) catalog.Key {
	const page = 64
	var before uint64
	if len(from) > 0 {
		before = from.U64At(0)
	}
	for {
		acts := catalog.Acts(tx.View, before, page)
		for _, act := range acts {
			learnFromAct(tx, act)
			before = act.Number
		}
		if len(acts) < page {
			return nil
		}
		if tx.Spent() {
			return catalog.IDKey(before)
		}
	}
}

// Version 2 put ids in the details of these actions, at the start or after one of these words.
var (
	actionWithIDs = regexp.MustCompile(`^(commit|repo\.delete|(branch|tag|pull)\.\w+)$`)
	idInDetail    = regexp.MustCompile(`(?:^| at | as | to )([0-9a-f]{40})(?:$|,| on )`)
)

func learnFromAct(tx *catalog.Tx, act catalog.Act) {
	if !actionWithIDs.MatchString(act.Action) {
		return
	}
	learnForebear(tx, act)
	var named gitobj.Oid
	for _, match := range idInDetail.FindAllStringSubmatch(act.Detail, -1) {
		named, _ = parseID(match[1])
		share(tx, wholeHub, named, contents{})
		if !repoIDs.Has(tx.View, idKey(act.Repo, named)) {
			know(tx, act.Repo, named, contents{})
		}
	}
	tag, _, _ := strings.Cut(act.Detail, " ")
	id, imported := importedID(TagPrefix + tag)
	if !imported || act.Action != "tag.create" || sharedIDs.Has(tx.View, idKey(wholeHub, id)) {
		return
	}
	// An older entry overwrites a newer one, so the id keeps its first meaning that can still be told.
	if meaning, _ := sharedIDs.Get(tx.View, idKey(wholeHub, named)); meaning != (contents{}) {
		sharedIDs.Put(tx, idKey(act.Owner, id), meaning)
		know(tx, act.Repo, id, meaning)
	}
}

// learnForebear notes that a repository had a name which it has lost. The entry does not say whether it was private,
// so it is taken to be. One that went to another owner is left out, since its later ids cannot be told from the earlier.
func learnForebear(tx *catalog.Tx, act catalog.Act) {
	kind, name, _ := strings.Cut(act.RepoName, "/")
	k := repoNameKey(RepoType(kind), name)
	if holder, _ := repoNames.Get(tx.View, k); holder == act.Repo {
		return
	}
	if last := catalog.Acts(tx.View, 0, 1, catalog.OfRepo(act.Repo)); len(last) > 0 && last[0].Owner == act.Owner {
		known, _ := nameForebears.Get(tx.View, k)
		if !slices.ContainsFunc(known, func(f forebear) bool { return f.Repo == act.Repo }) {
			addForebear(tx, nameForebears, k, Repo{ID: act.Repo, Owner: act.Owner, Private: true})
		}
	}
}
