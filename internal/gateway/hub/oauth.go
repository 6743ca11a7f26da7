package hub

import (
	"crypto/rand"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/gateway/api"
)

// DevicePage is where a signed-in person approves a login, with accounts.ApproveDevice.
// Its user_code parameter holds the code.
const DevicePage = "/login/device"

func startDeviceLogin(w http.ResponseWriter, r *http.Request) error {
	secret := rand.Text()
	code, page := accounts.UserCode(secret), api.BaseURL(r)+DevicePage
	w.Header().Set("Cache-Control", "no-store")
	return api.JSON(w, http.StatusOK, object{
		"device_code": secret, "user_code": code, "interval": 1, "expires_in": int(accounts.DeviceWindow.Seconds()),
		"verification_uri": page, "verification_uri_complete": page + "?user_code=" + code,
	})
}

const maxForm = 4 << 10

// finishDeviceLogin answers a device's poll. A refusal's message is its OAuth error code.
func (s *Server) finishDeviceLogin(w http.ResponseWriter, r *http.Request) error {
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	w.Header().Set("Cache-Control", "no-store")
	if r.PostFormValue("grant_type") != "urn:ietf:params:oauth:grant-type:device_code" {
		return api.Invalid("unsupported_grant_type")
	}
	secret := r.PostFormValue("device_code")
	c, code, token := s.newCall(w, r), accounts.UserCode(secret), api.NewToken()
	if answered, err := api.Fresh(c.Lookup, accounts.DeviceAnswered{Code: code}); err != nil {
		return err
	} else if !answered {
		return api.Invalid("authorization_pending")
	}
	claim := accounts.ClaimDevice{Code: code, Hash: accounts.HashToken(token)}
	if c.Cluster.Version() >= catalog.V3 {
		claim.Secret = secret
	}
	if granted, err := api.Do(c.Lookup, claim); err != nil {
		return err
	} else if !granted {
		return api.Invalid("access_denied")
	}
	return c.reply(object{"access_token": token, "token_type": "bearer"})
}

func (s *Server) revokeOne(w http.ResponseWriter, r *http.Request) error {
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	return s.revoke(w, r, r.PostFormValue("token"))
}

func (s *Server) revokeMany(w http.ResponseWriter, r *http.Request) error {
	var req struct{ Credentials []string }
	if err := api.ReadJSON(w, r, 64<<10, &req); err != nil {
		return err
	}
	return s.revoke(w, r, req.Credentials...)
}

// revoke ends tokens. The caller needs no other token, and is not told which were real. Only real
// ones reach the catalog's log, so a stranger cannot make it grow.
func (s *Server) revoke(w http.ResponseWriter, r *http.Request, secrets ...string) error {
	const most = 1000
	if len(secrets) > most {
		return api.Invalid("revoke at most %d tokens at a time", most)
	}
	c, hashes := s.newCall(w, r), make([]accounts.TokenHash, len(secrets))
	for i, secret := range secrets {
		hashes[i] = accounts.HashToken(secret)
	}
	known, err := c.knownTokens(hashes)
	if err != nil {
		return err
	} else if len(known) == 0 {
		return c.ok()
	}
	return finish(c, accounts.RevokeSecrets{Hashes: known})
}

// knownTokens keeps the hashes of tokens that exist. During an upgrade the leader may lack the
// query for that, and is then asked about each.
func (c *call) knownTokens(hashes []accounts.TokenHash) (known []accounts.TokenHash, err error) {
	if known, err = api.Read(c.Lookup, accounts.KnownTokens{Hashes: hashes}); catalog.CodeOf(err) != catalog.Upgrading {
		return known, err
	}
	for _, hash := range hashes {
		if _, err := api.Read(c.Lookup, accounts.Identify{Hash: hash}); err == nil {
			known = append(known, hash)
		} else if catalog.CodeOf(err) != catalog.NotFound {
			return nil, err
		}
	}
	return known, nil
}
