package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"granary/test/cluster"
)

func TestClientsGetWhatTheyAskFor(t *testing.T) {
	c := start(t)
	t.Run("JavaScript", func(t *testing.T) {
		module, err := os.ReadFile("testdata/client.mjs")
		must(t, err)
		_, err = c.Client(cluster.Current).JavaScript(string(module))
		must(t, err)
	})
	for _, version := range []string{cluster.Current, cluster.V132, cluster.V036} {
		t.Run("keeping two checkpoints with "+version, func(t *testing.T) {
			runScript(t, c.Client(version), "keep_two.py", "admin/run-"+version)
		})
	}
}

// pageSays checks that a page, as the admin sees it, has each of the texts.
func pageSays(t *testing.T, c *cluster.Cluster, path string, texts ...string) http.Header {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Endpoint+path, nil)
	must(t, err)
	req.Header.Set("Authorization", "Bearer "+c.Token)
	resp, err := http.DefaultClient.Do(req)
	must(t, err)
	defer resp.Body.Close()
	page, err := io.ReadAll(resp.Body)
	must(t, err)
	for _, text := range texts {
		if _, main, _ := strings.Cut(string(page), "<main>"); !strings.Contains(main, text) {
			t.Errorf("%s does not say %q:\n%.2000s", path, text, main)
		}
	}
	return resp.Header
}

func TestPagesTellHowBadThingsAre(t *testing.T) {
	c := start(t)
	client, cp := c.Client(cluster.Current), newCheckpoint(t, 4*mib, 1)
	name := cp.Files[0].Name
	push(t, c, repo, cp)
	push(t, c, "admin/other", cp)
	_, err := client.Python(`
import sys, huggingface_hub as hub
hub.create_commit(sys.argv[1], [hub.CommitOperationCopy(sys.argv[2], "copy.bin")], commit_message="Copy")`, repo, name)
	must(t, err)
	await(t, c, cluster.Drained)
	pageSays(t, c, "/"+repo+"/blob/main/copy.bin", "100%:")
	pageSays(t, c, "/admin/other/blob/main/"+name, "100%:")

	file, err := c.Inspect(repo, name)
	must(t, err)
	holders, page := file.Bundles[0].Hosts, "/"+repo+"/blob/main/"+name
	must(t, c.Kill(holders[0]))
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Degraded > 0 })
	pageSays(t, c, page, "29 of its 30 shards within reach, and can lose 19 more")

	alive := map[string]bool{}
	for _, host := range holders[24:] {
		alive[host] = true
	}
	for _, host := range c.Names("host") {
		if !alive[host] && host != holders[0] {
			must(t, c.Kill(host))
		}
	}
	eventually(t, "the hosts are missed", func() bool {
		return strings.Contains(granary(t, c, "status"), fmt.Sprintf("has %d shards within reach", len(alive)))
	})
	pageSays(t, c, page, "cannot be read until nodes return")
	pageSays(t, c, "/status", fmt.Sprintf("Only %d hosts can take shards", len(alive)), "waiting for nodes to return")

	must(t, c.Kill(c.Names("control")[:3]...))
	if header := pageSays(t, c, "/status", `class="notice bad"`, "the catalog is not available"); header.Get("Refresh") == "" {
		t.Error("the status page has stopped loading itself again")
	}
}
