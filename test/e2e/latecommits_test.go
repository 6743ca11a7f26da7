package e2e

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
)

const (
	pushVersion = `
import sys, huggingface_hub as h
repo, content = sys.argv[1:]
h.upload_file(repo_id=repo, revision="run/1", path_in_repo="w.bin", path_or_fileobj=content.encode())`
	showVersion = `
import sys, huggingface_hub as h
print(open(h.hf_hub_download(sys.argv[1], "w.bin", revision="run/1")).read())`
	makeRun = `
import sys, huggingface_hub as h
h.create_branch(h.create_repo(sys.argv[1]).repo_id, branch="run/1")`
)

// A proxy holds a commit while its user pushes a newer version, and then delivers it over an open connection.
func TestAHeldCommitLandsOnlyIfItsClientStillWaits(t *testing.T) {
	c := start(t)
	gateway, err := url.Parse(c.Gateways()[0])
	must(t, err)
	forEachClient(t, func(t *testing.T, version string) {
		for want, waits := range map[string]bool{"held": true, "newer": false} {
			repo, proxy, direct := "admin/"+want+"-"+version, httputil.NewSingleHostReverseProxy(gateway), c.Client(version)
			must(t, errOf(direct.Python(makeRun, repo)))
			var first sync.Once
			front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, "/commit/") {
					body, err := io.ReadAll(r.Body)
					r.Body = io.NopCloser(bytes.NewReader(body))
					first.Do(func() { _, err = direct.Python(pushVersion, repo, "newer") })
					if err != nil {
						t.Error(err)
					}
					if !waits {
						proxy.ServeHTTP(httptest.NewRecorder(), r.WithContext(context.WithoutCancel(r.Context())))
						http.Error(w, "the proxy gave up", http.StatusGatewayTimeout)
						return
					}
				}
				proxy.ServeHTTP(w, r)
			}))
			job := c.Client(version)
			job.Endpoint = front.URL
			_, err := job.Python(pushVersion, repo, "held")
			front.Close()
			if (err == nil) != waits {
				t.Errorf("the push of %s ended with %v", repo, err)
			}
			if got, err := direct.Python(showVersion, repo); err != nil || got != want {
				t.Errorf("%s has %q, %v", repo, got, err)
			}
		}
	})
}
