package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/internal/control/consensus"
	"granary/internal/must"
	"granary/internal/node"
	"granary/internal/rpc"
)

func TestControlStatusNamesEachNodeThatWaits(t *testing.T) {
	got := waits([]consensus.Status{{Self: "a", Waiting: "Stopped."}, {Self: "b"}, {Self: "c", Waiting: "Full."}, {Self: "d", Waiting: "Stopped."}})
	if want := []string{"a, d: Stopped.", "c: Full."}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestAnExistingKeyFileIsKeptAndTheErrorSaysWhatToDo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host-7.key")
	must.Do(os.WriteFile(path, []byte("earlier"), 0o600))
	if err := writeKey(path, node.Key{}); err == nil || !strings.Contains(err.Error(), "move it away") {
		t.Errorf("got %v", err)
	}
	if got := string(must.Get(os.ReadFile(path))); got != "earlier" {
		t.Errorf("the file now holds %q", got)
	}
}

func TestKeyFilesNeedEditingOnlyWhenTheListOfControlNodesChanges(t *testing.T) {
	successor := rpc.Peer{Name: "control-5", URL: "https://10.0.0.9:7000"}
	for change, want := range map[consensus.Change]bool{
		{Old: "control-2"}:                   false,
		{Old: "control-2", AcceptLoss: true}: false,
		{Old: "control-2", New: successor}:   true,
		{Old: "control-2", Remove: true}:     true,
		{New: successor}:                     true,
	} {
		if advice := afterChange(change); strings.Contains(advice, "key file") != want {
			t.Errorf("after %+v: %s", change, advice)
		}
	}
}

func TestOnlyALossAtVersion5IsSaidToMakeEverythingPrivate(t *testing.T) {
	for loss, want := range map[consensus.Loss]bool{{}: false, {Era: 1}: false, {Era: 1, Version: 4}: false, {Era: 1, Version: 5}: true} {
		if advice := afterLoss(loss); strings.Contains(advice, "is now private") != want {
			t.Errorf("after %+v: %s", loss, advice)
		}
	}
}
