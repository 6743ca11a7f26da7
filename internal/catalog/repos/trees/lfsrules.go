package trees

// This file keeps a rule in the root .gitattributes for each large file. Without one, git checks out the file's pointer
// instead of its bytes. The rules are added by the command that makes the commit, to the head that it finds,
// so that commits which run side by side cannot overwrite each other's rules.

import (
	"crypto/sha256"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/gitrules"
	"granary/internal/must"
)

// AttributesPath is the file that tells git-lfs which files are large.
const AttributesPath = ".gitattributes"

// Coverage says what is known about a tree's root .gitattributes.
type Coverage struct {
	// Covered says that it has a rule for every large file.
	Covered bool
	// Excepted says that it has an exception for each regular file that those rules match, as far as .gitattributes had room.
	Excepted bool
}

// BaseRules describes the tree that an Edit starts from, for adding rules to it.
type BaseRules struct {
	Coverage
	Count int64 // of its files and folders
	// Stored is the text of its .gitattributes if that is kept in bundles, where a command cannot read it.
	Stored []byte
}

// maxCoverWalk is the most files and folders that a commit will go through to find its parent's large files.
const maxCoverWalk = 50_000

// attributes returns the text of a .gitattributes, and whether the catalog can read it. A missing file reads as empty.
func (f *Forest) attributes(kind EntryKind, sum catalog.SHA256) (string, bool) {
	if kind != Inline {
		return "", kind == NoEntry
	}
	text, err := ReadBlob(f.v, f.repo, sum)
	return string(text), err == nil
}

// addRules notes a change to .gitattributes if rules are missing, and reports whether every large file then has one.
func (e *editor) addRules(root *pendingFolder) bool {
	entry := e.Stat(e.Base, AttributesPath)
	if folder := root.folders[AttributesPath+"/"]; entry.Kind == Folder || folder != nil && len(folder.files)+len(folder.folders) > 0 {
		return false // the first release allowed a folder of that name
	}
	old, readable := e.attributes(entry.Kind, entry.SHA256)
	if entry.Kind == Stored && sha256.Sum256(e.Rules.Stored) == entry.SHA256 {
		old, readable = string(e.Rules.Stored), true
	}
	given := old
	own, replaced := root.files[AttributesPath]
	switch {
	case !replaced:
	case own == nil:
		given, readable = "", true
	case own.Kind == Inline && own.SHA256 == (catalog.SHA256{}):
		given, readable = string(own.Content), true
	default:
		given, readable = e.attributes(own.Kind, own.SHA256)
	}
	if !readable {
		return false
	}

	cover := e.coverLarge
	if e.v.Has(catalog.RegularFilesAreExcepted) {
		cover = e.coverExactly
	}
	text, covered := cover(root, old, e.withoutBOM(given))
	if text != given || !replaced && entry.Kind == Stored {
		root.files[AttributesPath] = &Change{Path: AttributesPath, Kind: Inline, Content: []byte(text)}
	}
	return covered
}

// withoutBOM drops a .gitattributes' byte order mark. Git skips one in a working tree, but takes it for a part of the
// first pattern during a checkout, so that a file under that rule is either left as a pointer or shown as modified.
func (f *Forest) withoutBOM(text string) string {
	if !f.v.Has(catalog.RulesLoseTheirBOM) {
		return text
	}
	return gitrules.WithoutBOM(text)
}

// parsePrice is the work charged for parsing and compiling each byte of a .gitattributes.
const parsePrice = 32

// coverLarge adds the missing rules to `given`, which is .gitattributes as the commit's own changes leave it.
// old is the parent's. It reports whether every large file then has a rule.
func (e *editor) coverLarge(root *pendingFolder, old, given string) (text string, covered bool) {
	text, restCovered := given, e.Rules.Covered && given == old
	walk := !restCovered && e.Rules.Count <= maxCoverWalk
	if !walk && given != old {
		text = carryRules(given, old)
	}
	if large := e.paths(nil, root, "", walk, isLarge); len(large) > 0 {
		e.v.Charge(parsePrice * len(text))
		text = must.Get(gitrules.Cover(text, large, func(steps int) error { e.v.Charge(steps); return nil }))
	}
	return text, restCovered || walk
}

