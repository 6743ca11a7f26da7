package main

import (
	"fmt"
	"slices"
	"strings"
)

// checkPatterns refuses a pattern that has kept a line ending or a byte order mark from the file that it was written in.
// It would match nothing, so --exclude would silently leave nothing out.
func checkPatterns(lists ...[]string) error {
	for _, pattern := range slices.Concat(lists...) {
		if strings.ContainsAny(pattern, "\r\n\ufeff") {
			return fmt.Errorf("the pattern %q has a line ending or a byte order mark: remove it, or write ? to match one in a name", pattern)
		}
	}
	return nil
}
