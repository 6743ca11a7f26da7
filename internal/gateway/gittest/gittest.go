// Package gittest helps tests compare the hub's rules with those of the real git.
package gittest

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// NewRepo makes a git repository. Its function runs git there, and allows the status 1, which is an answer too.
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

// Picker returns a function that joins 1 to most random picks.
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
