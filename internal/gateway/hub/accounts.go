package hub

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
)

// objectID has the form of the public Hub's ids, which some clients expect.
func objectID[ID ~uint64 | ~int](id ID) string { return fmt.Sprintf("%024x", id) }

func accountJSON(id catalog.UserID, name, kind string) object {
	return object{"type": kind, "id": objectID(id), "_id": objectID(id), "name": name, "user": name, "fullname": name, "avatarUrl": "", "isPro": false}
}

func orgsJSON(orgs []catalog.Membership) []object {
	out := []object{}
	for _, m := range orgs {
		org := accountJSON(m.ID, m.Name, "org")
		org["roleInOrg"] = m.Access.String()
		out = append(out, org)
	}
	return out
}

func (c *call) whoami() error {
	if err := c.caller.SignedIn(); err != nil {
		return err
	}
	token, role := c.caller.Token, "write"
	if token.ReadOnly {
		role = "read"
	}
	out := accountJSON(c.caller.ID, c.caller.Name, "user")
	out["orgs"] = orgsJSON(c.caller.Orgs)
	out["auth"] = object{"type": "access_token", "accessToken": object{
		"displayName": cmp.Or(token.Name, fmt.Sprint("token-", token.ID)), "role": role, "createdAt": api.Time(token.Created),
	}}
	return c.reply(out)
}

func (c *call) profile() (catalog.Profile, error) {
	if err := c.caller.SignedIn(); err != nil {
		return catalog.Profile{}, err
	}
	return api.Fresh(c.Lookup, catalog.GetAccount{Name: c.Request.PathValue("account")})
}

func (c *call) overview() error {
	p, err := c.profile()
	if err != nil {
		return err
	}
	if p.Kind == catalog.Organisation {
		out := accountJSON(p.ID, p.Name, "org")
		out["numUsers"] = len(p.Members)
		return c.reply(out)
	}
	out := accountJSON(p.ID, p.Name, "user")
	out["orgs"] = orgsJSON(p.Orgs)
	return c.reply(out)
}

func (c *call) members() error {
	p, err := c.profile()
	if err != nil {
		return err
	}
	out := []object{}
	for _, m := range p.Members {
		user := accountJSON(m.ID, m.Name, "user")
		user["role"] = m.Access.String()
		out = append(out, user)
	}
	return c.reply(out)
}

// DevicePage is where a signed-in person approves a login, with catalog.ApproveDevice.
// Its user_code parameter holds the code.
const DevicePage = "/login/device"

func startDeviceLogin(w http.ResponseWriter, r *http.Request) error {
	secret := rand.Text()
	code, page := catalog.UserCode(secret), api.BaseURL(r)+DevicePage
	w.Header().Set("Cache-Control", "no-store")
	return api.JSON(w, http.StatusOK, object{
		"device_code": secret, "user_code": code, "interval": 1, "expires_in": int(catalog.DeviceWindow.Seconds()),
		"verification_uri": page, "verification_uri_complete": page + "?user_code=" + code,
	})
}

const maxForm = 4 << 10

// finishDeviceLogin answers a device's poll. A refusal's message is its OAuth error code.
func (s *Server) finishDeviceLogin(w http.ResponseWriter, r *http.Request) error {
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	w.Header().Set("Cache-Control", "no-store")
	if r.PostFormValue("grant_type") != "urn:ietf:params:oauth:grant-type:device_code" {
		return invalid("unsupported_grant_type")
	}
	c, code, token := s.newCall(w, r), catalog.UserCode(r.PostFormValue("device_code")), api.NewToken()
	if answered, err := api.Fresh(c.Lookup, catalog.DeviceAnswered{Code: code}); err != nil {
		return err
	} else if !answered {
		return invalid("authorization_pending")
	}
	if granted, err := api.Do(c.Lookup, catalog.ClaimDevice{Code: code, Hash: catalog.HashToken(token)}); err != nil {
		return err
	} else if !granted {
		return invalid("access_denied")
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

// revoke needs no token but those it ends, and does not say which were real.
// Only real ones reach the log, so a stranger cannot make it grow.
func (s *Server) revoke(w http.ResponseWriter, r *http.Request, secrets ...string) error {
	const most = 1000
	if len(secrets) > most {
		return invalid("revoke at most %d tokens at a time", most)
	}
	c, hashes := s.newCall(w, r), make([]catalog.TokenHash, len(secrets))
	for i, secret := range secrets {
		hashes[i] = catalog.HashToken(secret)
	}
	known, err := c.knownTokens(hashes)
	if err != nil {
		return err
	} else if len(known) == 0 {
		return c.ok()
	}
	return finish(c, catalog.RevokeSecrets{Hashes: known})
}

// knownTokens takes one read, except from a leader that may lack the query for that.
func (c *call) knownTokens(hashes []catalog.TokenHash) (known []catalog.TokenHash, err error) {
	if known, err = api.Read(c.Lookup, catalog.KnownTokens{Hashes: hashes}); catalog.CodeOf(err) != catalog.Upgrading {
		return known, err
	}
	for _, hash := range hashes {
		if _, err := api.Read(c.Lookup, catalog.Identify{Hash: hash}); err == nil {
			known = append(known, hash)
		} else if catalog.CodeOf(err) != catalog.NotFound {
			return nil, err
		}
	}
	return known, nil
}
