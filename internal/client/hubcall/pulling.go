package hubcall

// This file has the routes that Granary adds to the Hub API for `granary pull`.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/format/peering"
	"granary/internal/format/progress"
	"granary/internal/format/pullpatch"
	"granary/internal/format/recipe"
)

// PullPath returns the path of one of the repository's routes for pulls, such as "/announce".
func (c *Client) PullPath(route string) string {
	name := c.Repo
	if !strings.Contains(name, "/") { // A mirror redirects only the Hub API's routes for such a name.
		name = hubapi.NoOwner + "/" + name
	}
	return "/api/pull/" + c.Type + "/" + name + route
}

// FilesWithSHA256 is like Files, but the small files have a SHA256 too.
func (c *Client) FilesWithSHA256(ctx context.Context, commit string) ([]hubapi.File, error) {
	files, err := c.listTree(ctx, commit, url.Values{"recursive": {"true"}, "sha256": {"true"}})
	if err == nil && lacksSHA256(files) {
		err = errors.New("the hub lists no SHA-256 for small files: it is not Granary, or is too old for `granary pull`")
	}
	return files, err
}

func lacksSHA256(files []hubapi.File) bool {
	return slices.ContainsFunc(files, func(f hubapi.File) bool { return f.SHA256 == "" })
}

// RepoID returns 16 hexadecimal digits that identify the repository, which must have the commit. They stay the same when
// it is renamed, and differ for another repository that takes its name.
func (c *Client) RepoID(ctx context.Context, commit string) (string, error) {
	var info struct {
		ID        string `json:"_id"`
		CreatedAt time.Time
	}
	err := c.Call(ctx, Long, c.repo().RevisionPath("revision", commit)+"?expand=sha", nil, readJSON(&info))
	// Every hub numbers its repositories alike, so the time is needed to tell two hubs' repositories apart.
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %d", info.ID, info.CreatedAt.UnixMilli()))
	return fmt.Sprintf("%x", sum[:8]), err
}

// HasHad reports whether the repository has a commit, or once had it.
func (c *Client) HasHad(ctx context.Context, commit string) (had bool, _ error) {
	err := c.Call(ctx, Long, c.PullPath("/had/"+commit), nil, readJSON(&had))
	return had, err
}

// Serves reports whether the hub can still give all of a commit's file, which has this SHA-256. The hub must know of no lost
// part, and must give the first byte, which it does not if the file is purged.
// Serves returns an error if it has waited in vain for an answer either way.
func (c *Client) Serves(ctx context.Context, commit, path, sum string) (bool, error) {
	var lost bool
	err := c.Call(ctx, Brief, c.PullPath("/lost/"+sum), nil, readJSON(&lost))
	if err == nil && !lost {
		err = c.send(ctx, Brief, request{method: http.MethodGet, path: c.repo().FilePath(commit, path), byteRange: hubapi.ByteRange(0, 1)}, readUpTo(1, new([]byte)))
	}
	if err != nil && hubapi.Transient(err) {
		return false, err
	}
	return err == nil && !lost, nil
}

// Recipes returns one recipe for each file that the request names.
func (c *Client) Recipes(ctx context.Context, req recipe.Request) ([]recipe.Recipe, error) {
	answer, err := c.RecipesAsSent(ctx, req)
	if err != nil {
		return nil, err
	}
	return recipe.ParseAll(answer, len(req.Files))
}

// RecipesAsSent is like Recipes, but leaves the answer in its wire form.
func (c *Client) RecipesAsSent(ctx context.Context, req recipe.Request) ([]byte, error) {
	return c.askAboutRecipes(ctx, req, "")
}

// RecipesDigest returns the digest of what RecipesAsSent would return.
func (c *Client) RecipesDigest(ctx context.Context, req recipe.Request) (recipe.Digest, error) {
	answer, err := c.askAboutRecipes(ctx, req, "&digest=true")
	if err != nil {
		return recipe.Digest{}, err
	}
	return recipe.ParseDigest(answer)
}

func (c *Client) askAboutRecipes(ctx context.Context, req recipe.Request, more string) (answer []byte, _ error) {
	patience := Long
	if req.Local {
		patience = Brief // Without the recipes of its local files, a pull only fetches more.
	}
	err := c.Call(ctx, patience, c.PullPath("/recipes?"+req.Query()+more+c.passes.query(req.Files...)), nil, func(resp *http.Response) error {
		c.passes.keep(resp.Header.Get(recipe.PassesHeader))
		return readUpTo(recipe.MaxAnswerLen, &answer)(resp)
	})
	return answer, err
}

// RecipeChanged reports whether err means that the hub has stored a file in other bundles since its recipe was fetched.
func RecipeChanged(err error) bool { return hubapi.Status(err) == http.StatusConflict }

