package pullapi

// Small files have no recipes, and so no passes of their own: see passes.go. A pull reads them by commit and path, as any client
// does. If a squash or retention has taken one meanwhile, it reads that here, by one pass for the whole commit.

import (
	"bytes"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/format/gitobj"
	"granary/internal/format/recipe"
	"granary/internal/gateway/api"
)

// passForCommit gives a pass for a commit that the repository has now, if the caller has a token.
func (c *call) passForCommit() error {
	versions, err := c.Cluster.Versions(c.Request.Context())
	if err != nil {
		return err
	}
	commit, err := api.Fresh(c.Lookup, revisions.Resolve{Repo: c.repo.ID, Rev: c.Request.PathValue("commit")})
	if err != nil {
		return err
	} else if c.passes == nil || c.caller.ID == 0 {
		return c.reply()
	}
	return c.reply([]byte(c.signPass(passName(commit.ID), versions.Data)))
}

// passName is what a commit's pass has in place of a file's SHA-256. Nobody can find a file that has it, as it ends in 12 zeros.
func passName(commit gitobj.Oid) (name catalog.SHA256) {
	copy(name[:], commit[:])
	return name
}

// smallFile sends a file that may lack a recipe, to a caller who has a pass for its commit.
func (c *call) smallFile() error {
	commit, err := c.commitInPath()
	if err != nil {
		return err
	}
	seen, err := c.checkPass(passName(commit), c.Request.URL.Query().Get(recipe.PassesParameter))
	if err != nil {
		return err
	}
	path := c.Request.URL.Query().Get("path")
	e, err := api.Fresh(c.Lookup, trash.GetGivenUpEntry{Repo: c.repo.ID, Commit: commit, Path: path, Seen: seen})
	switch {
	case err != nil:
		return err
	case !recipe.MayLack(path, e.Size):
		return api.Invalid("%q is not a small file", path)
	case !e.InBundles:
		return c.reply(e.Content)
	}
	f, err := api.Stable(c.Lookup, files.GetFile{Repo: c.repo.ID, SHA256: e.SHA256})
	if catalog.CodeOf(err) == catalog.NotFound {
		f, err = api.Stable(c.Lookup, files.GetGivenUpFile{Repo: c.repo.ID, SHA256: e.SHA256, Seen: seen})
	}
	if err != nil {
		return err
	}
	var content bytes.Buffer
	if err := c.reader.Read(c.Request.Context(), &content, f, 0, f.Size); err != nil {
		return err
	}
	return c.reply(content.Bytes())
}
