package admin

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestARedirectTakesTheOperatorsTokenNowhereElse(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, `"`+r.Header.Get("Authorization")+`"`)
	}))
	defer other.Close()
	moved := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	defer moved.Close()
	for endpoint, want := range map[string]string{other.URL: "Bearer secret", moved.URL: ""} {
		got, err := Route[struct{}, string]("echo").Call(t.Context(), Client{Endpoint: endpoint, Token: "secret"}, struct{}{})
		if err != nil || got != want {
			t.Errorf("the server got %q, want %q: %v", got, want, err)
		}
	}
}
