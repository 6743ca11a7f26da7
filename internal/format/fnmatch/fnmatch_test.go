package fnmatch

import (
	"strings"
	"testing"
	"unicode/utf8"
)

func TestGlobsMatchAsInPython(t *testing.T) {
	for _, c := range []struct {
		glob, path string
		want       bool
	}{
		{"*.json", "a/b.json", true}, {"*.json", "a.jsonl", false}, {"a/", "a/b/c", true}, {"a", "a/b", false},
		{"A*", "a", false}, {"?.x", "é.x", true}, {"a.b", "axb", false}, {"m-[0-3]", "m-2", true}, {"m-[!0-3]", "m-2", false},
		{"[]]", "]", true}, {"[!]]", "a", true}, {"[^a]", "^", true}, {"[^a]", "b", false}, {"[", "[", true}, {"[]", "[]", true},
		{"[!]", "[!]", true}, {"[z-a]", "m", false}, {"{a,b}", "a", false}, {`a\b`, "a/b", true},
	} {
		if got := Any([]string{c.glob})(c.path); got != c.want {
			t.Errorf("%q matches %q: %t", c.glob, c.path, got)
		}
	}
}

func FuzzMatcher(f *testing.F) {
	f.Add("a(b)+.[c")
	f.Fuzz(func(t *testing.T, name string) {
		plain := utf8.ValidString(name) && !strings.ContainsAny(name, "[") && len(name) < 500
		if !Any([]string{name})(name) && plain {
			t.Fatalf("%q does not match itself", name)
		}
	})
}
