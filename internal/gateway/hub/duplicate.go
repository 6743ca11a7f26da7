package hub

import (
	"cmp"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/gateway/api"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/upload"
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
	found, failed := []files.Located{}, []object{}
	for _, f := range req.Files {
		sum, err := api.ParseSHA256(f.SHA256)
		if err != nil {
			return err
		}
		file, err := api.Stable(c.Lookup, files.GetFile{Repo: c.repo.ID, SHA256: sum})
		if catalog.CodeOf(err) == catalog.NotFound {
			failed = append(failed, object{"xetHash": f.XetHash, "sha256": f.SHA256, "error": err.Error()})
		} else if err != nil {
			return err
		} else if err := memory.Use(c.Request.Context(), dedup.RecordMemory(file)); err != nil {
			return err
		} else {
			found = append(found, file)
		}
	}
	if err := c.Files.Copy(c.Request.Context(), upload.Target{User: c.caller.ID, Repo: to.ID}, found...); err != nil {
		return err
	}
	return c.reply(object{"success": len(failed) == 0, "processed": len(req.Files), "succeeded": len(found), "failed": failed})
}
