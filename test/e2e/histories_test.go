package e2e

import (
	"cmp"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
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

func TestTwoRestoresAreNotTakenForOne(t *testing.T) {
	c := start(t)
	controls, seed, cp := c.Names("control"), c.Nodes("host")[0], newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, cp)
	granary(t, c, "control", "backup", keyFlag(c))
	must(t, c.Wipe(controls...))
	var restores errgroup.Group
	for _, name := range controls[:2] {
		restores.Go(func() error {
			_, err := c.Granary("control", "restore", keyFlag(c), "--dir", c.NodeDir(name), "--hosts", seed.Name+"="+seed.PeerURL)
			return err
		})
	}
	must(t, restores.Wait())
	must(t, c.Revive(controls...))
	eventually(t, "the nodes say that there are two restores", func() bool {
		said, err := c.Granary("control", "status", keyFlag(c))
		return err != nil && strings.Contains(said+err.Error(), "what other restores wrote")
	})
	must(t, c.Wipe(controls[1]))
	must(t, c.Revive(controls[1]))
	must(t, c.Reinstate())
	restartStagersAndGateways(t, c)
	expectIntact(t, c, cp)
}

// loseADeletion deletes repo and its shards, and starts the control nodes from disks that still have it.
func loseADeletion(t *testing.T, c *cluster.Cluster) {
	controls := c.Names("control")
	await(t, c, cluster.Whole)
	must(t, c.Pause(controls...))
	for _, name := range controls {
		must(t, c.Snapshot(name))
	}
	must(t, c.Resume(controls...))
	deleteRepo(t, c, repo)
	collect(t, c)

	must(t, c.Sim("set", "host", "--latency", "1500ms")) // so that the next request comes before the inventories end
	must(t, c.Kill(controls...))
	for _, name := range controls {
		must(t, c.Rollback(name))
	}
	must(t, c.Revive(controls...))
}

func TestPushAfterARollbackDoesNotRestOnDeletedShards(t *testing.T) {
	c, cp := start(t, "--gc-grace="+grace.String()), newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, cp)
	loseADeletion(t, c)
	if err := upload(c.Client(cluster.Current), "admin/again", cp); err != nil {
		t.Logf("the commit was refused, so the second push must work: %v", err)
		push(t, c, "admin/again", cp)
	}
	must(t, c.Sim("reset", "host"))
	must(t, c.Sim("drop-caches"))
	pull(t, c, "admin/again", cp)
}

func TestDuplicateAndMergeAfterARollbackDoNotRestOnDeletedShards(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]string{"duplicate": "/duplicate", "merge": "/discussions/1/merge"} {
		t.Run(name, func(t *testing.T) {
			c := start(t, "--gc-grace="+grace.String())
			client := c.Client(cluster.Current)
			dir := filepath.Join(client.Home, "upload")
			must(t, os.MkdirAll(dir, 0o700))
			must(t, newCheckpoint(t, 2*mib, 1).Write(dir, nil))
			_, err := client.HF(append([]string{"upload", repo, dir, "."}, map[string][]string{"merge": {"--create-pr"}}[name]...)...)
			must(t, err)
			loseADeletion(t, c)
			req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Gateways()[0]+"/api/models/"+repo+path, strings.NewReader(`{"repository": "admin/copy"}`))
			must(t, err)
			req.Header.Set("Authorization", "Bearer "+c.Token)
			resp, err := http.DefaultClient.Do(req)
			must(t, err)
			defer resp.Body.Close()
			body, _ := io.ReadAll(resp.Body)
			t.Logf("%d %s", resp.StatusCode, body)
			if resp.StatusCode == http.StatusOK { // a cache still had the bytes, and they must have been stored again
				must(t, c.Sim("reset", "host"))
				must(t, c.Sim("drop-caches"))
				granary(t, c, "fsck", "--deep")
			}
		})
	}
}

// history is what it takes to bring one catalog back, and what it should then serve.
type history struct {
	backup, token string
	files         *checkpoint.Checkpoint
}

func fillAndBackUp(t *testing.T, c *cluster.Cluster) history {
	cp := newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	return history{strings.Fields(granary(t, c, "control", "backup", keyFlag(c)))[1], c.Token, cp}
}

func (h history) restore(t *testing.T, c *cluster.Cluster) {
	c.Token = h.token
	restoreCatalog(t, c, c.Nodes("host")[0], "--backup", h.backup)
	restartStagersAndGateways(t, c)
	expectIntact(t, c, h.files)
}

// isLeftAlone gives the running catalog every occasion to delete this one's pieces.
func (h history) isLeftAlone(t *testing.T, c *cluster.Cluster) {
	granary(t, c, "control", "backup", keyFlag(c))
	granary(t, c, "gc")
	eventually(t, "the status names the other catalog's backup", func() bool { return strings.Contains(granary(t, c, "status"), "--backup "+h.backup) })
}

func restartStagersAndGateways(t *testing.T, c *cluster.Cluster) {
	others := append(c.Names("stager"), c.Names("gateway")...)
	must(t, c.Kill(others...))
	must(t, c.Revive(others...))
	eventually(t, "a gateway answers", func() bool { _, err := c.Status(); return err == nil })
}

func foundAgain(t *testing.T, c *cluster.Cluster) {
	controls := c.Names("control")
	must(t, c.Wipe(controls...))
	for _, name := range controls {
		must(t, os.MkdirAll(c.NodeDir(name), 0o700))
		must(t, os.WriteFile(filepath.Join(c.NodeDir(name), "bootstrap"), nil, 0o600))
	}
	must(t, c.Revive(controls...))
	c.Token = strings.TrimSpace(granary(t, c, "admin-token", keyFlag(c)))
	restartStagersAndGateways(t, c)
	add := []string{"host", "add"}
	for _, host := range c.Nodes("host") {
		add = append(add, host.Name+"="+host.PeerURL)
	}
	granary(t, c, add...)
}

func TestFoundingAgainLeavesBothCatalogsRestorable(t *testing.T) {
	c := start(t)
	granary(t, c, "control", "backup", keyFlag(c))
	restoreCatalog(t, c, c.Nodes("host")[0]) // which makes the first catalog skip many numbers
	restartStagersAndGateways(t, c)
	first := fillAndBackUp(t, c)

	foundAgain(t, c)
	second := fillAndBackUp(t, c)
	first.isLeftAlone(t, c)
	second.backup = strings.Fields(granary(t, c, "control", "backup", keyFlag(c)))[1]

	first.restore(t, c)
	second.isLeftAlone(t, c)
	second.restore(t, c)
}

// Each catalog draws its numbers at random, so the key is rotated under whichever has the lower ones.
func TestARotationKeepsAnotherCatalogRestorable(t *testing.T) {
	c := start(t)
	other := fillAndBackUp(t, c)
	foundAgain(t, c)
	running := fillAndBackUp(t, c)
	if cmp.Or(cmp.Compare(len(running.backup), len(other.backup)), cmp.Compare(running.backup, other.backup)) > 0 {
		running, other = other, running
		running.restore(t, c)
	}
	rotate(t, c, "add")
	rotate(t, c, "switch")
	rotate(t, c, "retire", "--quiet=0")
	other.restore(t, c)
}
