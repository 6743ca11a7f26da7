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
		own:                               {own, own},
		"https://hub.test/prefix" + own:   {own, own},
		"/a/old/resolve/v%2F1/x.png":      {own, own},
		"/A/B/resolve/v%2F1/x.png":        {own, own},
		"https://hub.test/datasets" + own: {},
		"/c/d/resolve/main/x.png":         {inside + "c/d/resolve/main/x.png", ""},
		"../../../c/d/x.png":              {inside + "c/d/x.png", ""},
		"/a/b/resolve/../../c/d/x":        {inside + "a/c/d/x", ""},
		"/a/b/resolve/%2e%2e/%2e%2e/c/x":  {inside + "a/c/x", ""},
		`/a/b/resolve/..\..\c`:            {"/a/b/resolve/..%5C..%5Cc", "/a/b/resolve/..%5C..%5Cc"},
		"http://hub.test/c/d/resolve/x":   {},
		"//hub.test/c/d/resolve/x":        {},
		"http:/c/d/resolve/x":             {},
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

func TestADatasetDoesNotTakeAModelsImageForItsOwn(t *testing.T) {
	d := document{repo: repos.Repo{Type: repos.Dataset, Name: "a/b"}}
	const file = "/a/b/resolve/main/X.png"
	for source, want := range map[string]string{"/prefix/datasets" + file: "/datasets" + file, file: ""} {
		if got := d.image("https://hub.test" + source); got != want {
			t.Errorf("%s is loaded from %q, want %q", source, got, want)
		}
	}
}
