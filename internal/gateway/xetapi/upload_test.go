package xetapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/upload"
)

// uploadRig serves the API, and the token routes as /{read|write}/{owner}/model.
type uploadRig struct {
	*ingesttest.Rig
	server *Server
	url    string
	ann    upload.Target
}

func newUploadRig(t *testing.T) *uploadRig {
	r := &uploadRig{Rig: ingesttest.New(t)}
	r.server, r.ann = newServer(r.Rig, false), r.User("ann")
	mux, auth := http.NewServeMux(), &api.Auth{Cluster: r.Cluster}
	r.server.Register(mux)
	for scope, issue := range map[string]func(http.ResponseWriter, *http.Request, api.Caller, repos.Repo, string) error{
		"read": r.server.ReadToken, "write": r.server.WriteToken,
	} {
		mux.Handle("/"+scope+"/{repo...}", api.Handler(func(w http.ResponseWriter, req *http.Request) error {
			req, caller, _ := auth.Authenticate(req)
			return issue(w, req, caller, must.Get(auth.Repo(req, caller, repos.Model, req.PathValue("repo"), accounts.Read)), "main")
		}))
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *uploadRig) call(method, url, bearer string, body []byte) (int, string) {
	req := must.Get(http.NewRequestWithContext(r.T.Context(), method, url, bytes.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+bearer)
	resp := must.Get(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	return resp.StatusCode, string(must.Get(io.ReadAll(resp.Body)))
}

func (r *uploadRig) token(scope, user string) (t token) {
	_, body := r.call(http.MethodGet, r.url+"/"+scope+"/"+user+"/model", user, nil)
	must.Do(json.Unmarshal([]byte(body), &t))
	return t
}

func (r *uploadRig) post(t token, path string, body []byte, status int, text string) {
	r.T.Helper()
	if got, reply := r.call(http.MethodPost, t.URL+path, t.Token, body); got != status || !strings.Contains(reply, text) {
		r.T.Fatalf("%s: %d %s, want %d %s", path, got, reply, status, text)
	}
}

// captured returns what the stock client sent for one upload.
func captured(name string) (bundlePath string, body, manifest []byte, file xet.File) {
	body = must.Get(os.ReadFile("../../format/xet/testdata/" + name + "/xorb.bin"))
	manifest = must.Get(os.ReadFile("../../format/xet/testdata/" + name + "/shard.bin"))
	file = must.Get(xet.ReadManifest(bytes.NewReader(manifest)))[0]
	for _, t := range file.Terms {
		if t.Listed {
			bundlePath = "/v1/xorbs/default/" + t.Bundle.String()
		}
	}
	return bundlePath, body, manifest, file
}

func TestCapturedUploads(t *testing.T) {
	r := newUploadRig(t)
	tok := r.token("write", "ann")
	for _, name := range []string{"none", "lz4", "bg4", "edit", "packed", "single"} {
		path, body, manifest, file := captured(name)
		r.post(tok, path, body, http.StatusOK, `"was_inserted":true`)
		r.post(tok, "/v2/shards", manifest, http.StatusOK, `"type":"result"`)
		r.post(tok, "/v1/shards", manifest, http.StatusOK, `"result":1`)
		must.Do(r.Commit(r.ann, file.SHA256))
	}
}

func TestMalformedUploadsChangeNothing(t *testing.T) {
	r := newUploadRig(t)
	tok := r.token("write", "ann")
	path, body, manifest, _ := captured("none")
	flipped := bytes.Clone(body)
	flipped[1000]++
	for _, bad := range [][]byte{nil, flipped, body[:len(body)-1], body[:92_018], append(bytes.Clone(body), 0)} {
		r.post(tok, path, bad, http.StatusBadRequest, "malformed")
	}
	r.post(tok, "/v1/xorbs/default/abc", body, http.StatusBadRequest, "not a hash")
	r.post(tok, "/v2/shards", manifest[:200], http.StatusBadRequest, "cut short")
	r.post(tok, "/v1/shards", body, http.StatusBadRequest, "not a version 2 manifest")
	r.post(tok, "/v1/xorb-grants/default/abc", nil, http.StatusNotFound, "")
	for _, path := range []string{path, "/v2/shards"} {
		req, w := httptest.NewRequest(http.MethodPost, tok.URL+path, nil), httptest.NewRecorder()
		req.Header.Set("Authorization", "Bearer "+tok.Token)
		req.ContentLength = 1 << 30
		mux := http.NewServeMux()
		r.server.Register(mux)
		mux.ServeHTTP(w, req)
		if w.Code != http.StatusRequestEntityTooLarge {
			t.Errorf("%s of 1 GiB: %d", path, w.Code)
		}
	}
	if n := ingesttest.Get(r.Rig, catalog.GetMeta{}).Bundles; n != 0 {
		t.Errorf("%d bundles were stored", n)
	}
}

func TestAMissingBundleGivesTheClientANewCache(t *testing.T) {
	r := newUploadRig(t)
	r.User("bob")
	first, bobs := r.token("write", "ann"), r.token("write", "bob")
	if r.token("write", "ann").URL != first.URL || bobs.URL == first.URL {
		t.Fatal("a casUrl should be stable, and one user's own")
	}
	_, _, manifest, _ := captured("none")
	r.post(first, "/v2/shards", manifest, http.StatusOK, `run the same command again","retryable":false`)
	second := r.token("write", "ann")
	r.post(first, "/v1/shards", manifest, http.StatusBadRequest, "run the same command again")
	if second.URL == first.URL || r.token("write", "ann").URL != second.URL {
		t.Fatal("the casUrl should change exactly once")
	}
	if r.token("write", "bob").URL != bobs.URL {
		t.Fatal("another user's casUrl changed too")
	}
}

func TestAManifestDoesNotTellWhetherSomeoneElseHasABundle(t *testing.T) {
	r := newUploadRig(t)
	r.User("eve")
	ownPath, ownBody, _, own := captured("lz4")
	r.post(r.token("write", "eve"), ownPath, ownBody, http.StatusOK, "")
	own.Hash[0]++ // an error of its own, which must not win or lose a race by what is stored
	path, body, _, probe := captured("none")
	probe.Terms[0].Verification = xet.Hash{}
	outcome := func() string {
		tok := r.token("write", "eve")
		status, reply := r.call(http.MethodPost, tok.URL+"/v2/shards", tok.Token, xet.AppendManifest(nil, []xet.File{own, probe}, nil))
		return fmt.Sprint(status, reply, "new casUrl: ", r.token("write", "eve").URL != tok.URL)
	}
	absent := outcome()
	r.post(r.token("write", "ann"), path, body, http.StatusOK, "")
	if present := outcome(); present != absent {
		t.Errorf("without the bundle: %s\nwith it: %s", absent, present)
	}
}

func TestTokensOpenOnlyWhatTheyShould(t *testing.T) {
	r := newUploadRig(t)
	path, body, _, _ := captured("single")
	good := r.token("write", "ann")
	g, _ := r.server.tokens.Open(good.Token)
	old, forged := good, good
	old.sign(r.server, g, -2*tokenSlack)
	forged.Token = "A" + good.Token[1:]
	for _, tok := range []token{old, forged, {URL: good.URL, Token: "ann"}} {
		r.post(tok, path, body, http.StatusUnauthorized, "Xet token")
	}
	r.post(r.token("read", "ann"), path, body, http.StatusForbidden, "write token")
	r.post(good, path, body, http.StatusOK, "")

	id := ingesttest.Get(r.Rig, accounts.Identify{Hash: accounts.HashToken("ann")}).Token.ID
	ingesttest.Do(r.Rig, accounts.RevokeToken{By: r.ann.User, User: "ann", ID: id})
	r.post(good, path, body, http.StatusUnauthorized, "Invalid credentials")
	r.Push(r.ann, body)
	for _, chunk := range []xet.Hash{xet.ChunkHash(body), {1}} {
		if status, _ := r.call(http.MethodGet, good.URL+"/v1/chunks/default/"+chunk.String(), good.Token, nil); status != http.StatusNotFound {
			t.Errorf("a dedup query with a revoked token: %d", status)
		}
	}
}

func TestTheHeadIsOfferedUntilTheClientHasIt(t *testing.T) {
	r := newUploadRig(t)
	r.Push(r.ann, ingesttest.Noise(1, 1<<20))
	miss := func(tok token) int {
		status, _ := r.call(http.MethodGet, tok.URL+"/v1/chunks/default/"+xet.Hash{1}.String(), tok.Token, nil)
		return status
	}
	tok := r.token("write", "ann")
	if miss(tok) != http.StatusOK {
		t.Fatal("the first miss did not get the head")
	}
	for deadline := time.Now().Add(time.Minute); miss(tok) != http.StatusNotFound; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the head is offered for ever")
		}
	}
	if miss(r.token("write", "ann")) != http.StatusOK {
		t.Fatal("another client did not get the head")
	}
}

func TestAJavaScriptClientGetsNo200BeforeItsBundleIsStored(t *testing.T) {
	r := newUploadRig(t)
	r.server.keepAliveEvery = time.Millisecond
	heard := make(chan struct{})
	release := sync.OnceFunc(func() { close(heard) })
	defer release()
	for _, s := range r.Stagers {
		s.Intercept.Store(new(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
			<-heard
			next.ServeHTTP(w, req)
		}))
	}
	ann := r.token("write", "ann")
	path, body, manifest, _ := captured("none")
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		release()
		return nil
	}})
	req := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, ann.URL+path, bytes.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+ann.Token)
	req.Header.Set("Sec-Fetch-Mode", "cors")
	resp := must.Get(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	r.post(ann, "/v1/shards", manifest, http.StatusOK, "")
}
