package up

import (
	"os"
	"path/filepath"
	"testing"

	"granary/internal/must"
)

func TestUpIgnoresTheDefaultFolderOfANode(t *testing.T) {
	t.Setenv("GRANARY_DIR", "cluster")
	node, log := filepath.Join(t.TempDir(), "node"), filepath.Join(t.TempDir(), "log")
	must.Do(os.WriteFile(node, []byte("#!/bin/sh\necho ${GRANARY_DIR-unset}\n"), 0o700))
	<-must.Get(spawn(&member{}, node, "config.json", log)).exited
	if said := string(must.Get(os.ReadFile(log))); said != "unset\n" {
		t.Errorf("the node's default folder is %q", said)
	}
}
