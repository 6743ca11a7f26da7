package accounts

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"regexp"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/frozen"
)

// DeviceWindow is how long an approval waits for its device.
const DeviceWindow = 15 * time.Minute

// An approval is a user's answer to a device login, such as that of `hf auth login`. It lets the device that has
// a certain secret collect one token. The code that the user confirms is 60 bits of that secret's hash. So starting
// a login stores nothing, and a caller with no token cannot make the catalog grow.
type approval struct {
	User     catalog.UserID
	ReadOnly bool
	Denied   bool
	Expires  time.Time
	Lifetime time.Duration // how long the token lasts, counted from the approval

	// Serial tells this answer from earlier ones to the same code. It goes into the token, so a revoked one never comes back.
	Serial uint64 `cbor:",omitzero" since:"5"`
	// GivenWith is the id of the token that the user answered with. The approval ends with that token.
	GivenWith uint64 `cbor:",omitzero" since:"5"`
	// Collected says that the device has asked since, and Token is the id of the token that it was given, if any. The
	// approval stays until it expires, because that answer may be lost.
	Collected bool   `cbor:",omitzero" since:"5"`
	Token     uint64 `cbor:",omitzero" since:"5"`
}

// Limits of the approvals that no device has claimed yet.
const (
	maxUserApprovals = 100  // of one user
	maxApprovals     = 2000 // of all users together, before version 2
)

var (
	approvals = catalog.NewNamesTable[approval](0x46) // user code
	// userApprovals lists each user's approvals. One that is gone stays listed until its user answers another code.
	userApprovals = catalog.NewTable[struct{}](0x65).AddedIn(catalog.V2) // user, user code
)

func init() {
	catalog.RegisterCommand(catalog.V1, "ApproveDevice", ApproveDevice{})
	catalog.RegisterCommand(catalog.V1, "ClaimDevice", ClaimDevice{})
	catalog.RegisterQuery(catalog.V1, "DeviceAnswered", DeviceAnswered{})
	catalog.RegisterQuery(catalog.V5, "ApprovalSerial", ApprovalSerial{})
}

// UserCode is what a person confirms for the device with this secret.
func UserCode(secret string) string {
	sum := sha256.Sum256([]byte("device " + secret))
	s := base32.StdEncoding.EncodeToString(sum[:])
	return s[:4] + "-" + s[4:8] + "-" + s[8:12]
}

var userCodePattern = regexp.MustCompile(`^([A-Z2-7]{4})[- ]?([A-Z2-7]{4})[- ]?([A-Z2-7]{4})$`)

// ParseUserCode turns a code as a person typed it into the form that UserCode gives.
func ParseUserCode(typed string) (code string, ok bool) {
	parts := userCodePattern.FindStringSubmatch(frozen.ToUpper(frozen.TrimSpace(typed)))
	if parts == nil {
		return "", false
	}
	return strings.Join(parts[1:], "-"), true
}

// DeviceTokenName names the token that a login with this code makes.
func DeviceTokenName(code string) string { return "login-" + code[:4] }

// ApproveDevice lets a device sign in as User, or with Deny refuses it.
type ApproveDevice struct {
	User           catalog.UserID
	Code           string // as typed
	ReadOnly, Deny bool
	Lifetime       time.Duration // zero for no end
}

// Apply implements Command.
func (c ApproveDevice) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	text, ok := ParseUserCode(c.Code)
	if !ok {
		return none, catalog.Refuse(catalog.Invalid, "a code looks like ABCD-EFGH-2345")
	}
	if _, err := tokenOwner(tx.View, c.User, IdentityOf(tx.View, c.User).Name); err != nil {
		return none, err
	}
	code := catalog.Key(text)
	if err := makeRoomForApproval(tx, c.User, code); err != nil {
		return none, err
	}
	if a, ok := approvals.Get(tx.View, code); ok && a.User != c.User {
		return none, catalog.Refuse(catalog.Exists, "someone else has answered this code")
	}
	lifetime, err := allowedLifetime(tx, c.Lifetime)
	if err != nil && !c.Deny {
		return none, err
	}
	a := approval{User: c.User, ReadOnly: c.ReadOnly, Denied: c.Deny, Expires: tx.Now.Add(DeviceWindow), Lifetime: lifetime}
	if tx.Has(catalog.ApprovalsAreFollowed) {
		a.Serial, a.GivenWith = tx.Meta().LastCommand, tx.Bearer().Token
	}
	approvals.Put(tx, code, a)
	return none, nil
}

// makeRoomForApproval drops expired approvals, and counts the new one against its user's limit.
func makeRoomForApproval(tx *catalog.Tx, user catalog.UserID, code catalog.Key) error {
	if !tx.Has(catalog.ApprovalsAreLimitedPerUser) {
		return makeRoomAmongAllApprovals(tx)
	}
	if a, ok := approvals.Get(tx.View, code); ok && tx.Now.After(a.Expires) {
		approvals.Delete(tx, code)
	}
	live := 0
	for k := range userApprovals.Scan(tx.View, catalog.IDKey(user), nil) {
		switch a, _ := approvals.Get(tx.View, k[8:]); {
		case a.User != user:
			userApprovals.Delete(tx, k)
		case tx.Now.After(a.Expires):
			userApprovals.Delete(tx, k)
			approvals.Delete(tx, k[8:])
		case a.Token != 0 && hasToken(tx.View, user, a.Token): // the limit on tokens bounds these
		case !bytes.Equal(k[8:], code):
			live++
		}
	}
	if live >= maxUserApprovals {
		return catalog.Refuse(catalog.Invalid, "you have answered %d codes that no device has collected: each expires after %.0f minutes", live, DeviceWindow.Minutes())
	}
	userApprovals.Put(tx, catalog.IDKey(user).Bytes(code), struct{}{})
	return nil
}

