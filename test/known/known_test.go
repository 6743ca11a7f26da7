//go:build extra

// Package known runs a script for each bug that docs/known-issues.md lists. Each is expected to fail.
//
// A script starts a cluster of its own, from the root of the checkout. It exits with 1 if it saw the bug, with 0 if the hub
// behaved rightly, and with 2 if it could not do its work. Most take --control, which leaves the trigger out.
package known

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/must"
	"granary/test/cluster"
)

// scripts lists the scripts as FOLDER/NAME. A rig is what the scripts of one folder share.
func scripts() (names []string) {
	for _, path := range must.Get(filepath.Glob("*/*.py")) {
		if !strings.HasPrefix(filepath.Base(path), "rig") {
			names = append(names, strings.TrimSuffix(path, ".py"))
		}
	}
	return names
}

// A script that finds no fault does not fail the test, since some depend on a race.
func TestExpectedToFail(t *testing.T) {
	root := must.Get(cluster.Root())
	for _, name := range scripts() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			script := exec.CommandContext(ctx, ".venv/current/bin/python", "-B", "test/known/"+name+".py")
			script.Dir, script.WaitDelay = root, 30*time.Second
			script.Cancel = func() error { return script.Process.Signal(os.Interrupt) } // it then stops its cluster
			out, err := script.CombinedOutput()
			verdict := regexp.MustCompile(`(?m)^FAULT: .*`).Find(out)
			switch exit, _ := errors.AsType[*exec.ExitError](err); {
			case err == nil:
				t.Log("the bug did not show: if it has been fixed, take it off the list")
			case exit != nil && exit.ExitCode() == 1 && verdict != nil:
				t.Skipf("it failed as expected: %s", verdict)
			default:
				t.Errorf("the script could not do its work: %v\n%s", err, out)
			}
		})
	}
}

func TestTheListOfKnownIssuesNamesEveryScriptAndNoOther(t *testing.T) {
	var listed []string
	for _, link := range regexp.MustCompile(`\.\./test/known/(\w+/\w+)\.py`).FindAllStringSubmatch(string(must.Get(os.ReadFile("../../docs/known-issues.md"))), -1) {
		listed = append(listed, link[1])
	}
	for _, name := range slices.Concat(listed, scripts()) {
		if !slices.Contains(listed, name) || !slices.Contains(scripts(), name) {
			t.Errorf("%s must be both a script and on the list", name)
		}
	}
}
