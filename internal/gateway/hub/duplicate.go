package hub

import (
	"cmp"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/repowrite"
)

type duplicateRequest struct {
	Repository, ResourceGroupID string
	visibility
}

func (c *call) duplicate(req duplicateRequest) error {
	if req.ResourceGroupID != "" {
		return notImplemented("resource groups")
	}
	private, err := c.newPrivate(req.visibility, c.kind, req.Repository, c.repo.Private)
	if err != nil {
		return err
	}
	repo, err := c.writer().Duplicate(req.Repository, private)
	if err != nil {
		repo, err = repos.Repo{Type: c.kind, Name: req.Repository}, c.explainRefusal(req.visibility, c.kind, req.Repository, err)
	}
	return c.created(repo, err)
}

type copyFilesRequest struct {
	Target struct{ Type, Name string }
	Files  []struct{ XetHash, SHA256 string }
}

// copyFiles lets another repository commit large files of this one.
func (c *call) copyFiles(req copyFilesRequest) error {
	t, err := repoType(req.Target.Type)
	if err != nil {
		return err
	}
	// A reader may copy files in too, for a pull request.
	to, err := c.Auth.Repo(c.Request, c.caller, t, req.Target.Name, accounts.Read)
	if err = cmp.Or(err, c.caller.MayChange()); err != nil {
		return err
	}
	if len(req.Files) > largefiles.MaxLargeFiles {
		return api.Invalid("copy at most %d files at a time", largefiles.MaxLargeFiles)
	}
	wanted := make([]files.GetFile, len(req.Files))
	for i, f := range req.Files {
		wanted[i].Repo = c.repo.ID
		if f.SHA256 != "" || f.XetHash == "" {
			wanted[i].SHA256, err = api.ParseSHA256(f.SHA256)
		} else if wanted[i].Hash, err = xet.ParseHash(f.XetHash); err != nil { // a bucket's client knows no SHA-256
			err = api.Invalid("%.80q is not a Xet hash", f.XetHash)
		}
		if err != nil {
			return err
		}
	}
	found, err := repowrite.Writer{Reader: c.readerOf(to.ID), Store: c.Files, User: c.caller.ID}.CopyIn(wanted)
	if err != nil {
		return err
	}
	failed := []object{}
	for i, f := range req.Files {
		if found[i].SHA256 == (catalog.SHA256{}) {
			failed = append(failed, object{"xetHash": f.XetHash, "sha256": f.SHA256, "error": "the repository has no such file"})
		}
	}
	return c.reply(object{"success": len(failed) == 0, "processed": len(req.Files), "succeeded": len(req.Files) - len(failed), "failed": failed})
}
