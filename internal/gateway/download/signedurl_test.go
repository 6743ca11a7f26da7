package download

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest/ingesttest"
)

// firstRange returns the URL of the file's first bundle, and a range that it covers.
func (r *pullRig) firstRange() (url, bytes string) {
	p := r.plan(2, "")
	f := p.Bundles[p.Terms[0].Hash][0]
	return f.URL, f.Ranges[0].Bytes.text()
}

func (r *pullRig) resigned(url string, change func(*urlClaims)) string {
	_, text, _ := strings.Cut(url, "?pass=")
	p, _ := r.server.urls.Open(text)
	change(&p)
	return r.url + r.server.signedURL(p)
}

func TestURLEndsWithTheRightToReadAndNeverSendsTheClientToRefresh(t *testing.T) {
	r := newPullRig(t)
	ann, bob := ingesttest.Get(r.Rig, accounts.GetAccount{Name: "ann"}).ID, r.User("bob").User
	private := func(private bool) {
		ingesttest.Do(r.Rig, repos.SetPrivate{User: ann, Repo: r.file.Repo, Private: private})
	}
	annURL, bytes := r.firstRange()
	private(false)
	r.token = r.tokenFor("bob", bob, r.file.Repo)
	bobURL, _ := r.firstRange()
	want := func(when, url string, status int) {
		t.Helper()
		if got := r.get(url, bytes); got.Status != status {
			t.Errorf("%s: status %d, want %d: %.200s", when, got.Status, status, got.Body)
		}
	}

	want("public", bobURL, http.StatusPartialContent)
	private(true)
	want("private", bobURL, http.StatusNotFound)
	private(false)
	want("public again", bobURL, http.StatusPartialContent)
	ingesttest.Do(r.Rig, accounts.RevokeSecrets{Hashes: []accounts.TokenHash{accounts.HashToken("bob")}})
	want("revoked", bobURL, http.StatusUnauthorized)

	ingesttest.Do(r.Rig, lifecycle.MoveRepo{User: ann, Repo: r.file.Repo, To: "ann/renamed"})
	want("renamed", annURL, http.StatusPartialContent)
	to := r.purge()
	want("purged", annURL, http.StatusNotFound)
	r.pushAnew(to)
	want("pushed in other bundles", annURL, http.StatusPartialContent)
	want("and the old bundle is gone", r.resigned(annURL, func(p *urlClaims) { p.Ref.Gen += 1000 }), http.StatusGone)
	ingesttest.Do(r.Rig, lifecycle.DeleteRepo{User: ann, Repo: r.file.Repo})
	want("deleted", annURL, http.StatusNotFound)
}

func TestURLFollowsItsChunksIntoANewGeneration(t *testing.T) {
	r := newPullRig(t)
	url, whole := r.firstRange()
	want := r.get(url, whole).Body
	same := r.resigned(url, func(p *urlClaims) { p.Ref.Gen += 1000 })
	if !bytes.Equal(r.get(same, whole).Body, want) || !bytes.Equal(r.get(same, "10-19").Body, want[10:20]) {
		t.Error("a generation with the same encoding gave other bytes")
	}
	other := r.resigned(url, func(p *urlClaims) {
		p.Ref.Gen, p.Ref.TableSum = p.Ref.Gen+1000, [16]byte{}
		p.Spans[0].From, p.Spans[0].To = 100, 200
	})
	if !bytes.Equal(r.get(other, "0-99").Body, want) {
		t.Error("a generation with another encoding gave other chunks")
	}
	if got := r.get(other, "50-99"); got.Status != http.StatusGone {
		t.Errorf("part of a range in another encoding: status %d", got.Status)
	}
}

func TestLaterRangesMoveWithAnEarlierOnesEncoding(t *testing.T) {
	r := newPullRig(t)
	f := r.twoRanges()
	earlier := r.resigned(f.URL, func(p *urlClaims) {
		p.Ref.Gen, p.Ref.TableSum = p.Ref.Gen+1000, [16]byte{}
		p.Spans[0].From, p.Spans[0].To, p.Spans[1].From, p.Spans[1].To = 0, 100, 500, 600
	})
	// Dragonfly follows the redirect itself, and only Content-Range keeps it from storing the answer.
	got := r.get(earlier, "100-199")
	if !bytes.Equal(got.Body, r.stored(f.Ranges[1].Chunks)) || !strings.HasPrefix(got.Header.Get("Content-Range"), "bytes "+f.Ranges[1].Bytes.text()+"/") {
		t.Errorf("status %d, and %d bytes as %s", got.Status, len(got.Body), got.Header.Get("Content-Range"))
	}
	if got := r.get(earlier, "0-199"); got.Status != http.StatusGone {
		t.Errorf("a widened range in another encoding: status %d", got.Status)
	}
}

