package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

// backupIndexesOn lists the files by which the hosts' backups are found.
func backupIndexesOn(t *testing.T, c *cluster.Cluster, hosts ...string) []string {
	return filesIn(t, c, "pieces-v1/*/8*-8000000000000000-00", hosts...)
}

// Disks from before a compaction list a generation that is gone, and only a backup has the key of the one that replaced it.
// The hub has been off for longer than the grace, so by its age that backup is due to go.
func TestControlDisksFromBeforeACompactionCostNoFileForGood(t *testing.T) {
	t.Parallel()
	for name, lateHosts := range map[string]int{"all hosts start": 0, "the hosts that show the backup are late": 3} {
		t.Run(name, func(t *testing.T) {
			c := start(t, "--gc-grace="+grace.String())
			_, _, want := halfDead(t, c, 4)
			controls, seed, late := c.Names("control"), c.Nodes("host")[0], c.Names("host")[:lateHosts]
			must(t, c.Kill(controls...))
			for _, name := range controls {
				must(t, c.Snapshot(name))
			}
			must(t, c.Revive(controls...))
			await(t, c, cluster.Whole)
			compact(t, c)
			tight(t, c)
			good := takeBackup(t, c)

			must(t, c.Kill(slices.Concat(controls, late)...))
			for _, name := range controls {
				must(t, c.Rollback(name))
			}
			if lateHosts > 0 {
				for _, path := range backupIndexesOn(t, c, c.Names("host")[lateHosts:]...) {
					must(t, os.Remove(path))
				}
			}
			time.Sleep(grace)
			must(t, c.Revive(controls...))
			outliveTheBackup := func() (newest string) {
				for range 2 {
					takeBackup(t, c)
					granary(t, c, "gc")
					time.Sleep(grace)
				}
				return takeBackup(t, c)
			}
			newest := outliveTheBackup()
			if lateHosts > 0 {
				must(t, c.Revive(late...))
				awaitStatus(t, c, func(s leaderapi.Status) bool { return len(nodesIn(s, leaderapi.Up)) == len(s.Nodes) })
				newest = outliveTheBackup()
			}
			awaitWarning(t, c, "--backup "+good)
			// The file is salvaged from the compacted generation, which that backup lists.
			granary(t, c, "fsck")
			must(t, c.Sim("drop-caches"))
			newPuller(t, c, cluster.Current).pull(want, anyAmount, repo)

			must(t, c.Wipe(controls...))
			_, err := c.Granary("control", "restore", keyFlag(c), "--dir", c.NodeDir(controls[0]), "--hosts", seed.Name+"="+seed.PeerURL)
			refused(t, err, "more than one history")
			mentions(t, err.Error(), "--backup "+good)
			mentions(t, err.Error(), "--backup "+newest)

			granary(t, c, "control", "restore", keyFlag(c), "--dir", c.NodeDir(controls[0]), "--hosts", seed.Name+"="+seed.PeerURL, "--backup", good)
			must(t, c.Revive(controls...))
			must(t, c.Reinstate())
			restartStagersAndGateways(t, c)
			await(t, c, cluster.Whole)
			granary(t, c, "fsck")
			newPuller(t, c, cluster.Current).pull(want, anyAmount, repo)

			// Now the other history is the one that waits. Giving it up leaves one, which a plain restore takes.
			awaitWarning(t, c, "--backup "+newest)
			granary(t, c, "control", "give-up", keyFlag(c))
			if warnings := fmt.Sprint(fullStatus(t, c).Warnings); strings.Contains(warnings, "--backup") {
				t.Errorf("the status still says %s", warnings)
			}
			for _, path := range backupIndexesOn(t, c, seed.Name) {
				if strings.HasPrefix(filepath.Base(path), indexPrefix(t, newest)) {
					t.Errorf("%s is left of a backup that was given up and has expired", path)
				}
			}
			restoreCatalog(t, c, seed)
			await(t, c, cluster.Whole)
			must(t, c.Sim("drop-caches"))
			newPuller(t, c, cluster.Current).pull(want, anyAmount, repo)
		})
	}
}

func indexPrefix(t *testing.T, backup string) string {
	var id uint64
	_, err := fmt.Sscan(backup, &id)
	must(t, err)
	return fmt.Sprintf("8%015x-", id)
}
