package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"granary/internal/client/hubapi"
)

// CheckPath refuses a path that could leave its folder, on any system, or reach into git's files.
func CheckPath(name string) error {
	bad := func(part string) bool { return part == ".." || len(part) > 255 || fold(part) == ".git" }
	if !fs.ValidPath(name) || name == "." || name[0] == '\\' || strings.ContainsFunc(name, unicode.IsControl) ||
		slices.ContainsFunc(strings.FieldsFunc(name, func(r rune) bool { return r == '/' || r == '\\' }), bad) {
		return fmt.Errorf("%.200q is not a safe path", name)
	}
	return nil
}

// fold returns the same string for any two names that a file system may treat as one, because they differ only in case
// or in Unicode normalisation.
func fold(name string) string { return norm.NFD.String(cases.Fold().String(norm.NFD.String(name))) }

func pathsOf(entries []hubapi.File) []string {
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Path
	}
	return names
}

func byPath(entries []hubapi.File) map[string]hubapi.File {
	found := make(map[string]hubapi.File, len(entries))
	for _, e := range entries {
		found[e.Path] = e
	}
	return found
}

// checkPaths refuses a revision with an unsafe path, or with two that this file system cannot hold
// side by side.
func (w *workspace) checkPaths(rev Revision) error {
	for _, e := range rev.All {
		if err := CheckPath(e.Path); err != nil {
			return fmt.Errorf("the hub's listing is refused: %w", err)
		}
	}
	names := pathsOf(rev.Chosen)
	alike := map[string][]string{}
	for _, name := range append(foldersOf(names), names...) {
		alike[fold(name)] = append(alike[fold(name)], name)
	}
	for _, group := range alike {
		if len(group) > 1 && w.readOnly == nil {
			if err := w.checkDistinct(group); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkDistinct fails if this file system treats two of the names as one. It finds out by creating them in the scratch
// folder.
func (w *workspace) checkDistinct(names []string) error {
	for _, name := range names {
		err := w.root.MkdirAll(w.scratch(path.Dir(name)), 0o777)
		if err == nil {
			err = w.root.Mkdir(w.scratch(name), 0o777)
		}
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("the revision has the paths %.200q, which this file system cannot keep apart", names)
		} else if err != nil {
			return err
		}
	}
	return w.emptyScratch()
}
