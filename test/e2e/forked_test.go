package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"granary/test/cluster"
)

func TestAForkedWorkerDoesNotJoinTwoVersionsAnHourLater(t *testing.T) {
	const repo = "admin/forked"
	c, ctx := start(t), t.Context()
	hub := goClient(c)
	must(t, hub.CreateRepo(ctx, repo, false))
	_, err := commitWeights(ctx, hub, repo, []byte("old"))
	must(t, err)
	var goOn []func()
	for _, version := range stockVersions {
		client, stderr := c.Client(version), &bytes.Buffer{}
		client.Token = granary(t, c, "token", "create", c.User)
		cmd := client.Command(ctx, "python", "testdata/forked.py", repo)
		cmd.Stderr = stderr
		input, err := cmd.StdinPipe()
		must(t, err)
		output, err := cmd.StdoutPipe()
		must(t, err)
		must(t, cmd.Start())
		bufio.NewScanner(output).Scan() // a failure shows when the script is waited for
		goOn = append(goOn, func() {
			fmt.Fprintln(input)
			if err := cmd.Wait(); err != nil {
				t.Errorf("client %s: %v\n%s", version, err, stderr)
			}
		})
	}
	_, err = commitWeights(ctx, hub, repo, []byte("new"))
	must(t, err)

	shiftClocks(t, c, time.Hour, slices.Concat(c.Names("control"), c.Names("gateway"))...)
	eventually(t, "a token that has listed nothing is served without a cookie", func() bool { return readsWithoutCookie(t, c, repo) })
	for _, finish := range goOn {
		finish()
	}
}

func readsWithoutCookie(t *testing.T, c *cluster.Cluster, repo string) bool {
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Endpoint+"/"+repo+"/resolve/main/weights.bin", nil)
	must(t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + c.Token}, "User-Agent": {"hf_hub/2.9.0"}, "Range": {"bytes=0-1"}}
	resp, err := http.DefaultClient.Do(req)
	must(t, err)
	resp.Body.Close()
	return resp.StatusCode == http.StatusPartialContent
}
