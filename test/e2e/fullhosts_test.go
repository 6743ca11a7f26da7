package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

// Cleanup frees nothing that the newest backup has, so hosts that took no more backups could never be emptied.
func TestHostsThatAreTooFullForUploadsTakeABackup(t *testing.T) {
	s, hosts := newSite(t), numbered("host", 32)
	must(t, upload(s.client(), repo, newCheckpoint(t, 20*mib, 1)))
	s.await(cluster.Whole)
	awaitHosts := func(what string, want int, ok func(leaderapi.NodeStatus) bool) (found []leaderapi.NodeStatus) {
		eventually(t, what, func() bool {
			var status leaderapi.Status
			must(t, json.Unmarshal([]byte(s.run("status", "--json")), &status))
			found = slices.DeleteFunc(status.Nodes, func(n leaderapi.NodeStatus) bool { return !slices.Contains(hosts, n.Name) || !ok(n) })
			return len(found) >= want
		})
		return found
	}
	holders := awaitHosts("the hosts report their shards", 30, func(n leaderapi.NodeStatus) bool { return n.Used > mib })
	capacity := holders[0].Used / 10 * 11 &^ 1023 // which leaves less than the eighth that is kept for repairs
	for _, name := range hosts {
		s.crash(name)
		s.start(name, fmt.Sprintf("--capacity=%dKiB", capacity>>10))
	}
	awaitHosts("the hosts are back", len(hosts), func(n leaderapi.NodeStatus) bool { return n.State == "up" && n.Capacity == capacity })
	eventually(t, "a backup succeeds", func() bool { return errOf(s.try("control", "backup")) == nil })
}
