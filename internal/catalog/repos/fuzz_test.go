package repos

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzGitAcceptsEveryRefName(f *testing.F) {
	for _, name := range []string{"exp/lora", "v1.0", "a.lock/b", "a@{1}", "é@"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if !badRefName.MatchString(name) && exec.Command("git", "check-ref-format", BranchPrefix+name).Run() != nil {
			t.Fatalf("git refuses %q", name)
		}
	})
}

func FuzzAProtectionsWildcardsCrossSlashes(f *testing.F) {
	f.Add("release/*-v?", "release/a/b-v1")
	f.Add("*é?", "aé/é")
	f.Fuzz(func(t *testing.T, pattern, name string) {
		if badRefName.MatchString(name) || !utf8.ValidString(pattern) || strings.ContainsAny(pattern, "[\\\x00\ufffd") {
			return
		}
		plain := regexp.MustCompile("^" + strings.NewReplacer(`\*`, ".*", `\?`, ".").Replace(regexp.QuoteMeta(pattern)) + "$")
		if got := (protections{{Pattern: BranchPrefix + pattern}}).covers(BranchPrefix + name); got != plain.MatchString(name) {
			t.Fatalf("%q covers %q: %t", pattern, name, got)
		}
	})
}
