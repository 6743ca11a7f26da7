package upgrade

import (
	"os/exec"
	"strings"
	"testing"

	"granary/test/cluster"
)

func TestAnOldCommandStillSeesTheControlNodes(t *testing.T) {
	in := start(t, sixthRelease)
	in.stopAndReplace()
	old, err := sixthRelease.binary()
	must(t, err)
	if out, err := cluster.Output(exec.Command(old, "control", "status", in.key())); err != nil || !strings.Contains(out, "control-0") {
		t.Errorf("its status is %q, %v", out, err)
	}
}
