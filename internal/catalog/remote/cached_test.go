package remote_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/must"
)

func TestRefusalsCountAgainstTheCachesLimit(t *testing.T) {
	control := remotetest.New(t)
	var queries atomic.Int32
	c := through(t, control, func(w http.ResponseWriter, r *http.Request) {
		queries.Add(1)
		control.Mux.ServeHTTP(w, r)
	})
	c.LimitCache(2 << 10)
	ctx := must.Get(c.Confirm(t.Context()))
	isAsked := func(token int) bool {
		before := queries.Load()
		if _, err := remote.Fresh(ctx, c, accounts.Identify{Hash: accounts.HashToken(fmt.Sprint(token))}); catalog.CodeOf(err) != catalog.NotFound {
			t.Fatal(err)
		}
		return queries.Load() > before
	}
	for token := range 20 {
		isAsked(token)
	}
	if newest, oldest := isAsked(19), isAsked(0); newest || !oldest {
		t.Errorf("asked again for the newest refusal: %t; for the oldest: %t", newest, oldest)
	}
}