// makeRoomAmongAllApprovals is makeRoomForApproval as version 1 does it, with one limit for all users.
func makeRoomAmongAllApprovals(tx *catalog.Tx) error {
	live := 0
	for k, a := range approvals.Scan(tx.View, nil, nil) {
		if tx.Now.After(a.Expires) {
			approvals.Delete(tx, k)
			continue
		}
		live++
		if live == maxApprovals {
			return catalog.Refuse(catalog.Invalid, "too many logins are waiting: try again later")
		}
	}
	return nil
}

// denyApprovals refuses the devices that have not yet collected the user's approval.
func denyApprovals(tx *catalog.Tx, user catalog.UserID) {
	for k := range userApprovals.Scan(tx.View, catalog.IDKey(user), nil) {
		if a, _ := approvals.Get(tx.View, k[8:]); a.User == user {
			a.Denied = true
			approvals.Put(tx, k[8:], a)
		}
	}
}

// DeviceAnswered reports whether ClaimDevice has anything to claim. It may be cached by Versions.Names.
type DeviceAnswered struct {
	Code string
	// Waiting leaves out an answer that the device has collected.
	Waiting bool `cbor:",omitzero" since:"5"`
}

// Run implements Query.
func (q DeviceAnswered) Run(v *catalog.View) (bool, error) {
	a, ok := approvals.Get(v, catalog.Key(q.Code))
	return ok && (!q.Waiting || !a.Collected), nil
}

// ApprovalSerial gives a number that differs for each answer to a code. It is zero for an answer from before version 5, or for none.
type ApprovalSerial struct{ Code string }

// Run implements Query.
func (q ApprovalSerial) Run(v *catalog.View) (uint64, error) {
	a, _ := approvals.Get(v, catalog.Key(q.Code))
	return a.Serial, nil
}

// ClaimDevice exchanges an approval for one token. It may come again with the same Hash, since an answer can be lost.
type ClaimDevice struct {
	Code string
	Hash TokenHash
	// Secret is the device's secret, from which Code is derived. The code alone must not be enough, since it is
	// shown on screens and in URLs.
	Secret string `cbor:",omitzero" since:"3"`
	// Serial is the ApprovalSerial that went into the token, if any did. The claim is refused with Expired if the code has been answered again since.
	Serial uint64 `cbor:",omitzero" since:"5"`
}

// Apply reports whether Hash is now a token.
func (c ClaimDevice) Apply(tx *catalog.Tx) (bool, error) {
	if tx.Has(catalog.DevicesProveTheirSecret) && (c.Secret == "" || UserCode(c.Secret) != c.Code) {
		return false, catalog.Refuse(catalog.Forbidden, "only the device that began a login may collect its token")
	}
	a, ok := approvals.Get(tx.View, catalog.Key(c.Code))
	if !ok || tx.Now.After(a.Expires) {
		approvals.Delete(tx, catalog.Key(c.Code))
		return false, nil
	}
	if c.Serial != 0 && c.Serial != a.Serial {
		return false, catalog.Refuse(catalog.Expired, "this code has been answered again")
	}
	if a.Collected {
		t, live := tokens.Get(tx.View, c.Hash[:])
		return live && t.ID == a.Token, nil
	}
	if !tx.Has(catalog.ApprovalsAreFollowed) {
		approvals.Delete(tx, catalog.Key(c.Code))
	}
	t, err := c.grant(tx, a)
	if tx.Has(catalog.ApprovalsAreFollowed) {
		a.Collected, a.Token = true, t.ID
		approvals.Put(tx, catalog.Key(c.Code), a)
	}
	return t.ID != 0, err
}

// grant makes the device's token. It returns the zero Token if the approval gives none.
func (c ClaimDevice) grant(tx *catalog.Tx, a approval) (Token, error) {
	if a.Denied || a.GivenWith != 0 && !hasToken(tx.View, a.User, a.GivenWith) {
		return Token{}, nil
	}
	if old, _ := tokens.Get(tx.View, c.Hash[:]); old.User == a.User && tx.Has(catalog.ApprovalsAreFollowed) {
		dropToken(tx, c.Hash) // the user has answered the same code again
	}
	t := Token{User: a.User, Name: DeviceTokenName(c.Code), ReadOnly: a.ReadOnly}
	if a.Lifetime != 0 {
		t.Expires = a.Expires.Add(a.Lifetime - DeviceWindow)
	}
	if err := checkMayGetToken(tx.View, ByID(tx.View, t.User), 0); err != nil {
		return Token{}, err
	}
	return addToken(tx, c.Hash, t)
}
