package keeper

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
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
	if err := Run(ctx, escape+"timeout 600 sleep 600", nil, turns); !errors.Is(err, withdrawn) {
		t.Errorf("the command gave %v", err)
	}
	if err := Run(t.Context(), isGone, nil, turns); err != nil {
		t.Error("a descendant has outlasted the start of the next command:", err)
	}
}

func TestWhatAFailedCommandLeavesRunsUntilTheNext(t *testing.T) {
	turns := inNewFolder(t)
	if err := Run(t.Context(), escape+"exit $STATUS", []string{"STATUS=3"}, turns); err == nil || err.Error() != "exit status 3" {
		t.Errorf("the command gave %v", err)
	}
	another := must.Get(os.Create(filepath.Join(t.TempDir(), "turns")))
	defer another.Close()
	if Run(t.Context(), "sleep 0.3; "+isGone, nil, another) == nil {
		t.Error("it was stopped before its own server's next command")
	}
	if err := Run(t.Context(), isGone, nil, turns); err != nil {
		t.Error("it has outlasted the start of the next command:", err)
	}
}

func TestWhatASuccessfulCommandLeavesRunsOn(t *testing.T) {
	turns := inNewFolder(t)
	must.Do(Run(t.Context(), escape, nil, turns))
	defer must.Get(os.FindProcess(awaitEscape(t))).Signal(syscall.SIGKILL)
	ctx, stop := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer stop()
	_ = Run(ctx, "sleep 600", nil, turns)
	if Run(t.Context(), isGone, nil, turns) == nil {
		t.Error("a later command has stopped it")
	}
}

func TestACommandMaySignalItsOwnGroup(t *testing.T) {
	if err := Run(t.Context(), "kill -KILL 0", nil, inNewFolder(t)); err == nil || err.Error() != "signal: killed" {
		t.Errorf("the command gave %v", err)
	}
}
