package faults

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/test/cluster"
)

var plant = flag.Bool("planted", false, "run TestPlantedBugsAreCaught")

// mostFaults is how many faults a planted bug may take to be caught.
const mostFaults = 240

// edit replaces the one occurrence of old in a file of the product.
type edit struct{ file, old, new string }

var plantedBugs = []struct {
	name   string
	breaks Promise
	edits  []edit
}{
	{"staging is freed at 29 shards", Survives, []edit{
		{"internal/catalog/attempts.go", "case h.Shards == Shards:", "case h.Shards >= Shards-1:"}}},
	{"a commit rests on two copies", Survives, []edit{
		{"internal/catalog/generation.go", "Copies       = 3", "Copies       = 2"}}},
	{"a shard that fails its check is used", RightBytes, []edit{
		{"internal/erasure/coder.go", "if err != nil || sealed[0] != version", "if _ = err; sealed[0] != version"}}},
	{"cache files are not checked", RightBytes, []edit{
		{"internal/cache/disk.go", "if checksum(dst) != f.sum {", "if false {"}}},
	{"a gateway reuses a confirmation for 20 ms", NeverOlder, []edit{
		{"internal/cluster/barrier.go", "for b := &c.barrier; ; {\n\t\tb.mu.Lock()\n\t\tif b.next == nil {",
			"for b := &c.barrier; ; {\n\t\tb.mu.Lock()\n\t\tif last := b.last; time.Since(b.at) < 20*time.Millisecond {\n\t\t\tb.mu.Unlock()\n\t\t\treturn last, nil\n\t\t}\n\t\tif b.next == nil {"},
		{"internal/cluster/barrier.go", "\t\tclose(f.done)", "\t\tif b.mu.Lock(); err == nil {\n\t\t\tb.last, b.at = reply.Versions, time.Now()\n\t\t}\n\t\tb.mu.Unlock()\n\t\tclose(f.done)"},
		{"internal/cluster/barrier.go", "type barrier struct {", "type barrier struct {\n\tlast catalog.Versions\n\tat time.Time"}}},
	{"a leader answers without confirming that it still leads", NeverOlder, []edit{
		{"internal/control/control.go", "n.Raft.Confirm(ctx); err != nil {", "n.believe(); err != nil {"},
		{"internal/control/control.go", "func (n *Node) view(", "func (n *Node) believe() error {\n\tif s := n.Raft.Status(); s.Leader != s.Self {\n\t\treturn consensus.ErrNotLeader\n\t}\n\treturn nil\n}\n\nfunc (n *Node) view("}}},
	{"a commit is applied in two steps", AllOrNone, []edit{
		{"internal/gateway/hub/commit.go", "\tmade, err := withFiles(c, body.cmd, sums)",
			"\tif half := body.cmd; half.Parent == \"\" {\n\t\thalf.Changes = half.Changes[:len(half.Changes)/2]\n\t\t_, _ = withFiles(c, half, sums)\n\t}\n\tmade, err := withFiles(c, body.cmd, sums)"}}},
	{"a reference does not save a bundle that was retired", KeepsUsed, []edit{
		{"internal/catalog/bundles.go", "ok && row.retired() {", "ok && row.retired() && false {"},
		{"internal/catalog/bundles.go", "\t\t\tidleBundles.delete(tx, hash[:])", "\t\t\tif row, _ := idleBundles.get(tx.View, hash[:]); !row.retired() {\n\t\t\t\tidleBundles.delete(tx, hash[:])\n\t\t\t}"},
		{"internal/catalog/bundles.go", "panic(\"catalog: reference count of bundle \" + hash.String() + \" is broken\")", "continue"},
		{"internal/catalog/cleanup.go", "b.Refs != 0 {", "b.Refs < 0 {"}}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plant {
		t.Skip("run `make planted`")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			plan := Plan{Seed: cmp.Or(*soakSeed, 1), Storms: mostFaults / faultsInRound, Only: parts()}
			opts := plan.Options()
			if opts.Binary = buildWith(t, bug.edits); testing.Short() {
				t.Skip("the bug still builds")
			}
			c, err := cluster.Start(opts)
			cluster.Must(t, err)
			defer c.Close()
			result, err := Run(t.Context(), c, plan, func(string, ...any) {})
			i := slices.IndexFunc(result.Violations, func(v Violation) bool { return v.Promise == bug.breaks })
			if i < 0 {
				t.Fatalf("promise %d seems to hold: %.1000v, %v", bug.breaks, result.Violations, err)
			}
			t.Logf("caught after %d faults: %.1000v", result.Injected(), result.Violations[i])
		})
	}
}

// buildWith builds the product from edited copies of some files. The checkout is left alone.
func buildWith(t *testing.T, edits []edit) (binary string) {
	root, err := cluster.Root()
	cluster.Must(t, err)
	dir, copies := t.TempDir(), map[string]string{}
	for _, e := range edits {
		original, from := filepath.Join(root, e.file), filepath.Join(root, e.file)
		if copies[original] != "" {
			from = copies[original]
		}
		source, err := os.ReadFile(from)
		cluster.Must(t, err)
		if n := strings.Count(string(source), e.old); n != 1 {
			t.Fatalf("%s has %q %d times: bring this bug up to date", e.file, e.old, n)
		}
		copies[original] = filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		cluster.Must(t, os.WriteFile(copies[original], []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": copies})
	cluster.Must(t, err)
	cluster.Must(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	binary = filepath.Join(dir, "granary")
	build := exec.Command("go", "build", "-C", root, "-buildvcs=false", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary, "./cmd/granary")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}
