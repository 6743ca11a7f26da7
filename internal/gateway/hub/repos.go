package hub

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/api"
	"granary/internal/gateway/repowrite"
)

func repoType(s string) (repos.RepoType, error) {
	switch t := repos.RepoType(cmp.Or(s, "model")); t {
	case repos.Model, repos.Dataset:
		return t, nil
	case repos.Bucket:
		return "", api.Invalid("this route is for models and datasets: those of buckets start with /api/buckets")
	case "space", "kernel":
		return "", notImplemented(features[s+"s"])
	}
	return "", api.Invalid("unknown repository type %.20q", s)
}

type repoRequest struct {
	Name, Organization, Type string
	ResourceGroupID, Region  string
	License, Template        string
	Files                    []repowrite.FirstFile
	visibility
}

// named reads a request that names a repository in its body. A name without an owner is the caller's own.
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

// created answers a request to create a repository, which ended with err. The answer has the repository's URL, which
// the client needs even from a conflict.
func (c *call) created(repo repos.Repo, err error) error {
	if catalog.CodeOf(err) == catalog.Exists {
		e := api.Explain(err)
		e.Fields = object{"url": c.pageOf(c.asToldToPush(repo))}
		return e
	} else if err != nil {
		return err
	}
	return c.reply(object{"url": c.pageOf(c.asToldToPush(repo)), "name": repo.Name, "id": catalog.ObjectID(repo.ID)})
}

// exists answers a request to create a repository that is there already.
func (c *call) exists(req repoRequest, repo repos.Repo, conflict error) error {
	return c.created(repo, c.refusePublic(req.visibility, repo, conflict))
}

// refusePlacement refuses to create anything in a resource group or a region.
func refusePlacement(resourceGroup, region string) error {
	switch {
	case resourceGroup != "":
		return notImplemented("resource groups")
	case region != "":
		return notImplemented("storage regions")
	}
	return nil
}

func (c *call) createRepo() error {
	req, t, name, err := c.named()
	if err != nil {
		return err
	}
	if err := refusePlacement(req.ResourceGroupID, req.Region); err != nil {
		return err
	} else if req.Template != "" {
		return notImplemented("templates: duplicate a repository instead")
	}
	if _, err := req.private(false); err != nil {
		return err
	}
	first, err := repowrite.FirstCommitBody(t, req.Files, req.License)
	if err != nil {
		return err
	}
	// Every upload starts by creating its repository, which usually exists. Checking first keeps that
	// out of the catalog's log.
	if repo, err := c.existing(t, name); err == nil {
		return c.exists(req, repo, catalog.Refuse(catalog.Exists, "the repository %s already exists", repo.Name))
	} else if errors.Is(err, remote.ErrUnavailable) {
		return err
	}
	private, err := c.newPrivate(req.visibility, t, name, false)
	if err != nil {
		return err
	}
	repo, err := api.Do(c.Lookup, lifecycle.CreateRepo{User: c.caller.ID, Type: t, Name: name, Private: private, Attributes: gitrules.Defaults})
	if err != nil {
		repo, err = repos.Repo{Type: t, Name: name}, c.explainRefusal(req.visibility, t, name, err)
	} else if first != nil {
		c.repo = repo
		err = c.writer().CommitFirst(repo, first)
	}
	return c.created(repo, err)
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
	return c.deleteNamed(t, name)
}

func (c *call) deleteNamed(t repos.RepoType, name string) error {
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
	if req.Type == string(repos.Bucket) {
		t = repos.Bucket
	} else if err != nil {
		return err
	}
	repo, err := c.exactly(t, req.FromRepo, accounts.Admin)
	if err != nil {
		return err
	}
	return finish(c, lifecycle.MoveRepo{User: c.caller.ID, Repo: repo.ID, To: req.ToRepo})
}

// settings changes a repository's visibility, which is the only setting that this hub has.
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
