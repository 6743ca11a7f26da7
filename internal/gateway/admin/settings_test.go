package admin

import (
	"net/http/httptest"
	"strings"
	"testing"

	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest/ingesttest"
)

func TestAStrangerSeesNoSettingsThroughAPublicRepository(t *testing.T) {
	r := ingesttest.New(t)
	ann, s := r.User("ann"), New(&api.Auth{Cluster: r.Cluster})
	r.User("bob")
	ingesttest.Do(r, repos.SetPrivate{User: ann.User, Repo: ann.Repo})
	for _, route := range []string{string(ListProtectionsRoute), string(RetainRoute)} {
		for user, want := range map[string]int{"ann": 200, "bob": 403} {
			req, w := httptest.NewRequest("POST", Prefix+route, strings.NewReader(`{"type": "model", "repo": "ann/model"}`)), httptest.NewRecorder()
			req.Header.Set("Authorization", "Bearer "+user)
			s.ServeHTTP(w, req)
			if w.Code != want {
				t.Errorf("%s gave %s %d %s", route, user, w.Code, w.Body)
			}
		}
	}
}
