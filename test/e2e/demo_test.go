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
	changed, uploaded, stored := megabytes("a change of"), megabytes("uploaded"), megabytes("fit to lose any 20")
	if uploaded < 80 || uploaded > 100+changed || stored < 2.9*uploaded || stored > 3.1*uploaded {
		t.Errorf("%v MB were uploaded, and %v MB stored", uploaded, stored)
	}
	if left, read := megabytes("10 hosts and"), megabytes("rebuilt the files from"); left > 0.34*stored || read < 80 {
		t.Errorf("%v MB were left on the hosts, which sent %v MB", left, read)
	}
	if fleet, stock := megabytes("to all 6 servers"), megabytes("to one server"); fleet < changed/2 || fleet > 6*changed || stock < 20 {
		t.Errorf("a change of %v MB took %v MB for the fleet, and %v MB for the stock client", changed, fleet, stock)
	}

	for _, at := range []string{"Start a cluster", "$ hf upload", "$ granary pull"} {
		if printed, err := runDemo(t, at); err == nil || !strings.Contains(printed, "it was interrupted") {
			t.Errorf("after Ctrl-C at %q, it ended with %v", at, err)
		}
	}
}
