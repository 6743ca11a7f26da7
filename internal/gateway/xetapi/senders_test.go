package xetapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
	"granary/internal/must"
	"granary/internal/upload"
)

func TestOnlyAClientWithABundleUnderWayIsASender(t *testing.T) {
	s := senders{requests: map[*http.Request]upload.Flow{}}
	from := func(session string, repo catalog.RepoID) (*http.Request, grant) {
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header.Set(sessionHeader, session)
		return r, grant{Caller: api.Admission{User: 1, Repo: repo}, Write: true}
	}
	r, g := from("a", 1)
	must.Do(s.during(func(http.ResponseWriter, *http.Request, grant) error {
		if !s.has(from("a", 1)) || !s.has(from("", 1)) {
			t.Error("the sender's token would not be delayed")
		}
		if s.has(from("b", 1)) || s.has(from("", 2)) {
			t.Error("another client's token would be delayed")
		}
		return nil
	})(nil, r, g))
	if s.has(from("a", 1)) {
		t.Error("the client is still a sender")
	}
}
