package repos

// This file keeps a rule in the root .gitattributes for each large file, without which git checks out the file's pointer.
// The commit's own step adds the rules, to the head that it finds, so commits cannot race for the file.

import (
	"crypto/sha256"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/gitrules"
	"granary/internal/must"
)

// maxCoverWalk is the most files and folders of its parent that a commit goes through to find the large files.
const maxCoverWalk = 50_000

// FitsInline reports whether a commit that has `before` bytes of Inline files can have this one too.
// Commands must be able to read .gitattributes, so it has room of its own.
func FitsInline(version catalog.Version, path string, size, before int) bool {
	if version < catalog.V2 {
		return size <= MaxInline && before+size <= MaxInlineSum
	} else if path == AttributesPath {
		return size <= gitrules.MaxFile && before <= MaxInlineSum
	}
	return size == 0 || size <= MaxInline && before+size <= MaxInlineSum
}

// overMaxChanges does not count .gitattributes, so that the largest commit can still be merged once it has rules.
func overMaxChanges[T any](v *catalog.View, changes []T, pathOf func(T) string) bool {
	if len(changes) != MaxChanges+1 || v.Version() < catalog.V2 {
		return len(changes) > MaxChanges
	}
	return !slices.ContainsFunc(changes, func(c T) bool { return pathOf(c) == AttributesPath })
}

// covering asks a commit to add the rules that are missing.
type covering struct {
	head     Commit
	stored   []byte // see MakeCommit.StoredAttributes
	done     bool   // see Commit.Covered
	excepted bool   // see Commit.Excepted
}

// attributes returns the text of a .gitattributes, which is empty if there is none, and whether the catalog has it.
func (f *forest) attributes(kind EntryKind, sum catalog.SHA256) (string, bool) {
	if kind != Inline {
		return "", kind == NoEntry
	}
	text, err := GetBlob{f.repo, sum}.Run(f.v)
	return string(text), err == nil
}

// addRules notes one more change if the tree needs it, and reports whether all its large files then have a rule.
func (e *editor) addRules(root *pendingFolder) bool {
	entry := e.stat(e.base, AttributesPath)
	if folder := root.folders[AttributesPath+"/"]; entry.Kind == Folder || folder != nil && len(folder.files)+len(folder.folders) > 0 {
		return false // the first release allowed a folder of that name
	}
	old, readable := e.attributes(entry.Kind, entry.SHA256)
	if entry.Kind == Stored && sha256.Sum256(e.cover.stored) == entry.SHA256 {
		old, readable = string(e.cover.stored), true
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
	if e.v.Version() >= catalog.V3 {
		cover = e.coverExactly
	}
	text, covered := cover(root, old, given)
	if text != given || !replaced && entry.Kind == Stored {
		root.files[AttributesPath] = &Change{Path: AttributesPath, Kind: Inline, Content: []byte(text)}
	}
	return covered
}

// parsePrice is for parsing and compiling each byte of a .gitattributes.
const parsePrice = 32

// coverLarge adds rules to `given`, the commit's .gitattributes, and reports whether all large files then
// have one. old is the parent's.
func (e *editor) coverLarge(root *pendingFolder, old, given string) (text string, covered bool) {
	text, restCovered := given, e.cover.head.Covered && given == old
	walk := !restCovered && e.cover.head.Count <= maxCoverWalk
	if !walk && given != old {
		text = carryRules(given, old)
	}
	if large := e.paths(nil, root, "", walk, isLarge); len(large) > 0 {
		e.v.Charge(parsePrice * len(text))
		text = must.Get(gitrules.Cover(text, large, func(steps int) error { e.v.Charge(steps); return nil }))
	}
	return text, restCovered || walk
}

// carryRules keeps the old rules, for a tree that is too large to go through.
func carryRules(given, old string) string {
	if carried := gitrules.Carry(given, old); len(carried) <= 2*gitrules.MaxFile {
		return carried
	}
	return given
}

// paths appends the files of the wanted kinds that a folder's changes add, and if asked, those that they leave alone.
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
	e.walk(d.base, prefix, "", false, func(entry TreeEntry) bool {
		name := entry.Name[len(prefix):]
		if entry.Kind == Folder {
			return d.folders[name+"/"] != nil || e.walk(entry.Page, entry.Name+"/", "", true, visit)
		}
		_, changed := d.files[name]
		return changed || visit(entry)
	})
	return out
}

// usersPart identifies a .gitattributes, apart from the rules that commits have added.
func (f *forest) usersPart(e TreeEntry) catalog.SHA256 {
	if text, ok := f.attributes(e.Kind, e.SHA256); ok {
		if f.v.Version() >= catalog.V3 {
			text = gitrules.Exceptions{}.Cut(text)
		}
		return sha256.Sum256([]byte(gitrules.WithoutAdded(text)))
	}
	return e.SHA256
}

// rulesMerge reports whether a pull request and its target, which has the file `now`, differ in .gitattributes
// only by added rules or by one side's edit. The merge adds the rules again.
func (f *forest) rulesMerge(proposed Difference, now TreeEntry) bool {
	if proposed.Path != AttributesPath || f.v.Version() < catalog.V2 {
		return false
	}
	base, pull, target := f.usersPart(proposed.Old), f.usersPart(proposed.New), f.usersPart(now)
	return pull == base || target == base || pull == target
}

// keepTargetsRules drops a pull request's change to .gitattributes if that only adds rules, and the target has changed the file too.
func (f *forest) keepTargetsRules(diffs []Difference, target Commit) []Difference {
	return slices.DeleteFunc(diffs, func(d Difference) bool {
		return d.Path == AttributesPath && f.v.Version() >= catalog.V2 &&
			!sameFile(f.file(target.Root, d.Path), d.Old) && f.usersPart(d.New) == f.usersPart(d.Old)
	})
}
