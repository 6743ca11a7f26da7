package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/internal/client/xetupload"
	"granary/internal/format/xet"
	"granary/test/cluster"
)

// tenant is a user with a private repository.
type tenant struct {
	*stockmimic.Client
	t    *testing.T
	repo string
}

func newTenant(t *testing.T, c *cluster.Cluster, name string) tenant {
	_, err := c.Granary("user", "add", name)
	cluster.Must(t, err)
	token, err := c.Granary("token", "create", name)
	cluster.Must(t, err)
	u := tenant{&stockmimic.Client{Endpoint: c.Endpoint, Token: token, MaxPause: 100 * time.Millisecond}, t, name + "/private"}
	cluster.Must(t, u.CreateRepo(t.Context(), u.repo, true))
	return u
}

func (u tenant) push(repo string, files ...stockmimic.Source) *stockmimic.Snapshot {
	added, err := u.Upload(u.t.Context(), repo, files)
	cluster.Must(u.t, err)
	commit, err := u.Commit(u.t.Context(), repo, stockmimic.Commit{Summary: "Push", Add: added})
	cluster.Must(u.t, err)
	s, err := u.SnapshotAt(u.t.Context(), repo, commit)
	cluster.Must(u.t, err)
	return s
}

func (u tenant) send(r stockmimic.Request) (body []byte, err error) {
	err = u.Do(u.t.Context(), r, func(resp *http.Response) (err error) {
		if strings.HasSuffix(r.URL, "/v2/shards") {
			return hubapi.ManifestResult(resp)
		}
		body, err = io.ReadAll(resp.Body)
		return err
	})
	return body, err
}

// cas calls the Xet API with a write token for the tenant's own repository.
func (u tenant) cas(method, path string, body []byte) ([]byte, error) {
	g, err := u.Grant(u.t.Context(), u.repo, "write", "main")
	cluster.Must(u.t, err)
	return u.send(stockmimic.Request{Method: method, URL: g.CasURL + path, Token: g.AccessToken, Body: body})
}

// obtains sends a manifest, if there is one, commits the secret's SHA-256, and reports whether its bytes come back.
func (u tenant) obtains(s secret, manifest ...xet.File) bool {
	ctx := u.t.Context()
	for _, route := range []string{"/v1/shards", "/v2/shards"} {
		if len(manifest) > 0 {
			u.cas(http.MethodPost, route, xet.AppendManifest(nil, manifest, nil))
		}
	}
	path := fmt.Sprintf("taken-%d.bin", rand.Uint64())
	u.Commit(ctx, u.repo, stockmimic.Commit{Summary: "Take", Once: true, Add: []hubapi.Added{{Path: path, Size: s.Size, SHA256: s.LFS.OID}}})
	got, _, err := u.Read(ctx, u.repo, "main", path, 0, 0)
	return err == nil && bytes.Equal(got, s.data)
}

// secret is a private file, with every hash and position that its owner can learn.
type secret struct {
	hubapi.Entry
	data   []byte
	chunks []xet.Hash
	file   xet.File // with true verification hashes
}

func describe(t *testing.T, s *stockmimic.Snapshot, path string, data []byte) secret {
	out := secret{data: data, file: xet.File{SHA256: sha256.Sum256(data)}}
	for _, e := range s.Files {
		if e.Path == path {
			out.Entry = e
		}
	}
	for rest := data; len(rest) > 0; {
		n := xet.Cut(rest)
		out.chunks, rest = append(out.chunks, xet.ChunkHash(rest[:n])), rest[n:]
	}
	plan, err := s.Plan(t.Context(), out.Entry)
	cluster.Must(t, err)
	out.file.Hash, _ = xet.ParseHash(out.XetHash)
	chunks := out.chunks
	for _, term := range plan.Terms {
		bundle, _ := xet.ParseHash(term.Hash)
		n := int(term.Range.End - term.Range.Start)
		out.file.Terms = append(out.file.Terms, xet.Term{Bundle: bundle, Start: uint32(term.Range.Start), End: uint32(term.Range.End),
			Size: uint32(term.Length), Verification: xet.VerificationHash(0, n, func(i int) xet.Hash { return chunks[i] })})
		chunks = chunks[n:]
	}
	return out
}

// guessed is the secret's description by someone who takes chunk(i) for the hash of its bundle's i-th chunk.
func (s secret) guessed(chunk func(i int) xet.Hash) xet.File {
	f, term := s.file, s.file.Terms[0]
	term.Verification = xet.VerificationHash(int(term.Start), int(term.End), chunk)
	f.Terms = []xet.Term{term}
	return f
}

