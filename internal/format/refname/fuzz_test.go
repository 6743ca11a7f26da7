package refname

import (
	"os/exec"
	"testing"
)

func FuzzGitAcceptsEveryRefName(f *testing.F) {
	for _, name := range []string{"exp/lora", "v1.0", "a.lock/b", "a@{1}", "é@"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if !invalid.MatchString(name) && exec.Command("git", "check-ref-format", BranchPrefix+name).Run() != nil {
			t.Fatalf("git refuses %q", name)
		}
	})
}
