package hub

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/http"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/api"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/upload"
)

func repoType(s string) (repos.RepoType, error) {
	switch t := repos.RepoType(cmp.Or(s, "model")); t {
	case repos.Model, repos.Dataset:
		return t, nil
	case "space", "kernel", "bucket":
		return "", notImplemented(features[s+"s"])
	}
	return "", api.Invalid("unknown repository type %.20q", s)
}

type repoRequest struct {
	Name, Organization, Type string
	ResourceGroupID, Region  string
	License, Template        string
	Files                    []firstFile
	visibility
}

// named reads a request that names a repository in its body.
func (c *call) named() (req repoRequest, t repos.RepoType, name string, err error) {
	if err = cmp.Or(c.caller.MayChange(), c.body(&req)); err != nil {
		return req, "", "", err
	}
	if name = req.Name; req.Organization != "" || !strings.Contains(name, "/") {
		name = cmp.Or(req.Organization, c.caller.Name) + "/" + name
	}
	t, err = repoType(req.Type)
	return req, t, name, err
}

// created answers with the repository's URL, which the client needs even from a conflict.
func (c *call) created(repo repos.Repo, err error) error {
	if catalog.CodeOf(err) == catalog.Exists {
		e := api.Explain(err)
		e.Fields = object{"url": c.pageOf(repo)}
		return e
	} else if err != nil {
		return err
	}
	return c.reply(object{"url": c.pageOf(repo), "name": repo.Name, "id": objectID(repo.ID)})
}

func (c *call) createRepo() error {
	req, t, name, err := c.named()
	if err != nil {
		return err
	}
	switch {
	case req.ResourceGroupID != "":
		return notImplemented("resource groups")
	case req.Region != "":
		return notImplemented("storage regions")
	case req.Template != "":
		return notImplemented("templates: duplicate a repository instead")
	}
	if _, err := req.private(false); err != nil {
		return err
	}
	first, err := firstCommit(t, req.Files, req.License)
	if err != nil {
		return err
	}
	// Every upload starts by creating its repository, which usually exists. Checking first keeps that
	// out of the catalog's log.
	if repo, err := c.exactly(t, name, accounts.Write); err == nil {
		return c.created(repo, req.refusePublic(repo, catalog.Refuse(catalog.Exists, "the repository %s already exists", repo.Name)))
	}
	private, err := c.newPrivate(req.visibility, t, name, false)
	if err != nil {
		return err
	}
	create := lifecycle.CreateRepo{User: c.caller.ID, Type: t, Name: name, Private: private}
	if c.Cluster.Version() >= catalog.V2 {
		create.Attributes = gitrules.Defaults
	}
	repo, err := api.Do(c.Lookup, create)
	if err != nil {
		repo, err = repos.Repo{Type: t, Name: name}, c.explainRefusal(req.visibility, t, name, err)
	} else if first != nil {
		err = c.commitFirst(repo, first)
	}
	return c.created(repo, err)
}

// createRepoAgain is where the load balancer sends a creation whose answer was lost. It creates nothing, since
// the first copy may have, and somebody may have deleted that since.
func (c *call) createRepoAgain() error {
	req, t, name, err := c.named()
	if err != nil {
		return err
	}
	repo, err := c.exactly(t, name, accounts.Write)
	if catalog.CodeOf(err) == repos.RepoNotFound {
		return api.Errorf(http.StatusNotFound, "%s was not found after a gateway was lost while it was asked to create it: try again", name)
	} else if err != nil {
		return c.explainRefusal(req.visibility, t, name, err)
	}
	exists := catalog.Refuse(catalog.Exists, "the repository %s exists, perhaps from this request, whose first answer was lost", repo.Name)
	return c.created(repo, req.refusePublic(repo, exists))
}

// exactly finds a repository by its current name only. A caller who deletes or moves a former name
// does not mean the repository that it now leads to.
func (c *call) exactly(t repos.RepoType, name string, need accounts.Access) (repos.Repo, error) {
	repo, err := c.Auth.Repo(c.Request, c.caller, t, name, need)
	if err == nil && !strings.EqualFold(repo.Name, name) {
		err = repos.ErrNoRepo
	}
	return repo, err
}

func (c *call) deleteRepo() error {
	_, t, name, err := c.named()
	if err != nil {
		return err
	}
	repo, err := c.exactly(t, name, accounts.Admin)
	if err != nil {
		return err
	}
	return finish(c, lifecycle.DeleteRepo{User: c.caller.ID, Repo: repo.ID})
}

func (c *call) moveRepo() error {
	var req struct{ FromRepo, ToRepo, Type string }
	if err := cmp.Or(c.caller.MayChange(), c.body(&req)); err != nil {
		return err
	}
	t, err := repoType(req.Type)
	if err != nil {
		return err
	}
	repo, err := c.exactly(t, req.FromRepo, accounts.Admin)
	if err != nil {
		return err
	}
	return finish(c, lifecycle.MoveRepo{User: c.caller.ID, Repo: repo.ID, To: req.ToRepo})
}

func (c *call) settings(body json.RawMessage) error {
	var req struct {
		Gated      any
		XetEnabled *bool
		visibility
	}
	// Each member asks for a change, so an unknown one is refused and not ignored.
	strict := json.NewDecoder(bytes.NewReader(body))
	strict.DisallowUnknownFields()
	if err := strict.Decode(&req); err != nil {
		return api.Invalid("only a repository's visibility can be set: %.200v", err)
	}
	if req.XetEnabled != nil && !*req.XetEnabled {
		return notImplemented("turning Xet off for a repository: set HF_HUB_DISABLE_XET=1 on the client")
	}
	if req.Gated != nil && req.Gated != false {
		return notImplemented("gated access: make the repository private instead")
	}
	private, err := req.private(c.repo.Private)
	if err != nil {
		return err
	}
	if req.visibility != (visibility{}) {
		if _, err := api.Do(c.Lookup, repos.SetPrivate{User: c.caller.ID, Repo: c.repo.ID, Private: private}); err != nil {
			return err
		}
	}
	return c.reply(object{"private": private})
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
