package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/test/cluster"
)

func TestMirrorsAndComparisonsWorkOnReleasedData(t *testing.T) {
	in := start(t, fifthRelease)
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/tree/") {
			fmt.Fprint(w, "[]")
		} else {
			fmt.Fprintf(w, `{"sha":"%040d"}`, 7)
		}
	}))
	defer upstream.Close()
	in.granary("user", "add", "--service", "mirror")
	in.granary("quota", "mirror", "1GB")
	token, script := filepath.Join(t.TempDir(), "token"), filepath.Join(t.TempDir(), "gateway")
	must(t, os.WriteFile(token, []byte(in.granary("token", "create", "mirror")), 0o600))
	_, err := in.Client(cluster.Current).Python(`import huggingface_hub as h
h.create_repo("admin/model")
h.create_repo("admin/gone")
h.delete_repo("admin/gone")`)
	must(t, err)

	// The cluster was started without the new flags, so a script gives them to one gateway.
	in.stopAndReplace()
	binary, err := cluster.Binary()
	must(t, err)
	in.install(func() (string, error) {
		return script, os.WriteFile(script, fmt.Appendf(nil, `#!/bin/sh
[ "$1" = node ] && set -- "$@" --memory=2GiB --upstream=%s --mirror-token-file=%q
exec %q "$@"`, upstream.URL, token, binary), 0o600)
	})
	in.restart(in.Nodes("gateway")[0])
	in.install(cluster.Binary)

	shows := func(path string, status int, text string) bool {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, in.Endpoint+path, nil)
		must(t, err)
		req.Header.Set("Authorization", "Bearer "+in.Token)
		resp, err := http.DefaultClient.Do(req)
		must(t, err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		return err == nil && resp.StatusCode == status && strings.Contains(string(body), text)
	}
	await := func(path string, status int, text string) {
		in.eventually(path+" to say "+text, func() bool { return shows(path, status, text) })
	}
	const public, compare = "/api/models/acme/model", "/admin/model/compare?base=main"
	await("/api/models/admin/model", 200, "admin/model")
	await("/admin/gone", 404, "granary undo")
	await(public, 200, fmt.Sprintf("%040d", 7))
	await(compare, 200, "the same files")
}
