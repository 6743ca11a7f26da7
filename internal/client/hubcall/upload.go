package hubcall

// This file has the routes that take files to the hub before they are committed.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/format/pullpatch"
	"granary/internal/format/xet"
)

// Preupload asks how each of the files is to be sent for a commit to the branch. If gitignore is not nil, it takes the
// place of the repository's .gitignore. hasBase spares the hub
// its search for bases. It also returns the branch's head.
func (c *Client) Preupload(ctx context.Context, branch string, files []hubapi.Announced, gitignore *string, hasBase bool) (_ []hubapi.Advice, head string, _ error) {
	var answer struct {
		Files     []hubapi.Advice
		CommitOid string
	}
	ask := jsonRequest(http.MethodPost, c.repo().RevisionPath("preupload", branch), object{"files": files, "gitIgnore": gitignore, "mayRepeat": true, "patches": hasBase})
	if err := c.send(ctx, Long, ask, readJSON(&answer)); err != nil {
		return nil, "", err
	}
	if len(answer.Files) != len(files) {
		return nil, "", fmt.Errorf("the hub was asked about %d files, and answered about %d", len(files), len(answer.Files))
	}
	return answer.Files, answer.CommitOid, nil
}

// renewAfter is how long a token for the Xet API is used. The hub says that each lasts a minute.
const renewAfter = 30 * time.Second

// Upload is the Xet API for one upload to a branch. It is a xetupload.Hub.
type Upload struct {
	// Early, if set, names the attempt whose patches the branch's followers may have before the commit.
	Early string

	client                   *Client
	branch, address, session string

	takesPlanes atomic.Bool

	mu      sync.Mutex
	token   string
	renewed time.Time
}

// BeginUpload gets the address of the Xet API and a first token for it.
func (c *Client) BeginUpload(ctx context.Context, branch string) (*Upload, error) {
	u := &Upload{client: c, branch: branch, session: rand.Text()}
	grant, err := u.renew(ctx)
	u.address = grant.CasURL
	return u, err
}

func (u *Upload) renew(ctx context.Context) (grant hubapi.Grant, _ error) {
	if err := u.client.Call(ctx, Long, u.client.repo().RevisionPath("xet-write-token", u.branch), nil, func(resp *http.Response) error {
		u.takesPlanes.Store(resp.Header.Get(hubapi.PlanesHeader) != "")
		return readJSON(&grant)(resp)
	}); err != nil {
		return grant, err
	}
	u.token, u.renewed = grant.AccessToken, time.Now()
	return grant, nil
}

func (u *Upload) currentToken(ctx context.Context) (_ string, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Since(u.renewed) > renewAfter {
		_, err = u.renew(ctx)
	}
	return u.token, err
}

// Address changes whenever the hub may have dropped bundles that this user has sent and not committed.
func (u *Upload) Address() string { return u.address }

// TakesPlanes implements xetupload.OwnHub.
func (u *Upload) TakesPlanes() bool { return u.takesPlanes.Load() }

// FindChunk implements xetupload.Hub. It hardly tries again, since a file waits for the answer and can do without it.
func (u *Upload) FindChunk(ctx context.Context, chunk xet.Hash, read func(io.Reader) error) error {
	r := request{method: http.MethodGet, upload: u, path: "/v1/chunks/default/" + chunk.String()}
	return u.client.send(ctx, 0, r, func(resp *http.Response) error { return read(resp.Body) })
}

// SendBundle implements xetupload.Hub.
func (u *Upload) SendBundle(ctx context.Context, bundle xet.Hash, body [][]byte) error {
	return u.sendBundle(ctx, "/v1/xorbs/default/"+bundle.String(), body)
}

// SendPatched implements xetupload.OwnHub.
func (u *Upload) SendPatched(ctx context.Context, bundle xet.Hash, body [][]byte) (refused bool, _ error) {
	var query string
	if u.Early != "" {
		query = "?" + url.Values{pullpatch.EarlyParameter: {u.Early}}.Encode()
	}
	err := u.sendBundle(ctx, "/v1/patched/"+bundle.String()+query, body)
	return slices.Contains([]int{http.StatusBadRequest, http.StatusNotFound, http.StatusRequestEntityTooLarge}, hubapi.Status(err)), err
}

func (u *Upload) sendBundle(ctx context.Context, path string, body [][]byte) error {
	r := request{method: http.MethodPost, upload: u, path: path}
	r.stream, r.streamLen = hubapi.Joined(body)
	// A hub that had to wait for room sends its status early. It asks for the bundle again by ending without any JSON.
	return u.client.send(ctx, uploadPatience, r, func(resp *http.Response) error {
		if err := json.NewDecoder(io.LimitReader(resp.Body, maxAnswer)).Decode(&struct{}{}); err != nil {
			return fmt.Errorf("the hub did not store a bundle: %w", err)
		}
		return nil
	})
}

// SendManifest implements xetupload.Hub.
func (u *Upload) SendManifest(ctx context.Context, manifest []byte) error {
	return u.client.send(ctx, uploadPatience, request{method: http.MethodPost, upload: u, path: "/v2/shards", body: manifest}, hubapi.ManifestResult)
}

// SendStart implements xetupload.OwnHub. It hardly tries again, since it only saves time.
func (u *Upload) SendStart(ctx context.Context, manifest []byte) error {
	return u.client.send(ctx, 0, request{method: http.MethodPost, upload: u, path: "/v1/starts", body: manifest}, nil)
}
