package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/test/cluster"
)

func TestRestoreBesideIntactDisksLosesNothing(t *testing.T) {
	c := start(t)
	controls, seed, cp := c.Names("control"), c.Nodes("host")[0], newCheckpoint(t, 2*mib, 1)
	granary(t, c, "control", "backup", keyFlag(c))
	push(t, c, repo, cp)
	must(t, c.Kill(controls...))
	must(t, c.Wipe(controls[0]))
	granary(t, c, "control", "restore", keyFlag(c), "--dir", c.NodeDir(controls[0]), "--hosts", seed.Name+"="+seed.PeerURL)
	must(t, c.Revive(controls...))
	expectIntact(t, c, cp)
	eventually(t, "the restored node says what to do", func() bool {
		return strings.Contains(granary(t, c, "control", "status", keyFlag(c)), "move the folder away")
	})
}

func TestPushAfterARollbackDoesNotRestOnDeletedShards(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	controls, cp := c.Names("control"), newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	must(t, c.Pause(controls...))
	for _, name := range controls {
		must(t, c.Snapshot(name))
	}
	must(t, c.Resume(controls...))
	deleteRepo(t, c, repo)
	collect(t, c)

	must(t, c.Sim("set", "host", "--latency", "1500ms")) // so that the push comes before the inventories end
	must(t, c.Kill(controls...))
	for _, name := range controls {
		must(t, c.Rollback(name))
	}
	must(t, c.Revive(controls...))
	if err := upload(c.Client(cluster.Current), "admin/again", cp); err != nil {
		t.Logf("the commit was refused, so the second push must work: %v", err)
		push(t, c, "admin/again", cp)
	}
	must(t, c.Sim("reset", "host"))
	must(t, c.Sim("drop-caches"))
	pull(t, c, "admin/again", cp)
}

func TestFoundingAgainLeavesTheBackupRestorable(t *testing.T) {
	c := start(t)
	controls, others, cp := c.Names("control"), append(c.Names("stager"), c.Names("gateway")...), newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	backup, token := strings.Fields(granary(t, c, "control", "backup", keyFlag(c)))[1], c.Token
	restartOthers := func() {
		must(t, c.Kill(others...))
		must(t, c.Revive(others...))
		eventually(t, "a gateway answers", func() bool { _, err := c.Status(); return err == nil })
	}

	must(t, c.Wipe(controls...))
	for _, name := range controls {
		must(t, os.MkdirAll(c.NodeDir(name), 0o700))
		must(t, os.WriteFile(filepath.Join(c.NodeDir(name), "bootstrap"), nil, 0o600))
	}
	must(t, c.Revive(controls...))
	c.Token = strings.TrimSpace(granary(t, c, "admin-token", keyFlag(c)))
	restartOthers()
	add := []string{"host", "add"}
	for _, host := range c.Nodes("host") {
		add = append(add, host.Name+"="+host.PeerURL)
	}
	granary(t, c, add...)
	push(t, c, "admin/new", newCheckpoint(t, 2*mib, 1))
	await(t, c, cluster.Whole)
	granary(t, c, "control", "backup", keyFlag(c))
	granary(t, c, "gc")
	eventually(t, "the status names the earlier backup", func() bool { return strings.Contains(granary(t, c, "status"), "--backup "+backup) })

	c.Token = token
	restoreCatalog(t, c, c.Nodes("host")[0], "--backup", backup)
	restartOthers()
	expectIntact(t, c, cp)
}
