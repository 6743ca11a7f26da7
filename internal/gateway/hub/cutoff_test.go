package hub_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/piece"
)

func TestAGatewayWithoutStagersSendsTheStockClientsCommitBack(t *testing.T) {
	r := newRig(t)
	for _, s := range r.Stagers {
		s.Intercept.Store(new(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }))
	}
	r.Control.CutFrom.Store("gateway-0", remote.Stagers)
	must.Do(r.Cluster.Refresh(t.Context()))
	before, path := r.Head(), hubtest.Model+"/commit/main?hot_reload=0"
	// The first file fills a batch, so the refusal comes before the body has been read.
	text := hubtest.Header + hubtest.File("a", ingesttest.Noise(1, 8<<20)) + hubtest.File("b", ingesttest.Noise(2, 1<<20))
	send := func(agent string) (w *httptest.ResponseRecorder, unread int) {
		body := strings.NewReader(text)
		w, req := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, body)
		req.Header.Set("Authorization", "Bearer ann")
		req.Header.Set("User-Agent", agent)
		r.Server.ServeHTTP(w, req)
		return w, body.Len()
	}
	if w, unread := send("hf_hub/1.0.0"); w.Code != http.StatusTemporaryRedirect || w.Header().Get("Location") != path || unread > 0 {
		t.Errorf("the stock client got %d to %q, with %d bytes unread", w.Code, w.Header().Get("Location"), unread)
	}
	if w, _ := send("curl/8"); w.Code != http.StatusServiceUnavailable {
		t.Errorf("a client that may take a redirect for success got %d", w.Code)
	}
	if r.Head() != before {
		t.Error("the commit was made")
	}
}

// The roster shows one stager down, while the leader counts none until the commit's bundle has been staged five times.
func TestACommitOutlastsARosterThatIsBehind(t *testing.T) {
	r := newRig(t)
	var all []catalog.NodeID
	var copies atomic.Int32
	for _, s := range r.Stagers {
		all = append(all, s.ID)
		s.Intercept.Store(new(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
			next.ServeHTTP(w, req)
			if req.Method == http.MethodPut && strings.HasPrefix(req.URL.Path, piece.PiecePath) && copies.Add(1) == 5*storage.Copies {
				r.Control.SetDown()
			}
		}))
	}
	sum := r.Upload("weights")
	r.Control.SetDown(all[0])
	must.Do(r.Cluster.Refresh(t.Context()))
	r.Control.SetDown(all...)
	r.PutLarge("main", "model.bin", sum)
}
