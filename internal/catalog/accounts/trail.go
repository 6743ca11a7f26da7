package accounts

import (
	"cmp"
	"fmt"
	"time"

	"granary/internal/catalog"
)

// Audit implements catalog.Audited.
func (Found) Audit(tx *catalog.Tx, _ bool) {
	admin, _ := ByName(tx.View, "admin")
	AddAccount{}.Audit(tx, admin)
	auditTokens(tx, 0, "")
}

// Audit implements catalog.Audited.
func (c AddAccount) Audit(tx *catalog.Tx, a Account) {
	act := catalog.Act{User: c.By, Action: string(a.Kind) + ".add", Owner: a.ID, Detail: a.Name}
	if a.Operator {
		act.Detail += ", an operator"
	}
	tx.Record(act)
}

// Audit implements catalog.Audited.
func (c SetMember) Audit(tx *catalog.Tx, _ struct{}) { auditMembers(tx, c.By, "") }

// auditMembers records the roles that the command has set.
func auditMembers(tx *catalog.Tx, by catalog.UserID, how string) {
	for k, role := range members.Written(tx) {
		org, user := ByID(tx.View, catalog.UserID(k.U64At(0))), ByID(tx.View, catalog.UserID(k.U64At(8)))
		tx.Record(catalog.Act{User: by, Action: "member.set", Owner: org.ID,
			Detail: fmt.Sprintf("%s in %s: %s, was %s%s", user.Name, org.Name, *cmp.Or(role.Now, new(NoAccess)), *cmp.Or(role.Old, new(NoAccess)), how)})
	}
}

// Audit implements catalog.Audited.
func (c CreateToken) Audit(tx *catalog.Tx, _ Token) { auditTokens(tx, c.By, "") }

// Audit implements catalog.Audited.
func (c RevokeToken) Audit(tx *catalog.Tx, _ struct{}) { auditTokens(tx, c.By, "") }

// Audit implements catalog.Audited.
func (ClaimDevice) Audit(tx *catalog.Tx, _ bool) { auditTokens(tx, 0, ", by a device login") }

// Audit implements catalog.Audited.
func (RevokeSecrets) Audit(tx *catalog.Tx, _ struct{}) {
	auditTokens(tx, 0, ", by someone who had its secret")
}

// auditTokens records the tokens that the command has made or ended. If by is zero, each counts as its own user's act.
func auditTokens(tx *catalog.Tx, by catalog.UserID, how string) {
	for _, w := range tokens.Written(tx) {
		t, action := w.Now, "token.create"
		if t == nil {
			t, action = w.Old, "token.revoke"
			if t.ExpiredAt(tx.Now) {
				continue
			}
		}
		// The token's name is left out, since a secret may have been pasted there.
		detail := fmt.Sprintf("token %d of %s", t.ID, ByID(tx.View, t.User).Name)
		if t.ReadOnly {
			detail += ", read-only"
		}
		if t.ScopedID != 0 {
			detail += ", scoped"
		}
		if !t.Expires.IsZero() {
			detail += ", until " + t.Expires.UTC().Format(time.RFC3339)
		}
		user := cmp.Or(by, t.User)
		tx.Record(catalog.Act{User: user, Action: action, Owner: t.User, Detail: detail + how, Routine: user == t.User})
	}
}