func noise(seed byte, n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func TestKnowingAHashOpensNoPrivateBytes(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 30})
	ctx := t.Context()
	alice, bob := newTenant(t, c, "alice"), newTenant(t, c, "bob")

	// The large secret shares its bundle with a file that Alice then publishes. The small one is a bundle by itself.
	largeData, smallData, sharedData := noise(1, 1<<20), noise(2, 4<<10), noise(3, 1<<20)
	alice.Cache = &xetupload.Cache{}
	alice.push(alice.repo, stockmimic.Bytes("large.bin", largeData), stockmimic.Bytes("shared.bin", sharedData))
	private := alice.push(alice.repo, stockmimic.Bytes("small.bin", smallData))
	large, small := describe(t, private, "large.bin", largeData), describe(t, private, "small.bin", smallData)
	cluster.Must(t, alice.CreateRepo(ctx, "alice/public", false))
	shared := describe(t, alice.push("alice/public", stockmimic.Bytes("shared.bin", sharedData)), "shared.bin", sharedData)
	if shared.file.Terms[0].Bundle != large.file.Terms[0].Bundle || small.file.Terms[0].Bundle != small.chunks[0] {
		t.Fatal("the bundles are not as the test needs them")
	}
	own := describe(t, bob.push(bob.repo, stockmimic.Bytes("own.bin", noise(4, 1<<20))), "own.bin", noise(4, 1<<20))

	for _, s := range []secret{large, small} {
		readsAreRefused(ctx, bob, s, private.Commit)

		unverified, relabelled := s.file, own.file
		unverified.Terms = []xet.Term{s.file.Terms[0]}
		unverified.Terms[0].Verification = xet.Hash{}
		relabelled.Hash, relabelled.SHA256 = s.file.Hash, s.file.SHA256
		bundle := s.file.Terms[0].Bundle
		for _, body := range [][]byte{nil, new(xet.Encoder).Append(nil, []byte("other bytes"), xet.Uncompressed)} {
			if _, err := bob.cas(http.MethodPost, "/v1/xorbs/default/"+bundle.String(), body); err == nil {
				t.Errorf("%s: %d other bytes were taken for its bundle", s.Path, len(body))
			}
		}
		for way, manifest := range map[string][]xet.File{
			"its SHA-256":                        nil,
			"its file hash with no terms":        {{Hash: s.file.Hash, SHA256: s.file.SHA256}},
			"its hashes on his own terms":        {relabelled},
			"its SHA-256 on his own file":        {{Hash: own.file.Hash, SHA256: s.file.SHA256, Terms: own.file.Terms}},
			"its terms without verification":     {unverified},
			"its bundle's hash as every chunk's": {s.guessed(func(int) xet.Hash { return bundle })},
		} {
			if bob.obtains(s, manifest...) {
				t.Errorf("Bob obtained %s by %s", s.Path, way)
			}
		}
	}

	// The public file's dedup answer may list the secret's chunks too, so its hashes must be of no use.
	answer, err := bob.cas(http.MethodGet, "/v1/chunks/default/"+shared.chunks[0].String(), nil)
	cluster.Must(t, err)
	_, listings, err := xet.ParseDedupAnswer(answer)
	cluster.Must(t, err)
	for _, l := range listings {
		if l.Bundle == large.file.Terms[0].Bundle && bob.obtains(large, large.guessed(func(i int) xet.Hash { return l.Chunks[i%len(l.Chunks)].Hash })) {
			t.Error("Bob obtained the large secret by the hashes in a dedup answer")
		}
	}
	signedURLOpensOnlyItsRange(ctx, bob, shared.Entry)

	// The same requests work for those who are entitled, so they failed above for the right reason.
	if !bob.obtains(shared, shared.file) {
		t.Error("Bob cannot reuse the public file")
	}
	alice.repo = "alice/second"
	cluster.Must(t, alice.CreateRepo(ctx, alice.repo, true))
	for _, s := range []secret{large, small} {
		if !alice.obtains(s, s.file) {
			t.Errorf("Alice cannot reuse %s", s.Path)
		}
	}
}

