package stockmimic

import (
	"bytes"
	"context"
	"encoding/hex"
	"io"
	"net/http"
	"slices"

	"granary/internal/client/hubapi"
	"granary/internal/client/xetupload"
)

// Source is a file to upload. Data is read once.
type Source struct {
	Path string
	Size int64
	Data io.Reader
}

// Bytes returns a Source whose content is in memory.
func Bytes(path string, data []byte) Source {
	return Source{path, int64(len(data)), bytes.NewReader(data)}
}

// Upload does all of a push except the commit. It asks the hub which files go inside the commit, and uploads the others by Xet.
func (c *Client) Upload(ctx context.Context, repo string, sources []Source) ([]hubapi.Added, error) {
	sources, added, err := c.preupload(ctx, repo, sources)
	if err != nil {
		return nil, err
	}
	var large []*hubapi.Added
	var contents []xetupload.Content
	for i, s := range sources {
		if !added[i].Inline {
			large = append(large, &added[i])
			contents = append(contents, xetupload.Content{Size: s.Size, Data: s.Data})
		}
	}
	if len(large) == 0 {
		return added, nil
	}
	hub := c.writeSession(repo)
	if _, err := hub.currentGrant(ctx); err != nil {
		return nil, err
	}
	files, err := xetupload.Upload(ctx, hub, c.Cache, contents)
	if files == nil {
		return nil, err
	}
	for i, f := range files {
		large[i].SHA256 = hex.EncodeToString(f.SHA256[:])
	}
	return added, err
}

// preupload asks the hub which files go inside the commit, and reads the content of those. It has to read the start of
// every file for that, so it returns sources to use in place of the ones that it was given.
func (c *Client) preupload(ctx context.Context, repo string, sources []Source) (ready []Source, added []hubapi.Added, _ error) {
	ready = slices.Clone(sources)
	for batch := range slices.Chunk(ready, hubapi.PreuploadBatch) {
		more, err := c.preuploadSome(ctx, repo, batch)
		if err != nil {
			return nil, nil, err
		}
		added = append(added, more...)
	}
	return ready, added, nil
}

// preuploadSome is preupload for one request. It replaces each source's Data with a reader that starts from the beginning again.
func (c *Client) preuploadSome(ctx context.Context, repo string, batch []Source) ([]hubapi.Added, error) {
	var files []hubapi.Announced
	for i, s := range batch {
		sample := make([]byte, min(s.Size, hubapi.SampleLen))
		if _, err := io.ReadFull(s.Data, sample); err != nil {
			return nil, err
		}
		batch[i].Data = io.MultiReader(bytes.NewReader(sample), s.Data)
		files = append(files, hubapi.Announced{Path: s.Path, Size: s.Size, Sample: sample})
	}
	var out struct{ Files []hubapi.Advice }
	r := c.API(StepPreupload, http.MethodPost, model(repo).RevisionPath("preupload", "main"), object{"files": files})
	if err := c.Do(ctx, r.with(python), JSON(&out)); err != nil {
		return nil, err
	}
	inline := map[string]bool{}
	for _, f := range out.Files {
		inline[f.Path] = f.Inline()
	}
	added := make([]hubapi.Added, len(batch))
	for i, s := range batch {
		added[i] = hubapi.Added{Path: s.Path, Size: s.Size, Inline: inline[s.Path] || s.Size == 0}
		if added[i].Inline {
			var err error
			if added[i].Content, err = io.ReadAll(s.Data); err != nil {
				return nil, err
			}
		}
	}
	return added, nil
}
