package hubclient

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"granary/internal/format/xet"
)

// An upload holds at most one bundle for each file and each request in flight, and one more.
const (
	filesAtOnce   = 8
	bundlesAtOnce = 8

	preuploadBatch = 256
	sampleLen      = 512
)

// Source is a file to upload. Data is read once.
type Source struct {
	Path string
	Size int64
	Data io.Reader
}

// Bytes is a Source held in memory.
func Bytes(path string, data []byte) Source {
	return Source{path, int64(len(data)), bytes.NewReader(data)}
}

// Upload does all of a push but the commit: it asks how each file travels, sends
// the chunks that the hub lacks, and then the manifest.
func (c *Client) Upload(ctx context.Context, repo string, sources []Source) ([]Added, error) {
	sources, added, err := c.announce(ctx, repo, sources)
	if err != nil || !slices.ContainsFunc(added, func(a Added) bool { return !a.Inline }) {
		return added, err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	u := &upload{session: &session{client: c, repo: repo, scope: "write", rev: "main"}, fail: cancel}
	grant, err := u.current(ctx)
	if err != nil {
		return nil, err
	}
	u.known = c.Cache.open(grant.CasURL)
	u.sending.SetLimit(bundlesAtOnce)
	var reading errgroup.Group
	reading.SetLimit(filesAtOnce)
	drafts := make([]*draft, len(sources))
	for i, s := range sources {
		if !added[i].Inline {
			reading.Go(func() (err error) {
				if drafts[i], err = u.read(ctx, s); err != nil {
					cancel(err)
				}
				return nil
			})
		}
	}
	_ = reading.Wait() // the first failure is the context's cause
	u.send(ctx, &u.tails)
	_ = u.sending.Wait()
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}

	var files []xet.File
	for i, d := range drafts {
		if d != nil {
			files = append(files, d.finish())
			added[i].SHA256 = hex.EncodeToString(d.SHA256[:])
		}
	}
	return added, u.do(ctx, Request{Step: StepManifest, Method: http.MethodPost, URL: "/v2/shards",
		Body: xet.AppendManifest(nil, files, u.listings)}, ManifestResult)
}

// announce asks how each file travels, and reads those that go inline. It returns the others ready to be read.
func (c *Client) announce(ctx context.Context, repo string, sources []Source) (ready []Source, added []Added, _ error) {
	ready = slices.Clone(sources)
	for batch := range slices.Chunk(ready, preuploadBatch) {
		more, err := c.preupload(ctx, repo, batch)
		if err != nil {
			return nil, nil, err
		}
		added = append(added, more...)
	}
	return ready, added, nil
}

func (c *Client) preupload(ctx context.Context, repo string, batch []Source) ([]Added, error) {
	var files []object
	for i, s := range batch {
		sample := make([]byte, min(s.Size, sampleLen))
		if _, err := io.ReadFull(s.Data, sample); err != nil {
			return nil, err
		}
		batch[i].Data = io.MultiReader(bytes.NewReader(sample), s.Data)
		files = append(files, object{"path": s.Path, "size": s.Size, "sample": sample})
	}
	var out struct {
		Files []struct{ Path, UploadMode string }
	}
	r := c.API(StepPreupload, http.MethodPost, repoPath(repo, "preupload", "main"), object{"files": files})
	if err := c.Do(ctx, r.with(python), JSON(&out)); err != nil {
		return nil, err
	}
	inline := map[string]bool{}
	for _, f := range out.Files {
		inline[f.Path] = f.UploadMode == "regular"
	}
	added := make([]Added, len(batch))
	for i, s := range batch {
		added[i] = Added{Path: s.Path, Size: s.Size, Inline: inline[s.Path] || s.Size == 0}
		if added[i].Inline {
			var err error
			if added[i].Content, err = io.ReadAll(s.Data); err != nil {
				return nil, err
			}
		}
	}
	return added, nil
}

// ManifestResult reads the events that answer a manifest. An error event becomes
// an Error with status 503 if it is retryable, and otherwise 400.
func ManifestResult(resp *http.Response) error {
	for dec := json.NewDecoder(resp.Body); ; {
		var event struct {
			Type, Message string
			Retryable     bool
		}
		switch err := dec.Decode(&event); {
		case err != nil:
			return fmt.Errorf("no result: %w", err)
		case event.Type == "result":
			return nil
		case event.Type == "error" && event.Retryable:
			return &Error{Status: http.StatusServiceUnavailable, Message: event.Message}
		case event.Type == "error":
			return &Error{Status: http.StatusBadRequest, Message: event.Message}
		}
	}
}

// upload is the Xet part of one push.
type upload struct {
	*session
	known   *index
	sending errgroup.Group
	fail    context.CancelCauseFunc

	tailsMu sync.Mutex
	tails   builder // the files' last, partly filled bundles are joined here

	listingsMu sync.Mutex
	listings   []xet.Listing
}

// locate finds a chunk that is stored already. It asks the hub about the chunks that the stock client would.
func (u *upload) locate(ctx context.Context, chunk xet.Hash, first bool) (place, bool) {
	if p, ok := u.known.find(chunk); ok || !first && !chunk.Sampled() {
		return p, ok
	}
	// Any failure means a miss.
	_ = u.do(ctx, Request{Step: StepDedup, Method: http.MethodGet, URL: "/v1/chunks/default/" + chunk.String()}, func(resp *http.Response) error {
		body, err := io.ReadAll(io.LimitReader(resp.Body, xet.MaxManifestLen))
		if err != nil {
			return err
		}
		key, listings, err := xet.ParseDedupAnswer(body)
		if err == nil {
			u.known.add(key, listings...)
		}
		return err
	})
	return u.known.find(chunk)
}

// send starts to upload b's bundle, waiting if too many are in flight, and empties b.
func (u *upload) send(ctx context.Context, b *builder) {
	if len(b.chunks) == 0 {
		return
	}
	full := *b
	*b = builder{}
	var tree xet.Tree
	for _, c := range full.chunks {
		tree.Add(c.Hash, int(c.Size))
	}
	listing := xet.Listing{Bundle: tree.BundleHash(), Chunks: full.chunks}
	*full.hash = listing.Bundle
	u.sending.Go(func() error {
		err := u.do(ctx, Request{Step: StepBundle, Method: http.MethodPost, URL: "/v1/xorbs/default/" + listing.Bundle.String(),
			Body: full.body}, JSON(&struct{}{}))
		if err != nil {
			u.fail(err)
			return nil
		}
		buffers.Put(&full.body) // not after a failure, when the transport may still read it
		u.known.add(xet.Hash{}, listing)
		u.listingsMu.Lock()
		defer u.listingsMu.Unlock()
		u.listings = append(u.listings, listing)
		return nil
	})
}
