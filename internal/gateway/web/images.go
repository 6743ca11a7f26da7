package web

import (
	"net/url"
	"path"
	"strings"

	"granary/internal/catalog/repos"
)

// image gives the address from which a document's image is loaded, or "" if it is not to be shown.
//
// The browser loads an image with the viewer's rights, so only those of the document's own repository are shown. Any address
// with a host may be the hub's own, and the page's policy lets nothing load from other sites anyway.
func (d document) image(source string) string {
	u, err := url.Parse(source)
	if err != nil {
		return ""
	}
	if u.Scheme == "data" {
		return source
	}
	tail := (&url.URL{RawQuery: u.RawQuery, Fragment: u.Fragment}).String()
	if own, ok := downloadOf(d.repo, u); ok {
		return own + tail
	}
	if d.locate == nil || u.Scheme != "" || u.Host != "" || u.Path == "" {
		return ""
	}
	return d.locate("resolve", u.Path) + tail
}

// downloadOf recognises the address of one of the repository's files, under any of its names in any case, and returns its path on this hub.
func downloadOf(repo repos.Repo, u *url.URL) (string, bool) {
	if !path.IsAbs(u.Path) || path.Clean(u.Path) != u.Path {
		return "", false
	}
	escaped := u.EscapedPath()
	for _, name := range append([]string{repo.Name}, repo.Former...) {
		before, file, ok := strings.Cut(strings.ToLower(escaped), "/"+strings.ToLower(name)+"/resolve/")
		if ok && strings.HasSuffix(before, "/datasets") == (repo.Type == repos.Dataset) {
			return repo.Path() + "/resolve/" + escaped[len(escaped)-len(file):], true
		}
	}
	return "", false
}
