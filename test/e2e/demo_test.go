package e2e

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// runDemo runs `make demo` in a process group of its own, and sends that SIGINT at the first line that
// holds interruptAt, as Ctrl-C would. It checks that no file or process is left.
func runDemo(t *testing.T, interruptAt string) (printed string, _ error) {
	temp := t.TempDir()
	cmd := exec.CommandContext(t.Context(), "make", "-C", "../..", "demo")
	cmd.Env = append(os.Environ(), "MAKEFLAGS=", "TMPDIR="+temp, "HF_HUB_OFFLINE=1", "HF_HUB_DISABLE_XET=1", "HF_TOKEN=wrong", "HF_ENDPOINT=nonsense", "HF_HUB_CACHE="+temp)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	out, err := cmd.StdoutPipe()
	must(t, err)
	cmd.Stderr = cmd.Stdout
	must(t, cmd.Start())
	for lines := bufio.NewScanner(out); lines.Scan(); printed += lines.Text() + "\n" {
		if interruptAt != "" && strings.Contains(lines.Text(), interruptAt) {
			must(t, syscall.Kill(-cmd.Process.Pid, syscall.SIGINT))
			interruptAt = ""
		}
	}
	failure := cmd.Wait()
	t.Log(printed)
	if left, err := os.ReadDir(temp); err != nil || len(left) > 0 {
		t.Errorf("it left %v (%v)", left, err)
	}
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range commands {
		if args, _ := os.ReadFile(path); bytes.Contains(args, []byte(temp)) {
			t.Errorf("it left %q running", args)
		}
	}
	return printed, failure
}

func TestTheDemo(t *testing.T) {
	t.Parallel()
	printed, err := runDemo(t, "")
	must(t, err)
	megabytes := func(label string) float64 {
		found := regexp.MustCompile(label + ` +([\d.]+) MB`).FindStringSubmatch(printed)
		if found == nil {
			t.Fatalf("it gives no figure for %q", label)
		}
		n, err := strconv.ParseFloat(found[1], 64)
		must(t, err)
		return n
	}
	uploaded, placed := megabytes("by hf upload"), megabytes("for step 1")
	if uploaded < 80 || uploaded > 101 || placed < 3*80 || placed < 2.9*uploaded {
		t.Errorf("step 1 sent the hub %v MB, and the hosts %v MB", uploaded, placed)
	}
	pushed, added, fleet := megabytes("by granary push"), megabytes("for step 2"), megabytes("to all 6 servers")
	if pushed < 0.5 || pushed > 10 || added < 3*0.5 || fleet < 0.5 || fleet > 50 {
		t.Errorf("step 2 sent the hub %v MB, the hosts %v MB, and the fleet %v MB", pushed, added, fleet)
	}
	// A busy host may be sent a shard twice, so the upper bound is on what the last ten keep. That is one copy, and perhaps a stray shard.
	left, read := megabytes("10 hosts and"), megabytes("rebuilt the files from")
	if left > 0.34*(placed+added) || left > 1.1*(uploaded+pushed) || read < 80 {
		t.Errorf("%v MB were left on the hosts, which sent %v MB", left, read)
	}
	if back, stock := megabytes("back on step 1.* sent"), megabytes("to one server"); back > 10 || stock < 80 {
		t.Errorf("the rollback took %v MB, and the stock client's update %v MB", back, stock)
	}
	if rows := strings.Count(printed, "MB   exact"); rows != 2*6 {
		t.Errorf("two releases to six servers show %d pulls", rows)
	}

	for _, at := range []string{"Start a cluster", "$ hf upload", "$ granary pull"} {
		if printed, err := runDemo(t, at); err == nil || !strings.Contains(printed, "it was interrupted") {
			t.Errorf("after Ctrl-C at %q, it ended with %v", at, err)
		}
	}
}