func readsAreRefused(ctx context.Context, bob tenant, s secret, commit string) {
	t := bob.t
	refused := func(what string, err error) {
		if err == nil || stockmimic.Retryable(err) {
			t.Errorf("%s: %s gave %v", s.Path, what, err)
		}
	}
	for _, path := range []string{
		"/api/models/alice/private", "/api/models/alice/private/tree/" + commit, "/alice/private/resolve/" + commit + "/" + s.Path,
		"/api/models/alice/private/xet-read-token/main", "/api/models/alice/private/xet-write-token/main?create_pr=1",
		"/api/models/alice/private/lfs-files", "/api/models/bob/private/tree/" + commit,
		"/bob/private/resolve/" + commit + "/" + s.Path, "/alice/public/resolve/" + commit + "/" + s.Path,
	} {
		_, err := bob.send(bob.API("", http.MethodGet, path, nil))
		refused(path, err)
	}
	type object = map[string]any
	copying := object{"target": object{"type": "model", "name": bob.repo}, "files": []object{{"xetHash": s.XetHash, "sha256": s.LFS.OID, "filename": s.Path}}}
	for _, source := range []string{"alice/private", "alice/public", bob.repo} {
		bob.send(bob.API("", http.MethodPost, "/api/models/"+source+"/lfs-files/duplicate", copying)) // obtains shows whether it worked
	}
	for path, body := range map[string]object{
		"/api/models/alice/private/duplicate":   {"repository": "bob/copy"},
		"/api/models/bob/private/branch/taken":  {"startingPoint": commit},
		"/api/models/bob/private/tag/" + commit: {"tag": "taken"},
	} {
		_, err := bob.send(bob.API("", http.MethodPost, path, body))
		refused(path, err)
	}

	for _, repo := range []string{bob.repo, "alice/public"} {
		g, err := bob.Grant(ctx, repo, "read", "main")
		cluster.Must(t, err)
		for _, route := range []string{"/v1/reconstructions/", "/v2/reconstructions/"} {
			_, err := bob.send(stockmimic.Request{Method: http.MethodGet, URL: g.CasURL + route + s.XetHash, Token: g.AccessToken})
			refused(route+" with a token for "+repo, err)
		}
		_, err = bob.LFSBatch(ctx, repo, "download", s.LFS.OID, s.Size)
		refused("an LFS download from "+repo, err)
	}
	if o, err := bob.LFSBatch(ctx, bob.repo, "upload", s.LFS.OID, s.Size); err != nil || o.Actions["upload"].Href == "" {
		t.Errorf("%s: an LFS upload is not asked for: %v", s.Path, err)
	}
	answer, _ := bob.cas(http.MethodGet, "/v1/chunks/default/"+s.chunks[0].String(), nil)
	if bytes.Contains(answer, s.file.Terms[0].Bundle[:]) {
		t.Errorf("%s: a dedup answer names its bundle", s.Path)
	}
}

func signedURLOpensOnlyItsRange(ctx context.Context, bob tenant, shared hubapi.Entry) {
	t := bob.t
	public, err := bob.Snapshot(ctx, "alice/public", "main")
	cluster.Must(t, err)
	plan, err := public.Plan(ctx, shared)
	cluster.Must(t, err)
	source := plan.Xorbs[plan.Terms[0].Hash][0]
	span := source.Ranges[0].Bytes
	get := func(url, byteRange string) ([]byte, error) {
		return bob.send(stockmimic.Request{Method: http.MethodGet, URL: url, Range: byteRange})
	}
	signed := fmt.Sprintf("bytes=%d-%d", span.Start, span.End)
	allowed, err := get(source.URL, signed)
	cluster.Must(t, err)
	only := func(url, byteRange string) {
		if got, err := get(url, byteRange); err == nil && !bytes.Contains(allowed, got) {
			t.Errorf("%q of %s gave %d bytes from outside the signed range", byteRange, url, len(got))
		}
	}
	ranges := []string{"", "bytes=0-", "bytes=0-999", "bytes=-1000", fmt.Sprintf("bytes=%d-%d", max(span.Start-1, 0), span.End+1)}
	for _, r := range append(ranges, signed+",0-999", fmt.Sprintf("bytes=%d-", span.End+1)) {
		only(source.URL, r)
	}
	// Whichever characters hold the range or the bundle, the signature must cover them.
	for i := len(bob.Endpoint) + 1; i < len(source.URL); i++ {
		for _, other := range []string{"0", "9"} {
			for _, r := range ranges {
				only(source.URL[:i]+other+source.URL[i+1:], r)
			}
		}
	}
}
