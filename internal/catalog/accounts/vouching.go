package accounts

// The hub hears from the provider only when a person signs in, and is not told when the provider drops them. So
// what a sign-in proves is bounded in three ways. Its ID token starts one session. That session makes tokens only
// in its first minutes. And the roles that the person's groups gave end unless they sign in again, whatever
// token they use.

import (
	"cmp"
	"time"

	"granary/internal/catalog"
)

const (
	// SessionLife is how soon a person in a browser must sign in at the provider again.
	SessionLife = 24 * time.Hour
	// tokenWindow is how long after a sign-in its session can make tokens. It can be short, because the web pages make a token
	// straight after the sign-in.
	tokenWindow = 5 * time.Minute
	// proofLife is how old an ID token may be. Providers let theirs last for hours, which is too long. It cannot
	// be much shorter, because some providers date their tokens a few minutes back.
	proofLife = 15 * time.Minute
)

// Proof is what the provider gave a gateway for one sign-in. The leader checks it, and keeps it out of the log.
type Proof struct {
	IDToken, AccessToken string
	GroupsClaim          string // where the gateway expects the groups, which must be where the leader does
}

// CheckedProof stands in the log for an ID token that the leader has verified.
type CheckedProof struct {
	Digest [32]byte // of its subject and nonce; not of its bytes, since a signature can be altered and stay valid
	Issued time.Time
}

var (
	spentProofs = catalog.NewTable[struct{}](0xd1).AddedIn(catalog.V3) // Issued in seconds, Digest
	// lastSignIns says when each user last signed in. The row of user 0 has the time at which the cluster
	// reached version 3, which counts for those who have not signed in since.
	lastSignIns = catalog.NewTable[time.Time](0xd2).AddedIn(catalog.V3) // user
)

func init() {
	catalog.RegisterCommand(catalog.V3, "LapseGroupRoles", LapseGroupRoles{})
	catalog.OnReaching(catalog.V3, func(tx *catalog.Tx) { noteSignIn(tx, 0) })
}

func noteSignIn(tx *catalog.Tx, user catalog.UserID) {
	lastSignIns.Put(tx, catalog.IDKey(user), tx.Now)
}

// spend refuses a proof that is missing, old or used, and otherwise records it until it is too old to be used.
func (p CheckedProof) spend(tx *catalog.Tx) error {
	k := catalog.IDKey(uint64(p.Issued.Unix())).Bytes(p.Digest[:])
	if tx.Now.Sub(p.Issued) > proofLife || spentProofs.Has(tx.View, k) {
		return catalog.Refuse(catalog.Forbidden, "The provider's answer is too old, or was used before. Sign in again.")
	}
	for old := range spentProofs.Scan(tx.View, nil, nil) {
		if tx.Spent() || tx.Age(time.Unix(int64(old.U64At(0)), 0), tx.Now) <= proofLife {
			break
		}
		spentProofs.Delete(tx, old)
	}
	spentProofs.Put(tx, k, struct{}{})
	return nil
}

// withinSessionLife returns the token with its expiry cut to SessionLife, if it is a session.
// Before version 3, whoever had a gateway's key could ask for a session of any length.
func (t Token) withinSessionLife() Token {
	if end := t.Created.Add(SessionLife); t.IsSession() && t.Expires.After(end) {
		t.Expires = end
	}
	return t
}

// sendersToken is the token with which the command was sent, or the zero Token if there was none.
func sendersToken(tx *catalog.Tx) Token {
	hash, _ := userTokens.Get(tx.View, catalog.IDKey(tx.Bearer().User).U64(tx.Bearer().Token))
	t, _ := tokens.Get(tx.View, hash[:])
	return t
}

// allowedLifetime shortens the lifetime that is asked for a new token, so that it outlives neither the sender's
// token nor, if that is a session, what the provider vouched for. Zero means no end.
func allowedLifetime(tx *catalog.Tx, asked time.Duration) (time.Duration, error) {
	if !tx.Has(catalog.SignInsAreBounded) {
		return asked, nil
	}
	sender := sendersToken(tx)
	if sender.IsSession() && tx.Now.Sub(sender.Created) > tokenWindow {
		return 0, catalog.Refuse(catalog.Forbidden, "sign in at the provider again to make a token")
	}
	end := cmp.Or(sender.Vouched, sender.Expires)
	left := max(end.Sub(tx.Now), 1)
	if end.IsZero() || asked != 0 && asked < left {
		return asked, nil
	}
	return left, nil
}

// LapseGroupRoles ends the roles that groups gave User, if the user has not signed in for Life.
type LapseGroupRoles struct {
	User catalog.UserID
	Life time.Duration
}

// DueLapses lists the commands that would end somebody's roles now. It reads the whole table, so it is for the leader.
func DueLapses(v *catalog.View, life time.Duration, now time.Time) (due []LapseGroupRoles) {
	seen := map[catalog.UserID]bool{}
	for k := range groupMembers.Raw().Scan(v, nil, nil) {
		c := LapseGroupRoles{catalog.UserID(k.U64At(8)), life}
		if !seen[c.User] && c.isDue(v, now) {
			due = append(due, c)
		}
		seen[c.User] = true
	}
	return due
}

// isDue reports whether the user has not signed in for Life. It does not use View.Age, which counts from the cluster's
// last restart at most, so that every restart would renew every role. If a wrong clock ends a role too soon, the role
// comes back with the next sign-in.
func (c LapseGroupRoles) isDue(v *catalog.View, now time.Time) bool {
	last, ok := lastSignIns.Get(v, catalog.IDKey(c.User))
	if !ok {
		last, ok = lastSignIns.Get(v, catalog.IDKey(catalog.UserID(0)))
	}
	return ok && now.Sub(last) >= c.Life
}

// Apply implements Command.
func (c LapseGroupRoles) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	if tx.Meta().Timeline.Guessed || !c.isDue(tx.View, tx.Now) {
		return none, nil
	}
	return none, setGroups(tx, c.User, nil)
}

// Audit implements catalog.Audited.
func (LapseGroupRoles) Audit(tx *catalog.Tx, _ struct{}) {
	auditMembers(tx, 0, ", as they have not signed in at the provider for --oidc-token-life")
}
