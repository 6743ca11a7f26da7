package hubcall

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"testing"

	"granary/internal/must"
)

func TestAHistoryIsReadToItsFirstCommit(t *testing.T) {
	id := func(n int) string { return fmt.Sprintf("%040d", n) }
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var page []map[string]string
		for n := must.Get(strconv.Atoi(path.Base(r.URL.Path))); n > 0 && len(page) < 3; n-- {
			page = append(page, map[string]string{"id": id(n)})
		}
		must.Do(json.NewEncoder(w).Encode(page))
	}))
	defer hub.Close()
	c := &Client{Endpoint: hub.URL, Token: func() string { return "" }, Type: "model", Repo: "a/b", HTTP: hub.Client()}
	got := must.Get(c.InHistory(t.Context(), id(10), map[string]bool{id(1): true, id(10): true, id(11): true}))
	if want := map[string]bool{id(1): true, id(10): true}; !maps.Equal(got, want) {
		t.Errorf("found %v", got)
	}
}
