package trees

import (
	"slices"
	"strings"
	"unicode/utf8"

	"granary/internal/catalog"
	"granary/internal/format/gitrules"
	"granary/internal/frozen"
)

// The limits of a tree, and of one commit's changes to it.
const (
	MaxEntries   = 1_000_000 // files and folders in one revision
	MaxChanges   = 25_000    // in one commit
	MaxFolders   = 50_000    // that one commit touches
	MaxInline    = 4 << 10   // bytes of one file kept in the catalog
	MaxInlineSum = 4 << 20   // of all those in one commit
	MaxPath      = 1024
	maxPathPart  = 255
	maxDepth     = 64
)

// EntryNotFound refuses a path that is not in the revision.
const EntryNotFound catalog.Code = "EntryNotFound"

// CheckPath refuses a path that git or a client's disk could not store safely.
func CheckPath(path string) error { return checkPath(path, true) }

// CheckPlainPath is CheckPath for a file that git will never see.
func CheckPlainPath(path string) error { return checkPath(path, false) }

func checkPath(path string, forGit bool) error {
	if len(path) > MaxPath || strings.Count(path, "/") >= maxDepth {
		return catalog.Refuse(catalog.Invalid, "path %.100q is too long: the limits are %d bytes and %d levels", path, MaxPath, maxDepth)
	}
	if !utf8.ValidString(path) || strings.ContainsFunc(path, frozen.IsControl) {
		return catalog.Refuse(catalog.Invalid, "path %q must be UTF-8 with no control characters", path)
	}
	for part := range strings.SplitSeq(path, "/") {
		if part == "" || part == "." || len(part) > maxPathPart {
			return catalog.Refuse(catalog.Invalid, "path %q must be relative, with parts of 1 to %d bytes other than '.'", path, maxPathPart)
		}
		// A backslash is an ordinary character here, but a separator on Windows.
		for sub := range strings.SplitSeq(part, `\`) {
			if sub == ".." || forGit && frozen.EqualFold(sub, ".git") {
				return catalog.Refuse(catalog.Invalid, "path %q may not contain %q", path, sub)
			}
		}
	}
	return nil
}

// FitsInline reports whether a commit that already has `before` bytes of Inline files can have this one too.
// Commands must be able to read .gitattributes, so that file has an allowance of its own.
func FitsInline(version catalog.Version, path string, size, before int) bool {
	if version < catalog.LargeFilesGetRules {
		return size <= MaxInline && before+size <= MaxInlineSum
	} else if path == AttributesPath {
		return size <= gitrules.MaxFile && before <= MaxInlineSum
	}
	return size == 0 || size <= MaxInline && before+size <= MaxInlineSum
}

// overMaxChanges reports whether there are more than MaxChanges. It does not count a change to .gitattributes,
// so that the largest possible commit can still be merged after rules have been added to it.
func overMaxChanges[T any](v *catalog.View, changes []T, pathOf func(T) string) bool {
	if len(changes) != MaxChanges+1 || !v.Has(catalog.LargeFilesGetRules) {
		return len(changes) > MaxChanges
	}
	return !slices.ContainsFunc(changes, func(c T) bool { return pathOf(c) == AttributesPath })
}
