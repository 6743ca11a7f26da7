package web

import (
	"regexp"
	"testing"

	"granary/internal/catalog/repos"
)

func TestADocumentShowsOnlyImagesOfItsOwnRepository(t *testing.T) {
	repo := repos.Repo{Name: "a/b", Former: []string{"a/old"}}
	card, comment := (&webPage{Repo: repo, Rev: "main"}).document("README.md"), document{repo: repo}
	const own, inside = "/a/b/resolve/v%2F1/x.png", "/a/b/resolve/main/"
	for source, want := range map[string][2]string{
		own:                              {own, own},
		"https://hub.test/prefix" + own:  {own, own},
		"/a/old/resolve/v%2F1/x.png":     {own, own},
		"/c/d/resolve/main/x.png":        {inside + "c/d/resolve/main/x.png", ""},
		"../../../c/d/x.png":             {inside + "c/d/x.png", ""},
		"/a/b/resolve/../../c/d/x":       {inside + "a/c/d/x", ""},
		"/a/b/resolve/%2e%2e/%2e%2e/c/x": {inside + "a/c/x", ""},
		`/a/b/resolve/..\..\c`:           {"/a/b/resolve/..%5C..%5Cc", "/a/b/resolve/..%5C..%5Cc"},
		"http://hub.test/c/d/resolve/x":  {},
		"//hub.test/c/d/resolve/x":       {},
		"http:/c/d/resolve/x":            {},
	} {
		for i, d := range []document{card, comment} {
			got := ""
			if m := regexp.MustCompile(`src="([^"]*)"`).FindStringSubmatch(string(d.render(`<img alt="x" src="` + source + `">`))); m != nil {
				got = m[1]
			}
			if got != want[i] {
				t.Errorf("document %d loads %s from %q, want %q", i, source, got, want[i])
			}
		}
	}
}
