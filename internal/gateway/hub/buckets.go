package hub

// This file has the routes that concern a bucket as a whole. Those for its files are in bucketfiles.go.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/gateway/api"
	"granary/internal/gateway/bucketapi"
	"granary/internal/gateway/memory"
)

// routeBuckets adds the routes of buckets.
func (s *Server) routeBuckets() {
	const read, write, admin = accounts.Read, accounts.Write, accounts.Admin
	s.fixed.Handle("GET /api/buckets/{owner}", s.route(repos.Bucket, (*call).listBuckets))
	s.fixed.Handle("/api/buckets/{owner}", s.route(repos.Bucket, inRepo(read, (*call).unsupported)))
	s.fixed.Handle("POST /api/buckets/{owner}/{name}", s.route(repos.Bucket, guarded(api.Caller.MayChange, withBody((*call).createBucket))))
	s.fixed.Handle("DELETE /api/buckets/{owner}/{name}", s.route(repos.Bucket, (*call).deleteBucket))
	s.routeInside(repos.Bucket, []repoRoute{
		{"GET", "", read, (*call).bucketInfo},
		{"PUT", "/settings", admin, withBody((*call).bucketSettings)},
		{"GET", "/tree", read, (*call).bucketTree},
		{"GET", "/tree/{path...}", read, (*call).bucketTree},
		{"POST", "/paths-info", read, withBody((*call).bucketPaths)},
		{"GET", "/xet-read-token", read, (*call).bucketReadToken},
		{"GET", "/xet-write-token", write, (*call).writeToken},
		{"POST", "/batch", write, (*call).bucketBatch},
		{"POST", "/lfs-files/duplicate", read, withBody((*call).copyFiles)},
		{"", "/{rest...}", read, (*call).unsupported},
	})
	s.buckets.Handle("GET /buckets/{owner}/{name}/resolve/{path...}", s.downloadRoute(repos.Bucket, (*call).bucketFile))
	s.buckets.Handle("/", s.models) // the first release allowed an account of that name
}

// bucketOwner is the owner in the URL. The client calls the caller "me", so an old account of that name is reached as "Me".
func (c *call) bucketOwner() (string, error) {
	if owner := c.Request.PathValue("owner"); owner != accounts.Me {
		return owner, nil
	}
	return c.caller.Name, c.caller.SignedIn()
}

type bucketRequest struct {
	Description, ResourceGroupID, Region string
	// These come only in a batch and in a lookup of paths, whose URLs lead here if the bucket's id has no slash.
	Type, Paths json.RawMessage
	visibility
}

// createBucket makes a bucket, which is private unless the request says otherwise.
func (c *call) createBucket(req bucketRequest) error {
	if name := c.Request.PathValue("name"); name == "batch" && req.Type != nil || name == "paths-info" && req.Paths != nil {
		return api.Invalid("a bucket's id is OWNER/NAME, and %.200q is only one name", c.Request.PathValue("owner"))
	}
	owner, unknown := c.bucketOwner()
	private, err := req.private(true)
	if err = cmp.Or(unknown, err, refusePlacement(req.ResourceGroupID, req.Region)); err != nil {
		return err
	}
	name := owner + "/" + c.Request.PathValue("name")
	if repo, err := c.existing(repos.Bucket, name); err == nil {
		return c.created(repo, c.refusePublic(req.visibility, repo, catalog.Refuse(catalog.Exists, "the bucket %s already exists", repo.Name)))
	} else if errors.Is(err, remote.ErrUnavailable) {
		return err
	}
	repo, err := api.Do(c.Lookup, lifecycle.CreateBucket{User: c.caller.ID, Name: name, Private: private, Description: req.Description})
	if err != nil {
		repo, err = repos.Repo{Type: repos.Bucket, Name: name}, c.explainRefusal(req.visibility, repos.Bucket, name, err)
	}
	return c.created(repo, err)
}

func (c *call) deleteBucket() error {
	return c.deleteNamed(repos.Bucket, c.Request.PathValue("owner")+"/"+c.Request.PathValue("name"))
}

func (c *call) bucketInfo() error {
	if err := c.askWhatPushWants(); err != nil {
		return err
	}
	infos, err := c.describeBuckets([]*repos.Repo{&c.repo})
	if err != nil {
		return err
	}
	c.process().NoteAsked()
	return c.reply(infos[0])
}

func (c *call) listBuckets() error {
	owner, err := c.bucketOwner()
	if err != nil {
		return err
	}
	found, err := c.Auth.Search(c.Request, c.caller, api.RepoFilter{Type: repos.Bucket, Author: owner, Words: c.Request.URL.Query().Get("search")})
	// A bucket's id with no owner leads here too. Only those who may look up an account learn that it does not exist.
	if err == nil && len(found) == 0 && c.caller.SignedIn() == nil && !c.caller.ID.Scoped() {
		_, err = api.Fresh(c.Lookup, accounts.GetAccount{Name: owner})
	}
	if err == nil {
		found, err = c.repoPage(found, c.limit(searchPage))
	}
	if err != nil {
		return err
	}
	infos, err := c.describeBuckets(found)
	if err != nil {
		return err
	}
	return c.reply(infos)
}

func (c *call) describeBuckets(found []*repos.Repo) ([]bucketapi.Info, error) {
	infos := make([]bucketapi.Info, len(found))
	if len(found) == 0 {
		return infos, nil
	}
	var q buckets.GetSummaries
	for _, repo := range found {
		q.Repos = append(q.Repos, repo.ID)
	}
	summaries, err := api.Fresh(c.Lookup, q)
	var size int64
	for i, summary := range summaries {
		infos[i], size = bucketapi.Describe(*found[i], summary), size+1<<10+api.TextMemory(summary.Description)
	}
	return infos, cmp.Or(err, memory.Use(c.Request.Context(), size))
}

// bucketSettings changes a bucket's description and its visibility. A description that is meant for a private bucket is never
// shown in public, so hiding the bucket comes first and publishing it last.
func (c *call) bucketSettings(body json.RawMessage) error {
	var req struct {
		Description *string
		visibility
	}
	strict := json.NewDecoder(bytes.NewReader(body))
	strict.DisallowUnknownFields()
	if err := strict.Decode(&req); err != nil {
		return api.Invalid("only a bucket's visibility and description can be set: %.200v", err)
	}
	private, err := req.private(c.repo.Private)
	if req.Description != nil {
		err = cmp.Or(err, buckets.CheckDescription(*req.Description))
	}
	asked, set := req.visibility != visibility{}, repos.SetPrivate{User: c.caller.ID, Repo: c.repo.ID, Private: private}
	if err == nil && asked && private {
		_, err = api.Do(c.Lookup, set)
	}
	if err == nil && req.Description != nil {
		_, err = api.Do(c.Lookup, buckets.Describe{User: c.caller.ID, Repo: c.repo.ID, Description: *req.Description})
	}
	if err == nil && asked && !private && c.repo.Private {
		_, err = api.Do(c.Lookup, set)
	}
	if err != nil {
		return err
	}
	return c.reply(object{"private": private})
}
