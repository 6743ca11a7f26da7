package keeper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/must"
)

// escape starts a process that leaves the command's group, session and parent, ignores SIGTERM, and writes its id to the file `pid`.
const escape = `(setsid sh -c 'trap "" TERM; echo $$ >new; mv new pid; exec sleep 600' >/dev/null 2>&1 &); until [ -e pid ]; do sleep 0.01; done; `

const isGone = `! kill -0 $(cat pid) 2>/dev/null`

func inNewFolder(t *testing.T) (turns *os.File) {
	dir := t.TempDir()
	t.Chdir(dir)
	turns = must.Get(os.Create("turns"))
	t.Cleanup(func() { turns.Close() })
	return turns
}

func awaitEscape(t *testing.T) (pid int) {
	for deadline := time.Now().Add(time.Minute); pid == 0 && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		text, _ := os.ReadFile("pid")
		pid, _ = strconv.Atoi(strings.TrimSpace(string(text)))
	}
	if pid == 0 {
		t.Error("the command has not begun")
	}
	return pid
}

func TestACommandThatIsStoppedEndsWithAllItsDescendants(t *testing.T) {
	turns, withdrawn := inNewFolder(t), errors.New("withdrawn")
	ctx, stop := context.WithCancelCause(t.Context())
	go func() {
		awaitEscape(t)
		stop(withdrawn)
	}()
	if err := Run(ctx, escape+"timeout 600 sleep 600", nil, turns, time.Minute); !errors.Is(err, withdrawn) {
		t.Errorf("the command gave %v", err)
	}
	if err := Run(t.Context(), isGone, nil, turns, time.Minute); err != nil {
		t.Error("a descendant has outlasted the start of the next command:", err)
	}
}

func TestWhatACommandLeavesRunsOnIfItEndsByItself(t *testing.T) {
	for status, want := range map[string]string{"0": "<nil>", "3": "exit status 3"} {
		turns := inNewFolder(t)
		if err := Run(t.Context(), escape+"exit $STATUS", []string{"STATUS=" + status}, turns, time.Minute); fmt.Sprint(err) != want {
			t.Errorf("the command gave %v, and not %s", err, want)
		}
		ctx, stop := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_ = Run(ctx, "sleep 600", nil, turns, time.Minute)
		stop()
		if Run(t.Context(), isGone, nil, turns, time.Minute) == nil {
			t.Error("a later command has stopped what was left with status", status)
		}
		_ = must.Get(os.FindProcess(awaitEscape(t))).Signal(syscall.SIGKILL)
	}
}

func TestAProcessThatCannotBeKilledHoldsTheTurnOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, endless := time.Now(), &family{}
		endless.stop(time.Second)
		if took := time.Since(began); took != stopGrace+time.Second {
			t.Error("it was waited for during", took)
		}
	})
}

func TestACommandInheritsDescriptor3(t *testing.T) {
	if os.Getenv("HAS_DESCRIPTOR_3") != "" {
		must.Do(Run(t.Context(), "echo ready >&3", nil, inNewFolder(t), time.Minute))
		return
	}
	ready := must.Get(os.Create(filepath.Join(t.TempDir(), "ready")))
	defer ready.Close()
	caller := exec.Command(must.Get(os.Executable()), "-test.run="+t.Name())
	caller.Env, caller.ExtraFiles = append(os.Environ(), "HAS_DESCRIPTOR_3=yes"), []*os.File{ready}
	if said, err := caller.CombinedOutput(); err != nil || string(must.Get(os.ReadFile(ready.Name()))) != "ready\n" {
		t.Errorf("nothing was written: %v, %s", err, said)
	}
}

func TestACommandMaySignalItsOwnGroup(t *testing.T) {
	if err := Run(t.Context(), "kill -KILL 0", nil, inNewFolder(t), time.Minute); err == nil || err.Error() != "signal: killed" {
		t.Errorf("the command gave %v", err)
	}
}
