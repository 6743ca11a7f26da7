package mirror

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
)

func TestWhatAURLAsksOfTheUpstream(t *testing.T) {
	for path, want := range map[string]request{
		"/api/models/a/b":                          {target: target{repos.Model, "a/b", "main"}, inURL: "a/b", isInfo: true},
		"/api/datasets/a/b/tree/refs%2Fpr%2F1/x/y": {target: target{repos.Dataset, "a/b", "refs/pr/1"}, inURL: "a/b"},
		"/api/pull/model/a/b/revision/refs/pr/1":   {target: target{repos.Model, "a/b", "refs/pr/1"}, inURL: "a/b"},
		"/datasets/-/squad/resolve/v1/x":           {target: target{repos.Dataset, "squad", "v1"}, inURL: "-/squad"},
		"/api/models/a/b/discussions":              {target: target{repos.Model, "a/b", ""}, inURL: "a/b"},
		"/api/models/gpt2?blobs=1":                 {target: target{kind: repos.Model, name: "gpt2"}, moveTo: "/api/models/-/gpt2?blobs=1", isInfo: true},
		"/gpt2/resolve/main/a%20b":                 {target: target{kind: repos.Model, name: "gpt2"}, moveTo: "/-/gpt2/resolve/main/a%20b"},
		"/datasets/squad/resolve/main/x":           {target: target{kind: repos.Dataset, name: "squad"}, moveTo: "/datasets/-/squad/resolve/main/x"},
		"/api/datasets/a/tree/revision/v1":         {target: target{repos.Dataset, "a/tree", "v1"}, inURL: "a/tree"},
		"/datasets/a/raw/resolve/main/x":           {target: target{repos.Dataset, "a/raw", "main"}, inURL: "a/raw"},
		"/api/models/gpt2/tree/main/x":             {target: target{kind: repos.Model, name: "gpt2"}, moveTo: "/api/models/-/gpt2/tree/main/x"},
		"/api/models":                              {},
		"/a/b":                                     {},
		"/buckets/a/resolve/resolve/x":             {},
		"/api/models/a/b%2F..%2Fc":                 {},
		"/api/models/a/b/revision/%2E%2E":          {},
	} {
		if got, ok := parse(httptest.NewRequest("GET", path, nil)); ok != (want != request{}) || ok && got != want {
			t.Errorf("%s: got %+v, %v", path, got, ok)
		}
	}
}

func TestEachNameHasACopyOfItsOwn(t *testing.T) {
	long, seen := strings.Repeat("a.", 47)+"b", map[string]bool{}
	for _, name := range []string{"a/b_c", "a_b/c", "a_b_c", long + "/" + long, long + "/x"} {
		stored := strings.TrimPrefix(target{name: name}.storedBy("mirror"), "mirror/")
		if err := accounts.CheckName(stored); err != nil || seen[stored] {
			t.Errorf("%s is stored as %s: %v", name, stored, err)
		}
		seen[stored] = true
	}
}

// Whatever a URL holds, the upstream can be asked only about the owner that was checked for an account here.
func FuzzAURLNamesOneRepository(f *testing.F) {
	for _, seed := range []string{"/api/models/a/b/revision/v1", "/datasets/-/a/resolve/refs%2Fpr%2F1/x", "/gpt2/raw/main/x?y"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, uri string) {
		u, err := url.ParseRequestURI(uri)
		if err != nil {
			return
		}
		asked, ok := parse(&http.Request{Method: http.MethodGet, URL: u})
		owner, name, owned := strings.Cut(asked.name, "/")
		if ok && (!isName(owner) || owned && !isName(name) || asked.owner() != strings.ToLower(owner) || strings.Contains(asked.rev, "..")) {
			t.Errorf("%q asks for %+v", uri, asked)
		}
	})
}
