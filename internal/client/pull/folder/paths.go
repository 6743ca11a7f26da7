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

// fold is the same for names that some file system takes for one.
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
func (a *area) checkPaths(rev Revision) error {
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
		if len(group) > 1 && a.readOnly == nil {
			if err := a.tryTogether(group); err != nil {
				return err
			}
		}
	}
	return nil
}

// tryTogether asks the file system whether it keeps the names apart.
func (a *area) tryTogether(names []string) error {
	for _, name := range names {
		err := a.root.MkdirAll(a.scratch(path.Dir(name)), 0o777)
		if err == nil {
			err = a.root.Mkdir(a.scratch(name), 0o777)
		}
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("the revision has the paths %.200q, which this file system cannot keep apart", names)
		} else if err != nil {
			return err
		}
	}
	return a.emptyScratch()
}
