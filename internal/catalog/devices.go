package catalog

import (
	"crypto/sha256"
	"encoding/base32"
	"regexp"
	"strings"
	"time"
)

// DeviceWindow is how long an approval waits for its device.
const DeviceWindow = 15 * time.Minute

// An approval lets the device that holds a secret collect one token. The code
// that the user confirms is 60 bits of the secret's hash, so starting a login
// stores nothing and a caller with no token cannot make the catalog grow.
type approval struct {
	User     UserID
	ReadOnly bool
	Denied   bool
	Expires  time.Time
	Lifetime time.Duration // of the token, from the approval
}

const maxApprovals = 2000 // outstanding at once

var approvals = newNamesTable[approval](0x46) // user code

func init() {
	registerCommand(V1, "ApproveDevice", ApproveDevice{})
	registerCommand(V1, "ClaimDevice", ClaimDevice{})
	registerCommand(V1, "RevokeSecrets", RevokeSecrets{})
	registerQuery(V1, "DeviceAnswered", DeviceAnswered{})
}

// UserCode is what a person confirms for the device with this secret.
func UserCode(secret string) string {
	sum := sha256.Sum256([]byte("device " + secret))
	s := base32.StdEncoding.EncodeToString(sum[:])
	return s[:4] + "-" + s[4:8] + "-" + s[8:12]
}

var userCodePattern = regexp.MustCompile(`^([A-Z2-7]{4})[- ]?([A-Z2-7]{4})[- ]?([A-Z2-7]{4})$`)

// ApproveDevice signs a device in as User, or with Deny tells it no.
type ApproveDevice struct {
	User           UserID
	Code           string // as typed
	ReadOnly, Deny bool
	Lifetime       time.Duration // zero for no end
}

// Apply implements Command.
func (c ApproveDevice) Apply(tx *Tx) (none struct{}, _ error) {
	parts := userCodePattern.FindStringSubmatch(strings.ToUpper(strings.TrimSpace(c.Code)))
	if parts == nil {
		return none, refuse(Invalid, "a code looks like ABCD-EFGH-2345")
	}
	if _, err := tx.tokenOwner(c.User, tx.identity(c.User).Name); err != nil {
		return none, err
	}
	live := 0
	for k, a := range approvals.scan(tx.View, nil, nil) {
		if tx.Now.After(a.Expires) {
			approvals.delete(tx, k)
		} else if live++; live == maxApprovals {
			return none, refuse(Invalid, "too many logins are waiting: try again later")
		}
	}
	code := key(strings.Join(parts[1:], "-"))
	if a, ok := approvals.get(tx.View, code); ok && a.User != c.User {
		return none, refuse(Exists, "someone else has answered this code")
	}
	approvals.put(tx, code, approval{c.User, c.ReadOnly, c.Deny, tx.Now.Add(DeviceWindow), c.Lifetime})
	return none, nil
}

// DeviceAnswered reports whether ClaimDevice has anything to claim. It may be cached by Versions.Names.
type DeviceAnswered struct{ Code string }

// Run implements Query.
func (q DeviceAnswered) Run(v *View) (bool, error) { return approvals.has(v, key(q.Code)), nil }

// ClaimDevice uses an approval up. The caller has derived Code from the device's secret.
type ClaimDevice struct {
	Code string
	Hash TokenHash
}

// Apply reports whether Hash is now a token.
func (c ClaimDevice) Apply(tx *Tx) (bool, error) {
	a, ok := approvals.get(tx.View, key(c.Code))
	approvals.delete(tx, key(c.Code))
	if !ok || a.Denied || tx.Now.After(a.Expires) {
		return false, nil
	}
	t := Token{User: a.User, Name: "login-" + c.Code[:4], ReadOnly: a.ReadOnly}
	if a.Lifetime != 0 {
		t.Expires = a.Expires.Add(a.Lifetime - DeviceWindow)
	}
	_, err := tx.addToken(c.Hash, t)
	return true, err
}

// RevokeSecrets ends tokens on behalf of anyone who holds them, such as the finder of a leak.
type RevokeSecrets struct{ Hashes []TokenHash }

// Apply implements Command.
func (c RevokeSecrets) Apply(tx *Tx) (struct{}, error) {
	for _, hash := range c.Hashes {
		if t, ok := tokens.get(tx.View, hash[:]); ok {
			tokens.delete(tx, hash[:])
			userTokens.delete(tx, idKey(t.User).u64(t.ID))
		}
	}
	return struct{}{}, nil
}
