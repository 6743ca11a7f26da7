package e2e

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"testing"

	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// What testdata/outage.py can demand.
const (
	mustFail          = "fail"
	mustFailDownloads = "fail downloads"
	mustSucceed       = "succeed"
	mustNotMislead    = "either"
)

// outdatedClients is one process of each stock client, which holds the old version of a file.
type outdatedClients struct {
	t      *testing.T
	commit string // of the new version
	inputs []io.Writer
	waits  []func() error
}

// outdate starts the clients on a new repository, and then commits the new version.
func outdate(t *testing.T, hub *stockmimic.Client, repo, outcome string, newClient func(version string) *cluster.Client) *outdatedClients {
	t.Helper()
	o := &outdatedClients{t: t}
	must(t, hub.CreateRepo(t.Context(), repo, false))
	_, err := commitWeights(t.Context(), hub, repo, []byte("old"))
	must(t, err)
	var outputs []io.Reader
	for _, version := range stockVersions {
		client, stderr := newClient(version), &bytes.Buffer{}
		client.Env = append(client.Env, "TMPDIR="+t.TempDir(), "HF_HUB_DISABLE_PROGRESS_BARS=1")
		ctx, cancel := context.WithTimeout(t.Context(), 2*cluster.Patience)
		t.Cleanup(cancel)
		cmd := client.Command(ctx, "python", "testdata/outage.py", repo, outcome)
		cmd.Stderr = stderr
		input, err := cmd.StdinPipe()
		must(t, err)
		output, err := cmd.StdoutPipe()
		must(t, err)
		must(t, cmd.Start())
		o.inputs, outputs = append(o.inputs, input), append(outputs, output)
		o.waits = append(o.waits, func() error {
			if err := cmd.Wait(); err != nil {
				return fmt.Errorf("%s with client %s: %w\n%s", repo, version, err, stderr)
			}
			return nil
		})
	}
	for i, output := range outputs {
		if !bufio.NewScanner(output).Scan() {
			t.Fatal(o.waits[i]())
		}
	}
	o.commit, err = commitWeights(t.Context(), hub, repo, []byte("new"))
	must(t, err)
	return o
}

// ask makes the clients ask for the new version.
func (o *outdatedClients) ask() *outdatedClients {
	for _, input := range o.inputs {
		_, err := fmt.Fprintln(input, o.commit)
		must(o.t, err)
	}
	return o
}

// check waits for the clients, which judge what they got.
func (o *outdatedClients) check() {
	o.t.Helper()
	for _, wait := range o.waits {
		if err := wait(); err != nil {
			o.t.Error(err)
		}
	}
}

func TestWithoutAQuorumNoClientUsesItsOldCopy(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Gateways: 2})
	hub := goClient(c)
	joined := outdate(t, hub, "admin/joined", mustFail, c.Client)
	restarted := outdate(t, hub, "admin/not-joined", mustFail, func(version string) *cluster.Client {
		client := c.Client(version)
		client.Endpoint = c.Gateways()[1]
		return client
	})
	patient := outdate(t, hub, "admin/patient", mustSucceed, c.Client)

	controls := c.Names("control")[:3]
	must(t, c.Kill(append([]string{"gateway-1"}, controls...)...))
	must(t, c.Revive("gateway-1"))
	joined.ask()
	restarted.ask()
	resp, err := http.Get(c.Endpoint + "/api/models/admin/joined")
	joined.check()
	restarted.check()
	must(t, err)
	resp.Body.Close()
	if resp.StatusCode != http.StatusServiceUnavailable || resp.Header.Get("Retry-After") == "" {
		t.Errorf("another caller got %s, want a 503 with Retry-After", resp.Status)
	}

	// An outage that ends in time fails nobody.
	turns := func() float64 { return metric(t, c.Nodes("gateway")[:1], "granary_gateway_request_seconds_count") }
	before := turns()
	patient.ask()
	eventually(t, "the clients have been told to ask again", func() bool { return turns() > before })
	must(t, c.Revive(controls...))
	patient.check()
}

func TestARevokedTokenOrAPurgedFileFailsADownload(t *testing.T) {
	c := start(t)
	token := granary(t, c, "token", "create", c.User)
	revoked := outdate(t, goClient(c), "admin/revoked", mustFailDownloads, func(version string) *cluster.Client {
		client := c.Client(version)
		client.Token = token
		return client
	})
	resp, err := http.PostForm(c.Endpoint+"/oauth/revoke", url.Values{"token": {token}})
	must(t, err)
	resp.Body.Close()
	revoked.ask().check()

	purged := outdate(t, goClient(c), "admin/purged", mustFailDownloads, c.Client)
	_, err = c.Client(cluster.Current).Python(`import huggingface_hub as h
h.permanently_delete_lfs_files("admin/purged", h.list_lfs_files("admin/purged"), rewrite_history=False)`)
	must(t, err)
	purged.ask().check()
}
