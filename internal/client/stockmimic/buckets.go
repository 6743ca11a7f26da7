package stockmimic

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"granary/internal/client/hubapi"
	"granary/internal/client/xetupload"
	"granary/internal/format/xet"
)

// BucketPrefix starts the name of a bucket, as in buckets/owner/name.
const BucketPrefix = "buckets/"

// Bucket is a client's way to one bucket.
type Bucket struct {
	client *Client
	name   string
}

// Bucket returns the bucket of a name that starts with BucketPrefix.
func (c *Client) Bucket(name string) Bucket { return Bucket{c, name} }

func (b Bucket) request(step Step, method, route string, in any) Request {
	return b.client.API(step, method, "/api/"+b.name+route, in)
}

// Create makes the bucket. One that exists gives status 409.
func (b Bucket) Create(ctx context.Context) error {
	return b.client.Do(ctx, b.request(StepRepo, http.MethodPost, "", object{}), nil)
}

// Delete removes the bucket with all its files.
func (b Bucket) Delete(ctx context.Context) error {
	return b.client.Do(ctx, b.request(StepRepo, http.MethodDelete, "", nil), nil)
}

// Upload sends files by Xet, and tells the hub no SHA-256. The entries that it returns have those, so a Snapshot can check them.
func (b Bucket) Upload(ctx context.Context, sources []Source) ([]hubapi.Entry, error) {
	c := *b.client
	c.EditManifest = func(files []xet.File) {
		for i := range files {
			files[i].SHA256 = [32]byte{}
		}
	}
	hub := c.writeSession(b.name)
	if _, err := hub.currentGrant(ctx); err != nil {
		return nil, err
	}
	contents := make([]xetupload.Content, len(sources))
	for i, s := range sources {
		contents[i] = xetupload.Content{Size: s.Size, Data: s.Data}
	}
	files, err := xetupload.Upload(ctx, hub, c.Cache, contents)
	entries := make([]hubapi.Entry, len(files))
	for i, f := range files {
		entries[i] = hubapi.Entry{Type: "file", Path: sources[i].Path, Size: sources[i].Size, XetHash: f.Hash.String()}
		entries[i].LFS.OID = hex.EncodeToString(f.SHA256[:])
	}
	return entries, err
}

// Batch adds uploaded files and then deletes paths. Unlike the stock client it sends the request only once.
func (b Bucket) Batch(ctx context.Context, add []hubapi.Entry, remove ...string) error {
	var body bytes.Buffer
	lines := json.NewEncoder(&body) // which cannot fail on these
	for _, e := range add {
		_ = lines.Encode(object{"type": "addFile", "path": e.Path, "xetHash": e.XetHash})
	}
	for _, path := range remove {
		_ = lines.Encode(object{"type": "deleteFile", "path": path})
	}
	r := b.request(StepCommit, http.MethodPost, "/batch", nil)
	r.ContentType, r.Body = hubapi.CommitContentType, body.Bytes()
	return b.client.Do(ctx, r, nil)
}

// FirstPage lists the first page of what has a prefix.
func (b Bucket) FirstPage(ctx context.Context, prefix string, recursive bool) (page []hubapi.Entry, _ error) {
	route := "/tree/" + url.PathEscape(prefix) + "?recursive=" + strconv.FormatBool(recursive)
	err := b.client.Do(ctx, b.request(StepTree, http.MethodGet, route, nil), JSON(&page))
	return page, err
}

// Snapshot opens files that Upload has described, for downloads by Xet.
func (b Bucket) Snapshot(files []hubapi.Entry) *Snapshot {
	return &Snapshot{Files: files, session: &session{client: b.client, repo: b.name, scope: "read"}}
}
