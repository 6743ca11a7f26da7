package main

import (
	"slices"
	"testing"

	"granary/internal/control/consensus"
)

func TestControlStatusNamesEachNodeThatWaits(t *testing.T) {
	got := waits([]consensus.Status{{Self: "a", Waiting: "Stopped."}, {Self: "b"}, {Self: "c", Waiting: "Full."}, {Self: "d", Waiting: "Stopped."}})
	if want := []string{"a, d: Stopped.", "c: Full."}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}
