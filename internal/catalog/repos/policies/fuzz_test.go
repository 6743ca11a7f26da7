package policies

import (
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"granary/internal/format/refname"
)

func FuzzAProtectionsWildcardsCrossSlashes(f *testing.F) {
	f.Add("release/*-v?", "release/a/b-v1")
	f.Add("*é?", "aé/é")
	f.Fuzz(func(t *testing.T, pattern, name string) {
		if !refname.IsValid(name) || !utf8.ValidString(pattern) || strings.ContainsAny(pattern, "[\\\x00\ufffd") {
			return
		}
		plain := regexp.MustCompile("^" + strings.NewReplacer(`\*`, ".*", `\?`, ".").Replace(regexp.QuoteMeta(pattern)) + "$")
		if got := (Protections{{Pattern: refname.BranchPrefix + pattern}}).Covers(refname.BranchPrefix + name); got != plain.MatchString(name) {
			t.Fatalf("%q covers %q: %t", pattern, name, got)
		}
	})
}