func TestURLFollowsOnlyChunksThatItNamesAndThatRemain(t *testing.T) {
	var compacted bundle.Table // it lacks the second of three chunks
	for _, size := range []int{100, 0, 300} {
		compacted = compacted.Append(xet.Hash{}, make([]byte, size), make([]byte, 500))
	}
	for name, c := range map[string]struct {
		claims  urlClaims
		follows bool
	}{
		"its chunk remains":             {urlClaims{Spans: []chunkRange{{Start: 2, End: 3, To: 300}}}, true},
		"one of its chunks was dropped": {urlClaims{Spans: []chunkRange{{Start: 1, End: 3, To: 500}}}, false},
	} {
		whole, _ := c.claims.places()
		next, _, err := c.claims.moved(whole, compacted.Ref(2, xet.Hash{}), compacted)
		if c.follows && (err != nil || next.Spans[0] != chunkRange{Start: 2, End: 3, From: 100, To: 400}) || !c.follows && !errors.Is(err, errStoredAnew) {
			t.Errorf("%s: spans %v, error %v", name, next.Spans, err)
		}
	}
}

// ask makes one request, and follows no redirect.
func (r *pullRig) ask(method, url, ranges string) *httptest.ResponseRecorder {
	mux, w, req := http.NewServeMux(), httptest.NewRecorder(), httptest.NewRequestWithContext(r.T.Context(), method, url, nil)
	req.Header.Set("Range", "bytes="+ranges)
	r.server.Register(mux)
	mux.ServeHTTP(w, req)
	return w
}

func pathOf(url string) string {
	path, _, _ := strings.Cut(url, "?")
	return path
}

func TestCallersShareAPathWhichNamesOneEncoding(t *testing.T) {
	r := newPullRig(t)
	annURL, whole := r.firstRange()
	ann := ingesttest.Get(r.Rig, accounts.GetAccount{Name: "ann"}).ID
	ingesttest.Do(r.Rig, repos.SetPrivate{User: ann, Repo: r.file.Repo, Private: false})
	r.token = r.tokenFor("bob", r.User("bob").User, r.file.Repo)
	bobURL, _ := r.firstRange()
	if annURL == bobURL || pathOf(annURL) != pathOf(bobURL) || strings.Contains(pathOf(annURL), r.file.Bundles[0].String()) {
		t.Errorf("two callers got %s and %s", annURL, bobURL)
	}

	earlier := r.resigned(annURL, func(p *urlClaims) { p.Ref.Gen, p.Ref.TableSum = p.Ref.Gen+1000, [16]byte{} })
	sent := r.ask(http.MethodGet, earlier, whole)
	next := r.url + sent.Header().Get("Location")
	if sent.Code != http.StatusTemporaryRedirect || pathOf(earlier) == pathOf(annURL) || pathOf(next) == pathOf(annURL) {
		t.Fatalf("%s, in an encoding that is gone, got status %d and %s", earlier, sent.Code, next)
	}
	if !bytes.Equal(r.get(next, whole).Body, r.get(annURL, whole).Body) {
		t.Error("the redirect led to other chunks")
	}
	for _, wrong := range []string{
		strings.Replace(annURL, pathOf(annURL), pathOf(earlier), 1),
		strings.Replace(annURL, pathOf(annURL), pathOf(next), 1),
		strings.Replace(annURL, "?", "-1?", 1),
	} {
		if got := r.ask(http.MethodGet, wrong, whole); got.Code < 400 {
			t.Errorf("%s, whose path is not that of its claims, got status %d", wrong, got.Code)
		}
	}
}

func TestHeadChecksAccessAndReadsNothing(t *testing.T) {
	r := newPullRig(t)
	url, whole := r.firstRange()
	served := r.Cache.Stats().Served
	if got := r.ask(http.MethodHead, url, whole); got.Code != http.StatusNoContent || r.Cache.Stats().Served != served {
		t.Errorf("status %d, and %d bytes were read", got.Code, r.Cache.Stats().Served-served)
	}
	if got := r.ask(http.MethodHead, url, "99999999-"); got.Code != http.StatusRequestedRangeNotSatisfiable {
		t.Errorf("a range that the URL does not cover: status %d", got.Code)
	}
	ingesttest.Do(r.Rig, accounts.RevokeSecrets{Hashes: []accounts.TokenHash{accounts.HashToken("ann")}})
	if got := r.ask(http.MethodHead, url, whole); got.Code != http.StatusUnauthorized {
		t.Errorf("a revoked token: status %d", got.Code)
	}
}
