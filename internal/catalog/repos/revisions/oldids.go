package revisions

// This file fills the tables of ids.go with the ids from before version 3.
//
// That is too much work for the command that raises the version, so it is done in steps by lifecycle.Release, which erases
// nothing until this is finished. Meanwhile imported ids answer as before, and no new one can be claimed.

import (
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

func init() {
	catalog.OnReaching(catalog.V3, func(tx *catalog.Tx) {
		if _, some := commits.First(tx.View, nil); some {
			tx.Meta().OldIDStage = 1
		}
	})
}

func isLearningOldIDs(v *catalog.View) bool { return v.Meta().OldIDStage != 0 }

// A stage reads one source of ids, from a key on, until the step is spent. It returns the key at which to go on, or nil at its end.
type stage func(tx *catalog.Tx, from catalog.Key) catalog.Key

// Scan yields the rows of a table whose keys start with a repository's id, from a key on.
type Scan[V any] func(v *catalog.View, from catalog.Key) iter.Seq2[catalog.Key, V]

// LearnOldIDs does one step of recording the ids from before version 3, if any is left, and reports whether it has spent the
// step. released yields the commits that an undo could still bring back, and may yield nil between them.
func LearnOldIDs(tx *catalog.Tx, released Scan[*Commit]) (spent bool) {
	// The stages go from the best evidence to the worst.
	stages := []stage{
		scanning(wholeTable(commits), rememberOwn),
		scanning(released, learnFromReleased),
		learnFromTrail,
		scanning(wholeTable(refs), learnFromTag),
	}
	for meta := tx.Meta(); isLearningOldIDs(tx.View); {
		tx.ReposChanged()
		next := stages[meta.OldIDStage-1](tx, catalog.Key(meta.OldIDsFrom))
		meta.OldIDsFrom = cbor.ByteString(next)
		if next != nil {
			return true
		}
		meta.OldIDStage = (meta.OldIDStage + 1) % (len(stages) + 1)
	}
	return false
}

func wholeTable[V any](t catalog.Table[V]) Scan[V] {
	return func(v *catalog.View, from catalog.Key) iter.Seq2[catalog.Key, V] { return t.Scan(v, nil, from) }
}

// scanning makes a stage that visits each row.
func scanning[V any](rows Scan[V], visit func(*catalog.Tx, catalog.RepoID, V)) stage {
	return func(tx *catalog.Tx, from catalog.Key) catalog.Key {
		for k, row := range rows(tx.View, from) {
			if tx.Spent() {
				return k
			}
			visit(tx, catalog.RepoID(k.U64At(0)), row)
		}
		return nil
	}
}

func learnFromReleased(tx *catalog.Tx, repo catalog.RepoID, c *Commit) {
	if c != nil {
		rememberOwn(tx, repo, *c)
	}
}

func learnFromTag(tx *catalog.Tx, id catalog.RepoID, ref Ref) {
	if imported, ok := importedID(ref.Name); ok {
		repo, _ := repos.ByID(tx.View, id)
		head, _ := CommitByID(tx.View, id, ref.Commit)
		rememberImported(tx, repos.Repo{ID: id, Owner: repo.Owner}, imported, head.contents())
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

// learnFromAct records the ids that one audit entry names. An entry does not say which files an id meant, so an id that no
// commit has explained gets the zero contents, which no commit matches.
func learnFromAct(tx *catalog.Tx, act catalog.Act) {
	if !actionWithIDs.MatchString(act.Action) {
		return
	}
	learnPredecessor(tx, act)
	var named gitobj.Oid
	for _, match := range idInDetail.FindAllStringSubmatch(act.Detail, -1) {
		named, _ = parseID(match[1])
		shareMeaning(tx, wholeHub, named, contents{})
		if !repoIDs.Has(tx.View, idKey(act.Repo, named)) {
			setMeaning(tx, act.Repo, named, contents{})
		}
	}
	tag, _, _ := strings.Cut(act.Detail, " ")
	id, imported := importedID(refname.TagPrefix + tag)
	if !imported || act.Action != "tag.create" || sharedIDs.Has(tx.View, idKey(wholeHub, id)) {
		return
	}
	// Older entries are read later and overwrite newer ones, so the id ends up with the earliest meaning that is still known.
	if meaning, _ := sharedIDs.Get(tx.View, idKey(wholeHub, named)); meaning != (contents{}) {
		sharedIDs.Put(tx, idKey(act.Owner, id), meaning)
		setMeaning(tx, act.Repo, id, meaning)
	}
}

// learnPredecessor makes an entry's repository a predecessor for the name in the entry, if it no longer has that name. The
// entry does not say whether the repository was private, so it is taken to be. A repository that has since gone to another
// owner is left out, because the ids that it made there cannot be told from its earlier ones.
func learnPredecessor(tx *catalog.Tx, act catalog.Act) {
	kind, name, _ := strings.Cut(act.RepoName, "/")
	k := repos.NameKey(repos.RepoType(kind), name)
	if holder, _ := repos.IDByName(tx.View, repos.RepoType(kind), name); holder == act.Repo {
		return
	}
	if last := catalog.Acts(tx.View, 0, 1, catalog.OfRepo(act.Repo)); len(last) > 0 && last[0].Owner == act.Owner {
		known, _ := namePredecessors.Get(tx.View, k)
		if !slices.ContainsFunc(known, func(f predecessor) bool { return f.Repo == act.Repo }) {
			addPredecessor(tx, namePredecessors, k, repos.Repo{ID: act.Repo, Owner: act.Owner, Private: true})
		}
	}
}
