package mirror

import (
	"net/http/httptest"
	"strings"
	"testing"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
)

func TestWhatAURLAsksOfTheUpstream(t *testing.T) {
	for url, want := range map[string]request{
		"/api/models/a/b":                          {target: target{repos.Model, "a/b", "main"}, inURL: "a/b"},
		"/api/datasets/a/b/tree/refs%2Fpr%2F1/x/y": {target: target{repos.Dataset, "a/b", "refs/pr/1"}, inURL: "a/b"},
		"/api/pull/model/a/b/revision/refs/pr/1":   {target: target{repos.Model, "a/b", "refs/pr/1"}, inURL: "a/b"},
		"/datasets/-/squad/resolve/v1/x":           {target: target{repos.Dataset, "squad", "v1"}, inURL: "-/squad"},
		"/api/models/a/b/discussions":              {target: target{repos.Model, "a/b", ""}, inURL: "a/b"},
		"/api/models/gpt2?blobs=1":                 {target: target{name: "gpt2"}, moveTo: "/api/models/-/gpt2?blobs=1"},
		"/gpt2/resolve/main/a%20b":                 {target: target{name: "gpt2"}, moveTo: "/-/gpt2/resolve/main/a%20b"},
		"/datasets/squad/resolve/main/x":           {target: target{name: "squad"}, moveTo: "/datasets/-/squad/resolve/main/x"},
		"/api/models":                              {},
		"/a/b":                                     {},
		"/buckets/a/resolve/resolve/x":             {},
		"/api/models/a/b%2F..%2Fc":                 {},
		"/api/models/a/b/revision/%2E%2E":          {},
	} {
		if got, ok := parse(httptest.NewRequest("GET", url, nil)); ok != (want != request{}) || ok && got != want {
			t.Errorf("%s: got %+v, %v", url, got, ok)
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