// carryRules copies the old file's rules into the given one. It serves a tree that is too large to search for its large files.
func carryRules(given, old string) string {
	if carried := gitrules.Carry(given, old); len(carried) <= 2*gitrules.MaxFile {
		return carried
	}
	return given
}

// paths appends the paths of the files of the wanted kinds that a folder's changes add.
// If untouched is set, it also appends those that the changes leave alone.
func (e *editor) paths(out []string, d *pendingFolder, prefix string, untouched bool, wanted func(EntryKind) bool) []string {
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		if c := d.files[name]; c != nil && wanted(c.Kind) {
			out = append(out, c.Path)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.folders)) {
		out = e.paths(out, d.folders[name], prefix+name, untouched, wanted)
	}
	if !untouched {
		return out
	}
	visit := func(entry TreeEntry) bool {
		e.v.Charge(catalog.GlancePrice + len(entry.Name))
		if wanted(entry.Kind) {
			out = append(out, entry.Name)
		}
		return true
	}
	e.Walk(d.base, prefix, "", false, func(entry TreeEntry) bool {
		name := entry.Name[len(prefix):]
		if entry.Kind == Folder {
			return d.folders[name+"/"] != nil || e.Walk(entry.Page, entry.Name+"/", "", true, visit)
		}
		_, changed := d.files[name]
		return changed || visit(entry)
	})
	return out
}

// usersPart is a hash of a .gitattributes without the rules that commits have added by themselves.
func (f *Forest) usersPart(e TreeEntry) catalog.SHA256 {
	if text, ok := f.attributes(e.Kind, e.SHA256); ok {
		if f.v.Has(catalog.RegularFilesAreExcepted) {
			text = gitrules.Exceptions{}.Cut(text)
		}
		return sha256.Sum256([]byte(gitrules.WithoutAdded(f.withoutBOM(text))))
	}
	return e.SHA256
}

// AttributesMerge reports whether a path that both a pull request and its target have changed is a .gitattributes that can be
// merged all the same. now is the target's version. It can be merged unless users have edited it on both sides, in different
// ways. Rules that commits have added do not count, since the merge adds them again.
func (f *Forest) AttributesMerge(proposed Difference, now TreeEntry) bool {
	if proposed.Path != AttributesPath || !f.v.Has(catalog.LargeFilesGetRules) {
		return false
	}
	base, pull, target := f.usersPart(proposed.Old), f.usersPart(proposed.New), f.usersPart(now)
	return pull == base || target == base || pull == target
}

// KeepTargetsRules drops a pull request's change to .gitattributes if it only adds rules, and
// the tree that it is to be merged into has changed that file too.
func (f *Forest) KeepTargetsRules(diffs []Difference, target PageID) []Difference {
	return slices.DeleteFunc(diffs, func(d Difference) bool {
		return d.Path == AttributesPath && f.v.Has(catalog.LargeFilesGetRules) &&
			!SameFile(f.File(target, d.Path), d.Old) && f.usersPart(d.New) == f.usersPart(d.Old)
	})
}

// JoinRules returns the change, if one is needed, that gives a merge's .gitattributes the rules that both sides have gained.
// AttributesMerge takes every line of a certain form for one that a commit has added, but users copy that form.
func (f *Forest) JoinRules(diffs []Difference, target PageID) []Change {
	i := slices.IndexFunc(diffs, func(d Difference) bool { return d.Path == AttributesPath })
	if i < 0 || !f.v.Has(catalog.MergesKeepBothSidesRules) {
		return nil
	}
	base, kept, other := diffs[i].Old, diffs[i].New, f.File(target, AttributesPath)
	if f.usersPart(kept) == f.usersPart(base) && !SameFile(other, base) {
		kept, other = other, kept
	}
	baseText, okBase := f.attributes(base.Kind, base.SHA256)
	keptText, okKept := f.attributes(kept.Kind, kept.SHA256)
	otherText, okOther := f.attributes(other.Kind, other.SHA256)
	if joined := gitrules.JoinAdded(keptText, otherText, baseText); okBase && okKept && okOther && joined != keptText {
		return []Change{{Path: AttributesPath, Kind: Inline, Content: []byte(joined)}}
	}
	return nil
}
