//go:build extra

// Package extra holds the tests that need large installs: `make test-extra`.
package extra

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"granary/test/cluster"
)

func run(t *testing.T, client *cluster.Client, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*cluster.Patience)
	defer cancel()
	if out, err := client.Command(ctx, "python", args...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestTransformersAndDatasets(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	for i, step := range []string{"push", "load"} {
		client := c.Client("ml")
		client.Endpoint = c.Gateways()[i]
		run(t, client, "libraries.py", step)
	}

	server := c.Client("ml")
	_, err := server.Pull("admin/tiny")
	cluster.Must(t, err)
	for _, offline := range []string{"1", "0"} {
		server.Env = []string{"HF_HUB_OFFLINE=" + offline}
		run(t, server, "libraries.py", "load the model")
	}
}

// GRANARY_SCREENSHOTS names a folder that keeps a picture of each page.
func TestPagesInABrowser(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	out, err := c.Client(cluster.Current).Python(`exec(open("fill.py").read())`)
	cluster.Must(t, err)
	_, err = c.Await(cluster.Drained)
	cluster.Must(t, err)
	weights, err := c.Inspect("admin/larkspur-7b", "model.safetensors")
	cluster.Must(t, err)
	dead := weights.Bundles[0].Hosts[0]
	cluster.Must(t, c.Kill(dead))
	_, err = c.Await(func(s cluster.Status) bool { return s.Bundles.Degraded > 0 })
	cluster.Must(t, err)

	// A second machine, with no token, waits for the browser to approve its login.
	device, log := c.Client(cluster.Current), filepath.Join(t.TempDir(), "login")
	device.Token, device.Env = "", []string{"PYTHONUNBUFFERED=1"}
	login := device.Command(t.Context(), "hf", "auth", "login")
	login.Stdout, err = os.Create(log)
	login.Stderr = login.Stdout
	cluster.Must(t, cmp.Or(err, login.Start()))

	printed := regexp.MustCompile(`http://\S+`).FindAllString(out, -1)
	run(t, c.Client("browser"), append([]string{"pages.py", cmp.Or(os.Getenv("GRANARY_SCREENSHOTS"), t.TempDir()), log, dead}, printed...)...)
	cluster.Must(t, login.Wait())
	if who, err := device.HF("auth", "whoami"); err != nil || !strings.Contains(who, "admin") {
		t.Fatalf("after its login, the device is %q (%v)", who, err)
	}
}
