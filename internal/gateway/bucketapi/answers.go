// Package bucketapi reads the requests and words the answers that only buckets have, and applies a batch. Package hub has
// the routes, and has checked the caller's access to the bucket before it calls anything here.
package bucketapi

import (
	"context"
	"time"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
)

// Info describes a bucket.
type Info struct {
	ID          string `json:"id"`
	Author      string `json:"author"`
	Private     bool   `json:"private"`
	CreatedAt   string `json:"createdAt"`
	UpdatedAt   string `json:"updatedAt"`
	Size        int64  `json:"size"`
	TotalFiles  int64  `json:"totalFiles"`
	Description string `json:"description,omitempty"`
}

// Describe returns a bucket's Info.
func Describe(repo repos.Repo, s buckets.Summary) Info {
	return Info{ID: repo.Name, Author: repos.OwnerName(repo.Name), Private: repo.Private, CreatedAt: api.Time(repo.Created),
		UpdatedAt: api.Time(repo.Modified), Size: s.Size, TotalFiles: s.Files, Description: s.Description}
}

// Entry describes a file or a folder.
type Entry struct {
	Type       string `json:"type"`
	Path       string `json:"path"`
	Size       *int64 `json:"size,omitempty"`
	XetHash    string `json:"xetHash,omitempty"`
	Mtime      string `json:"mtime,omitempty"`
	UploadedAt string `json:"uploadedAt,omitempty"`
	Mode       uint32 `json:"mode,omitempty"`
}

// Entries describes those of a listing, and charges the request for them and for their JSON.
func Entries(ctx context.Context, list buckets.Listing) ([]Entry, error) {
	var size int64
	for _, e := range list.Entries {
		size += reporead.EntryMemory + api.TextMemory(e.Path)
	}
	if err := memory.Use(ctx, size); err != nil {
		return nil, err
	}
	out := make([]Entry, len(list.Entries))
	for i, e := range list.Entries {
		// Finding a folder's newest file would take a scan. Nothing in it has changed since the bucket last did.
		out[i] = Entry{Type: "directory", Path: e.Path, UploadedAt: api.Time(list.Of.Changed)}
		if !e.Folder {
			f := e.File
			out[i] = Entry{Type: "file", Path: e.Path, Size: new(f.Size), XetHash: f.Hash.String(),
				Mtime: api.Time(time.UnixMilli(f.Modified)), UploadedAt: api.Time(f.Uploaded), Mode: f.Mode}
		}
	}
	return out, nil
}

// List reads a page of a bucket, once there is memory for it. q.Limit must be set.
func List(l api.Lookup, q buckets.List) (none buckets.Listing, _ error) {
	empty, err := api.Fresh(l, buckets.GetPaths{Repo: q.Repo})
	if err != nil {
		return none, err
	}
	entries := min(empty.Of.Files, int64(q.Limit))
	if err := memory.Expect(l.Request.Context(), entries*reporead.EntryMemory+4*min(entries*trees.MaxPath, buckets.MaxPageNames)); err != nil {
		return none, err
	}
	return api.Fresh(l, q)
}
