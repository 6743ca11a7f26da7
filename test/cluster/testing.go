package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// New starts a cluster that ends with the test. The test fails if a node panics,
// and a failed test shows the warnings in the nodes' logs. With GRANARY_KEEP=1
// the folder of a failed test stays.
func New(t testing.TB, opts Options) *Cluster {
	t.Helper()
	c, err := Start(opts)
	Must(t, err)
	t.Cleanup(func() {
		if err := c.Stop(); err != nil {
			t.Error(err)
		}
		Report(t, filepath.Join(c.Dir, "logs"))
		if t.Failed() && os.Getenv("GRANARY_KEEP") != "" {
			t.Log("kept", c.Dir)
			c.temp = false
		}
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Report fails the test if a log in dir shows a crash or replicas that differ, and then, or if it has
// failed already, prints each log's last warnings.
func Report(t testing.TB, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	logs := make([]string, len(paths))
	for i, path := range paths {
		b, _ := os.ReadFile(path)
		logs[i] = "\n" + string(b)
		for _, sign := range []string{"\npanic: ", "\nfatal error: ", "http: panic serving", "survived a panic", "WARNING: DATA RACE", "control nodes hold different states"} {
			if at := strings.Index(logs[i], sign); at >= 0 {
				t.Errorf("%s: %.4000s", filepath.Base(path), logs[i][at:])
			}
		}
	}
	if !t.Failed() {
		return
	}
	for i, log := range logs {
		var warnings []string
		for line := range strings.Lines(log) {
			if strings.Contains(line, "WARN") || strings.Contains(line, "ERROR") {
				warnings = append(warnings, line)
			}
		}
		if len(warnings) > 0 {
			t.Logf("%s:\n%s", filepath.Base(paths[i]), strings.Join(warnings[max(0, len(warnings)-8):], ""))
		}
	}
}
