//go:build extra

package known

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"granary/internal/must"
	"granary/test/cluster"
)

// A script that finds no fault does not fail the test, since some depend on a race.
func TestExpectedToFail(t *testing.T) {
	root, binary := must.Get(cluster.Root()), must.Get(cluster.Binary())
	for _, name := range Scripts() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
			defer cancel()
			script := (&cluster.Client{Version: cluster.Current}).Command(ctx, "python", "-B", "test/known/"+name+".py")
			script.Env = append(script.Env, "PYTHONPATH="+root+"/test/known", "GRANARY_BIN="+binary)
			script.Dir, script.WaitDelay = root, 30*time.Second
			script.Cancel = func() error { return script.Process.Signal(os.Interrupt) } // it then stops its cluster
			out, err := script.CombinedOutput()
			verdict := regexp.MustCompile(`(?m)^FAULT: .*`).Find(out)
			switch exit, _ := errors.AsType[*exec.ExitError](err); {
			case err == nil:
				t.Logf("the bug did not show: if it has been fixed, take it off the list\n%s", out)
			case exit != nil && exit.ExitCode() == 1 && verdict != nil:
				t.Skipf("it failed as expected: %s", verdict)
			case exit != nil && exit.ExitCode() == 3:
				t.Skipf("nothing was judged, so run it again on an idle machine\n%s", out)
			default:
				t.Errorf("the script could not do its work: %v\n%s", err, out)
			}
		})
	}
}
