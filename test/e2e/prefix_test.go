package e2e

import (
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

func TestEverythingWorksUnderAPathPrefix(t *testing.T) {
	c := start(t)
	proxy := between(t, c.Endpoint, func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if !strings.HasPrefix(r.URL.Path+"/", "/hub/") {
			t.Errorf("%s was sent to %s", r.UserAgent(), r.URL.Path)
		}
		r.Header.Set("X-Forwarded-Prefix", "/hub")
		http.StripPrefix("/hub", hub).ServeHTTP(w, r)
	})
	proxy.Start()
	endpoint := proxy.URL + "/hub"
	var cp *checkpoint.Checkpoint
	client := func(version string, env ...string) *cluster.Client {
		client := c.Client(version)
		client.Endpoint, client.Env = endpoint, env
		return client
	}
	for _, version := range []string{cluster.Current, cluster.V132, cluster.V036} {
		for _, xet := range []string{"HF_HUB_DISABLE_XET=0", "HF_HUB_DISABLE_XET=1"} {
			cp = newCheckpoint(t, 4*mib, 2)
			must(t, upload(client(version, xet), repo, cp))
			must(t, download(client(version, xet), repo, cp))
			_, err := client(version, xet).HF("download", repo, cp.Files[0].Name)
			must(t, err)
		}
	}
	module, err := os.ReadFile("testdata/client.mjs")
	must(t, err)
	_, err = client(cluster.Current).JavaScript(string(module))
	must(t, err)
	dir := t.TempDir()
	_, err = client(cluster.Current).Pull(repo, "--local-dir", dir)
	must(t, err)
	must(t, cp.Check(dir))
	g := newGitUser(t, c.Token)
	g.run(".", "clone", endpoint+"/"+repo, "copy")
	must(t, cp.Check(g.home+"/copy"))

	// A browser signs in, and follows every link of the page that it is sent to.
	jar, _ := cookiejar.New(nil)
	browser := &http.Client{Jar: jar}
	resp, err := browser.PostForm(endpoint+"/login", url.Values{"token": {c.Token}, "next": {"/" + repo + "/tree/main"}})
	must(t, err)
	page, err := io.ReadAll(resp.Body)
	resp.Body.Close()
	if err != nil || !strings.Contains(string(page), cp.Files[0].Name) {
		t.Fatalf("signing in led to %s (%v)", page, err)
	}
	printed, err := client(cluster.V036).HF("upload", repo, "testdata/client.mjs")
	must(t, err)
	links := regexp.MustCompile(`(?:href|src)="(/[^"]*)"`).FindAllStringSubmatch(string(page), -1)
	for _, link := range append(links, []string{"", strings.TrimPrefix(printed, proxy.URL)}) {
		resp, err := browser.Get(proxy.URL + link[1])
		must(t, err)
		resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			t.Errorf("%s gives %s", link[1], resp.Status)
		}
	}
}
