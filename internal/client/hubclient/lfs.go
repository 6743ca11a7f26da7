package hubclient

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
)

// LFSObject is the hub's answer about one file in an LFS batch. It has no actions if the file is stored already.
type LFSObject struct {
	Actions map[string]struct{ Href string }
	Error   *struct {
		Code    int
		Message string
	}
}

// LFSBatch asks to "upload" or "download" one file by the basic transfer.
func (c *Client) LFSBatch(ctx context.Context, repo, operation, sha256 string, size int64) (LFSObject, error) {
	var out struct{ Objects []LFSObject }
	r := c.API(StepPreupload, http.MethodPost, "/"+repo+".git/info/lfs/objects/batch", object{"operation": operation,
		"transfers": []string{"basic"}, "hash_algo": "sha256", "objects": []object{{"oid": sha256, "size": size}}})
	switch err := c.Do(ctx, r.with(python), JSON(&out)); {
	case err != nil:
		return LFSObject{}, err
	case len(out.Objects) != 1:
		return LFSObject{}, fmt.Errorf("the LFS batch has %d answers for one file", len(out.Objects))
	case out.Objects[0].Error != nil:
		return LFSObject{}, &Error{Status: out.Objects[0].Error.Code, Message: out.Objects[0].Error.Message}
	}
	return out.Objects[0], nil
}

// UploadLFS is Upload for a client without Xet. It holds one whole file in memory at a time.
func (c *Client) UploadLFS(ctx context.Context, repo string, sources []Source) ([]Added, error) {
	sources, added, err := c.announce(ctx, repo, sources)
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
