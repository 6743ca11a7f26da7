package hubapi

import (
	"net/url"
	"strings"
)

// Repo names a repository, and gives the paths of its routes.
type Repo struct {
	Type string // "model" or "dataset"
	Name string // owner/name
}

// APIPath returns the path of one of the repository's routes in the Hub API, such as "/refs".
func (r Repo) APIPath(route string) string { return "/api/" + r.Type + "s/" + r.Name + route }

// RevisionPath returns the path of a route of the Hub API that takes a revision, such as "tree" or "commit".
func (r Repo) RevisionPath(route, revision string) string {
	return r.APIPath("/" + route + "/" + url.PathEscape(revision))
}

// PagePath returns the path of the repository's web page.
func (r Repo) PagePath() string {
	if r.Type == "model" {
		return "/" + r.Name
	}
	return "/" + r.Type + "s/" + r.Name
}

// FilePath returns the path from which a file of a revision is downloaded.
func (r Repo) FilePath(revision, file string) string {
	return r.PagePath() + "/resolve/" + url.PathEscape(revision) + "/" + strings.ReplaceAll(url.PathEscape(file), "%2F", "/")
}

// LFSBatchPath returns the path to which an LFSBatch is posted.
func (r Repo) LFSBatchPath() string { return r.PagePath() + ".git/info/lfs/objects/batch" }
