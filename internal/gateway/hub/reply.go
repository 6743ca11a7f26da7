package hub

import (
	"net/http"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
)

type object = map[string]any

func (c *call) reply(v any) error { return api.JSON(c.w, http.StatusOK, v) }

func (c *call) ok() error { return c.reply(object{}) }

// replyParts sends JSON that is already encoded.
func (c *call) replyParts(parts ...[]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	c.w.Header().Set("Content-Type", "application/json")
	c.w.Header().Set("Content-Length", strconv.Itoa(length))
	c.w.WriteHeader(http.StatusOK)
	for _, part := range parts {
		c.w.Write(part)
	}
	return nil
}

// finish runs a command that has nothing to report, and answers with an empty object.
func finish[R any](c *call, cmd catalog.Command[R]) error {
	if _, err := api.Do(c.Lookup, cmd); err != nil {
		return err
	}
	return c.ok()
}

// linkNext sets the link to the next page, which is path with the request's parameters and this
// cursor.
func (c *call) linkNext(path, cursor string) {
	query := c.Request.URL.Query()
	query.Set("cursor", cursor)
	c.w.Header().Set("Link", "<"+c.url(path)+"?"+query.Encode()+`>; rel="next"`)
}

// inPages wraps a listing whose links name a commit. If a squash has removed that since the first page, the revision that the
// client asked for may still exist, so it is told to start again.
func inPages(serve func(*call) error) func(*call) error {
	return func(c *call) error {
		err := serve(c)
		if catalog.CodeOf(err) == trees.RevisionNotFound && c.Request.URL.Query().Has("cursor") {
			return api.Errorf(http.StatusPreconditionFailed, "the history has been rewritten since the first page: list it again")
		}
		return err
	}
}

// pageOf is the URL of a repository's page. Before release 1.0, the stock client takes the part of that URL before a
// model's owner for the repository's type, and raises an exception if it is a proxy's prefix. A doubled slash prevents
// that, and leads to the same page.
func (c *call) pageOf(repo repos.Repo) string {
	if client, ok := api.Stock(c.Request); ok && !client.AtLeast(1, 0) && repo.Type == repos.Model && api.Prefix(c.Request) != "" {
		return c.url("/" + repo.Path())
	}
	return c.url(repo.Path())
}

// pageOfCommit is the URL of one of the repository's commits. The stock client ends the repository's URL at the first
// "/commit/", so a name that is that word is written with a capital. Case means nothing in a name.
func (c *call) pageOfCommit(id gitobj.Oid) string {
	repo, names := c.repo, strings.Split(c.repo.Name, "/")
	for i, name := range names {
		if name == "commit" {
			names[i] = "Commit"
		}
	}
	repo.Name = strings.Join(names, "/")
	return c.pageOf(repo) + "/commit/" + id.String()
}
