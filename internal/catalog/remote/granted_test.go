package remote_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/must"
)

func TestAGrantedRightIsAskedForAgainOnlyAfterAWithdrawal(t *testing.T) {
	control := remotetest.New(t)
	var queries atomic.Int32
	reader, writer := through(t, control, func(w http.ResponseWriter, r *http.Request) {
		queries.Add(1)
		control.Mux.ServeHTTP(w, r)
	}), control.Client(t, "gateway-1")
	token := accounts.HashToken("admin")
	identify := func() (asked int32, err error) {
		confirmed := must.Get(reader.Confirm(t.Context()))
		before := queries.Load()
		_, err = remote.Granted(confirmed, reader, accounts.Identify{Hash: token})
		return queries.Load() - before, err
	}
	must.Get(remote.Do(t.Context(), writer, accounts.Found{Token: token}))
	must.Get(identify())

	newEpoch(t, writer)
	if asked, err := identify(); asked != 0 || err != nil {
		t.Errorf("after another change: %d queries, %v", asked, err)
	}
	must.Get(remote.Do(t.Context(), writer, accounts.RevokeSecrets{Hashes: []accounts.TokenHash{token}}))
	if _, err := identify(); catalog.CodeOf(err) != catalog.NotFound {
		t.Errorf("after the revocation: %v", err)
	}
}
