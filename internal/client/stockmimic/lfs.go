package stockmimic

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"

	"granary/internal/client/hubapi"
)

// LFSBatch asks to "upload" or "download" one file by LFS, in a single request.
func (c *Client) LFSBatch(ctx context.Context, repo, operation, sha256 string, size int64) (hubapi.LFSObject, error) {
	batch := hubapi.LFSBatch{Operation: operation, Transfers: []string{"basic"}, SHA256: sha256, Size: size}
	r := c.API(StepPreupload, http.MethodPost, model(repo).LFSBatchPath(), batch.Body())
	var answer hubapi.LFSAnswer
	if err := c.Do(ctx, r.with(python), JSON(&answer)); err != nil {
		return hubapi.LFSObject{}, err
	}
	return answer.Object()
}

// UploadLFS is Upload for a client without Xet. It reads each file into memory whole, one at a time.
func (c *Client) UploadLFS(ctx context.Context, repo string, sources []Source) ([]hubapi.Added, error) {
	sources, added, err := c.preupload(ctx, repo, sources)
	if err != nil {
		return nil, err
	}
	for i, s := range sources {
		if added[i].Inline {
			continue
		}
		data, err := io.ReadAll(s.Data)
		if err != nil {
			return nil, err
		}
		sum := sha256.Sum256(data)
		added[i].SHA256 = hex.EncodeToString(sum[:])
		o, err := c.LFSBatch(ctx, repo, "upload", added[i].SHA256, s.Size)
		if put, needed := o.Actions["upload"]; needed {
			err = c.Do(ctx, Request{Step: StepBundle, Method: http.MethodPut, URL: put.Href, Body: data, retry: python}, nil)
		}
		if err != nil {
			return nil, err
		}
	}
	return added, nil
}
