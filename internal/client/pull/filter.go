package pull

import (
	"slices"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/folder"
	"granary/internal/format/fnmatch"
)

// newFilter returns a filter that takes a path if it matches no pattern of exclude, and matches one of include or
// include is empty.
func newFilter(include, exclude []string) folder.Filter {
	included, excluded := fnmatch.Any(include), fnmatch.Any(exclude)
	return folder.Filter{Excludes: func(path string) bool { return len(include) > 0 && !included(path) || excluded(path) }, Keeps: excluded}
}

// choose returns the entries that the filter takes.
func choose(all []hubapi.File, filter folder.Filter) []hubapi.File {
	return slices.DeleteFunc(slices.Clone(all), func(e hubapi.File) bool { return !filter.Takes(e.Path) })
}
