package oauth

import (
	"net/http"

	"granary/internal/catalog/accounts"
	"granary/internal/gateway/api"
)

func (s server) revokeOne(w http.ResponseWriter, r *http.Request) error {
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	return s.revoke(w, r, r.PostFormValue("token"))
}

func (s server) revokeMany(w http.ResponseWriter, r *http.Request) error {
	var req struct{ Credentials []string }
	if err := api.ReadJSON(w, r, 64<<10, &req); err != nil {
		return err
	}
	return s.revoke(w, r, req.Credentials...)
}

// revoke ends tokens. The caller needs no other token, and is not told which were real. Only real
// ones reach the catalog's log, so a stranger cannot make it grow.
func (s server) revoke(w http.ResponseWriter, r *http.Request, secrets ...string) error {
	const most = 1000
	if len(secrets) > most {
		return api.Invalid("revoke at most %d tokens at a time", most)
	}
	l, hashes := s.lookup(r), make([]accounts.TokenHash, len(secrets))
	for i, secret := range secrets {
		hashes[i] = accounts.HashToken(secret)
	}
	known, err := api.Read(l, accounts.KnownTokens{Hashes: hashes})
	if err != nil {
		return err
	}
	if len(known) > 0 {
		if _, err := api.Do(l, accounts.RevokeSecrets{Hashes: known}); err != nil {
			return err
		}
	}
	return api.JSON(w, http.StatusOK, object{})
}
