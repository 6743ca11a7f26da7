// Package gittest helps tests compare the hub's rules with those of the real git.
package gittest

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// NewRepo makes a git repository, and returns a function that runs git there. An exit status of 1 does not fail the
// test, since git uses it to answer no.
func NewRepo(t *testing.T) (dir string, git func(input string, args ...string) string) {
	dir = t.TempDir()
	git = func(input string, args ...string) string {
		cmd := exec.Command("git", args...)
		cmd.Dir, cmd.Stdin, cmd.Env = dir, strings.NewReader(input), []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1"}
		out, err := cmd.Output()
		if err != nil && (cmd.ProcessState == nil || cmd.ProcessState.ExitCode() != 1) {
			t.Fatal(err)
		}
		return string(out)
	}
	git("", "init", "-q")
	return dir, git
}

// Picker returns a function that picks between 1 and most strings at random out of from, and joins them with the given
// separator. Its seed is fixed, so every run makes the same picks.
func Picker() func(most int, between string, from ...string) string {
	rng := rand.New(rand.NewPCG(1, 0))
	return func(most int, between string, from ...string) string {
		parts := make([]string, 1+rng.IntN(most))
		for i := range parts {
			parts[i] = from[rng.IntN(len(from))]
		}
		return strings.Join(parts, between)
	}
}
