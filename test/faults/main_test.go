package faults

import (
	"context"
	"fmt"
	"os"
	"testing"

	"granary/test/cluster"
)

// TestMain makes sure that the storms can mount the small disks that they fill.
func TestMain(m *testing.M) {
	if cluster.HasOwnMounts() || cluster.MayMount() {
		m.Run()
		return
	}
	cmd := cluster.RerunWithOwnMounts(context.Background(), os.Args[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err := cmd.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "running the tests in a user namespace, where they may mount disks:", err)
		os.Exit(1)
	}
}
