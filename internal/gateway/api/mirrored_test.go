package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/memory"
)

func TestAWaitInFrontOfTheRoutesIsPartOfAHeadsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, r := time.Now(), Arrive(httptest.NewRequest("HEAD", "/a/b/resolve/main/x", nil))
		r.Header.Set(newClient[0], newClient[1])
		time.Sleep(turnTime)
		Accept(memory.NewBudget(0), refusing(remote.ErrUnavailable)).ServeHTTP(httptest.NewRecorder(), r)
		if took := time.Since(began); took != turnTime {
			t.Errorf("the HEAD took %v", took)
		}
	})
}

func TestAnOldClientsHeadIsNotEndedWhileAnImportGoesOn(t *testing.T) {
	importing := func(w http.ResponseWriter, r *http.Request) error {
		WriteError(w, WithMirrored(r, &Mirrored{Err: ErrStillMirroring}), ErrStillMirroring)
		return nil
	}
	synctest.Test(t, func(t *testing.T) {
		cookie := ""
		for turn := range 2 * maxTurns {
			got := serveOnce(importing, "HEAD /a/b/resolve/main/x", append([]string{"Cookie", cookie}, oldClient...)...)
			if got.Header.Get("Location") == "" {
				t.Fatalf("turn %d gave %s with nowhere to go", turn, got.Status)
			}
			cookie = turnsCookie + "=" + got.Cookies()[0].Value
		}
	})
}

func TestAWriteIsNotRefusedForGoodWhileItsOwnerIsUnknown(t *testing.T) {
	r := WithMirrored(httptest.NewRequest("POST", "/api/models/a/b/commit/main", nil), &Mirrored{InURL: "a/b", Err: remote.ErrUnavailable})
	auth := &Auth{AnonymousRead: true}
	if _, err := auth.Enter(r, &Caller{}, repos.Model, "a/b", accounts.Write); !errors.Is(err, remote.ErrUnavailable) {
		t.Fatal(err)
	}
}