// Removed reports whether err means that the hub no longer has a commit or a file, as after a squash.
func Removed(err error) bool {
	refusal, ok := errors.AsType[*hubapi.Error](err)
	return ok && (refusal.Status == http.StatusGone || refusal.Code == "RevisionNotFound")
}

// Span names some ranges of a bundle, together with a file that uses them and so gives the right to read them.
type Span struct {
	File   string // its SHA-256
	Bundle recipe.BundleID
	Runs   recipe.Runs
}

func (c *Client) spanPath(route string, s Span) string {
	return c.PullPath(fmt.Sprintf("/%s/%s/%x?runs=%v", route, s.File, s.Bundle[:], s.Runs) + c.passes.query(s.File))
}

// Frames calls read with the span's chunks as frames, which may be of xet.BytePlanes. If read fails, it is called
// again for the next try.
func (c *Client) Frames(ctx context.Context, s Span, read func(io.Reader) error) error {
	return c.Call(ctx, Long, c.spanPath("frames", s)+"&"+hubapi.PlanesParameter+"=true", nil, func(resp *http.Response) error { return read(resp.Body) })
}

// Fingerprints returns the fingerprint of each of the span's chunks, in order.
func (c *Client) Fingerprints(ctx context.Context, s Span) (prints []recipe.Fingerprint, _ error) {
	var body []byte
	err := c.Call(ctx, Long, c.spanPath("marks", s), nil, readUpTo(maxAnswer, &body))
	for ; len(body) >= recipe.FingerprintLen; body = body[recipe.FingerprintLen:] {
		prints = append(prints, recipe.Fingerprint(body))
	}
	return prints, err
}

// Plans returns the hub's plans for patching the wanted files, which have these sizes, in at most so many steps. Like Pieces it
// gives up soon, since a pull can fetch the plain bytes instead.
func (c *Client) Plans(ctx context.Context, ask pullpatch.Ask, sizes []int64, steps int) (pullpatch.Answer, error) {
	var sums []string
	for _, f := range slices.Concat(ask.Held, ask.Wanted) {
		sums = append(sums, f.SHA256)
	}
	var wire []byte
	path := c.PullPath(fmt.Sprint("/plans?", pullpatch.StepsParameter, "=", steps, c.passes.query(sums...)))
	if err := c.send(Urgently(ctx), Brief, jsonRequest(http.MethodPost, path, ask), readUpTo(maxAnswer, &wire)); err != nil {
		return pullpatch.Answer{}, err
	}
	answer, err := pullpatch.ParseAnswer(wire, sizes)
	c.passes.keep(answer.Passes)
	return answer, err
}

// Pieces returns pieces of patches, in their wire form. There may be several only if the hub has said that it takes lists.
func (c *Client) Pieces(ctx context.Context, list pullpatch.List) (wire []byte, _ error) {
	var names []string
	for _, piece := range list {
		names = append(names, piece.String())
	}
	passes := c.passes.query(list.Files()...)
	r := request{method: http.MethodGet, path: c.PullPath("/patch/1/" + names[0] + passes)}
	if len(list) > 1 {
		r = jsonRequest(http.MethodPost, c.PullPath("/patch/list?"+passes), names)
	}
	err := c.send(Urgently(ctx), Brief, r, func(resp *http.Response) error {
		most := int64(list.MaxWireLen())
		body := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), most)+bytes.MinRead))
		_, err := body.ReadFrom(io.LimitReader(resp.Body, most))
		wire = body.Bytes()
		return err
	})
	return wire, err
}

// Announce tells the hub's tracker how this server is doing, and returns whom it should fetch from.
func (c *Client) Announce(ctx context.Context, a peering.Announce) (answer peering.Answer, _ error) {
	// This is long enough to reach another gateway if one has died. A server that gets no answer fetches from the hub.
	const patience = 2 * time.Second
	const maxLen = 64 << 10
	path := c.PullPath("/announce?patient=" + strconv.FormatBool(a.Idle) + cmp.Or(c.AnnouncesFor, c).passes.query(a.Files...))
	err := c.send(ctx, patience, jsonRequest(http.MethodPost, path, a), func(resp *http.Response) error {
		answer = peering.Answer{} // An earlier try may have filled some of it.
		body, err := io.ReadAll(io.LimitReader(resp.Body, maxLen))
		if err != nil {
			return err
		}
		return json.Unmarshal(body, &answer)
	})
	return answer, err
}

// ReportProgress tells the hub how far this server's pull has come. The caller bounds the time that it may take, through ctx.
func (c *Client) ReportProgress(ctx context.Context, report progress.Report) error {
	return c.send(ctx, Brief, jsonRequest(http.MethodPost, c.PullPath("/progress?patient="+strconv.FormatBool(report.Follows)), report), nil)
}
