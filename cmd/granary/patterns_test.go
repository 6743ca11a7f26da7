package main

import (
	"strings"
	"testing"
)

func TestAPatternFromAWindowsFileIsRefused(t *testing.T) {
	for _, command := range []string{"push a/b . --exclude", "push a/b . --include", "push a/b . --delete", "pull a/b --exclude", "pull a/b --include"} {
		for pattern, refused := range map[string]bool{"*.pt\r": true, "\ufeff*.pt": true, "*.pt\n*.log": true, "Icon?": false, "café 1/*": false} {
			if _, err := newParser(t.Context()).Parse(append(strings.Fields(command), pattern)); (err != nil) != refused {
				t.Errorf("%s %q gave %v", command, pattern, err)
			}
		}
	}
}
