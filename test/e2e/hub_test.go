package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/test/cluster"
)

// lab adds an organisation with one writer and one reader, and returns their tokens.
func lab(t *testing.T, c *cluster.Cluster, org string) (writer, reader string) {
	granary(t, c, "org", "add", org)
	member := func(role string) string {
		granary(t, c, "user", "add", org+"-"+role)
		granary(t, c, "org", "add-member", org, org+"-"+role, "--role", role)
		return granary(t, c, "token", "create", org+"-"+role)
	}
	return member("write"), member("read")
}

func runScript(t *testing.T, client *cluster.Client, name string, args ...string) {
	t.Helper()
	script, err := os.ReadFile(filepath.Join("testdata", name))
	must(t, err)
	_, err = client.Python(string(script), args...)
	must(t, err)
}

func TestResearchersDay(t *testing.T) {
	c := start(t)
	for i, version := range []string{cluster.Current, cluster.V132, cluster.V036} {
		for noXet := range 2 {
			t.Run(fmt.Sprintf("%s/HF_HUB_DISABLE_XET=%d", version, noXet), func(t *testing.T) {
				t.Parallel()
				org, client := fmt.Sprintf("lab%d%d", i, noXet), c.Client(version)
				writer, reader := lab(t, c, org)
				client.Token, client.Endpoint = writer, c.Gateways()[noXet]
				client.Env = []string{"READER_TOKEN=" + reader, fmt.Sprint("HF_HUB_DISABLE_XET=", noXet), "HF_HUB_DISABLE_PROGRESS_BARS=1"}
				runScript(t, client, "researcher.py", org)
			})
		}
	}
}

func TestHubCommands(t *testing.T) {
	c := start(t)
	client, cp := c.Client(cluster.Current), newCheckpoint(t, 4*mib, 2)
	hf := func(want, command string) {
		t.Helper()
		out, err := client.Command(t.Context(), "hf", strings.Fields(command)...).CombinedOutput()
		if err != nil || !strings.Contains(string(out), want) {
			t.Fatalf("hf %s: %v; want %q in:\n%s", command, err, want, out)
		}
	}
	hf("admin", "auth whoami")
	hf(repo, "repos create model --private")
	must(t, upload(client, repo, cp))
	hf("", "repos tag create "+repo+" v1")
	hf("v1", "repos tag list "+repo)
	hf("", "repos branch create "+repo+" dev")
	hf("snapshots", "download "+repo+" --revision v1")
	hf("All checksums match", "cache verify "+repo+" --revision v1")
	hf("private", "repos ls")
	hf(repo, "models ls --search mod")
	hf("siblings", "models info "+repo)
	hf("discussions/1", "discussions create "+repo+" --title Question")
	hf("Question", "discussions list "+repo)
	hf("admin/twin", "repos duplicate "+repo+" admin/twin")
	hf("", "repos move admin/twin admin/moved")
	hf("", "repos settings admin/moved --public")
	hf("", "repos delete "+repo+" --yes")
	granary(t, c, "gc")
	pull(t, c, "admin/moved", cp)

	_, err := client.HF("spaces", "ls")
	refused(t, err, "does not support Spaces")

	// A squash says what it freed. That is not what a tag had until a moment ago, since the tag may be about to be made again.
	hf("", "repos tag delete admin/moved v1 --yes")
	hf("", "repos branch delete admin/moved dev")
	for _, want := range []string{"Freed 0 B in 0 files", "Freed 4.2 MB in 2 files"} {
		must(t, upload(client, "admin/moved", newCheckpoint(t, 4*mib, 2)))
		out, err := client.Command(t.Context(), "python", "-c", "import huggingface_hub as h; h.super_squash_history('admin/moved')").CombinedOutput()
		if err != nil || !strings.Contains(string(out), want) {
			t.Fatalf("squash: %v; want %q in: %s", err, want, out)
		}
	}
}
