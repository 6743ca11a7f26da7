//go:build extra

// Package extra holds the tests that need large installs: `make test-extra`.
package extra

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"granary/internal/must"
	"granary/test/cluster"
)

func run(t *testing.T, client *cluster.Client, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*cluster.Patience)
	defer cancel()
	out, err := client.Command(ctx, "python", args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

func TestTransformersAndDatasets(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	for i, step := range []string{"push", "load"} {
		client := c.Client("ml")
		client.Endpoint = c.Gateways()[i]
		run(t, client, "model.py", step, "admin/tiny")
		run(t, client, "rows.py", step)
	}
}

func TestFromPretrainedAfterAPull(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	for version, venv := range map[string]string{"2.10": "ml", "1.32": "ml-1.32", "0.36": "ml-0.36"} {
		t.Run(version, func(t *testing.T) {
			packages, err := c.Client(venv).Python("import site; print(site.getsitepackages()[0])")
			cluster.Must(t, err)
			repo, researcher, server := "admin/tiny-"+version, c.Client("ml"), c.Client("ml")
			researcher.Env = []string{"PYTHONPATH=" + packages}
			if out := run(t, researcher, "model.py", "push", repo); !strings.Contains(out, "huggingface_hub "+version+".") {
				t.Fatalf("another client ran: %s", out)
			}
			_, err = server.Pull(repo)
			cluster.Must(t, err)

			// The server now reaches the hub through a proxy that notes each request.
			hub, asked := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(c.Endpoint))), make(chan string, 1000)
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				asked <- r.Method + " " + r.URL.Path
				hub.ServeHTTP(w, r)
			}))
			defer proxy.Close()
			server.Endpoint = proxy.URL
			for _, offline := range []bool{true, false} {
				server.Env = append(researcher.Env, fmt.Sprint("HF_HUB_OFFLINE=", offline))
				run(t, server, "model.py", "load", repo)
				if offline != (len(asked) == 0) {
					t.Errorf("with offline=%v it made %d requests", offline, len(asked))
				}
			}
			for len(asked) > 0 {
				request := <-asked
				t.Log(request)
				if !regexp.MustCompile(`^HEAD |^GET /api/models/`).MatchString(request) || strings.Contains(request, "xet-read-token") {
					t.Errorf("it asked for more than names: %s", request)
				}
			}
		})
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
