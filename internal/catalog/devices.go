package catalog

import (
	"bytes"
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

// Limits of the approvals that no device has claimed yet.
const (
	maxUserApprovals = 100  // of one user
	maxApprovals     = 2000 // of all users together, before version 2
)

var (
	approvals = newNamesTable[approval](0x46) // user code
	// userApprovals may still list codes that have been claimed, until their user answers another.
	userApprovals = newTable[struct{}](0x65).addedIn(V2) // user, user code
)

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
	code := key(strings.Join(parts[1:], "-"))
	if err := tx.makeRoomForApproval(c.User, code); err != nil {
		return none, err
	}
	if a, ok := approvals.get(tx.View, code); ok && a.User != c.User {
		return none, refuse(Exists, "someone else has answered this code")
	}
	approvals.put(tx, code, approval{c.User, c.ReadOnly, c.Deny, tx.Now.Add(DeviceWindow), c.Lifetime})
	return none, nil
}

// makeRoomForApproval drops expired approvals, and counts the new one against its user's limit.
func (tx *Tx) makeRoomForApproval(user UserID, code key) error {
	if tx.Version() < V2 {
		return tx.makeRoomAmongAllApprovals()
	}
	if a, ok := approvals.get(tx.View, code); ok && tx.Now.After(a.Expires) {
		approvals.delete(tx, code)
	}
	live := 0
	for k := range userApprovals.scan(tx.View, idKey(user), nil) {
		switch a, _ := approvals.get(tx.View, k[8:]); {
		case a.User != user:
			userApprovals.delete(tx, k)
		case tx.Now.After(a.Expires):
			userApprovals.delete(tx, k)
			approvals.delete(tx, k[8:])
		case !bytes.Equal(k[8:], code):
			live++
		}
	}
	if live >= maxUserApprovals {
		return refuse(Invalid, "you have answered %d codes that no device has collected: each expires after %.0f minutes", live, DeviceWindow.Minutes())
	}
	userApprovals.put(tx, idKey(user).bytes(code), struct{}{})
	return nil
}

func (tx *Tx) makeRoomAmongAllApprovals() error {
	live := 0
	for k, a := range approvals.scan(tx.View, nil, nil) {
		if tx.Now.After(a.Expires) {
			approvals.delete(tx, k)
		} else if live++; live == maxApprovals {
			return refuse(Invalid, "too many logins are waiting: try again later")
		}
	}
	return nil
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
