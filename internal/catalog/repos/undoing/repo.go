package undoing

import (
	"cmp"
	"fmt"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/frozen"
)

// undelete brings a repository back with the owner, creator and visibility that it had. One that was deleted before a restore
// comes back private, since the lost commits may have brought it back and hidden it.
func (u *step) undelete() (done bool, _ error) {
	tx, name := u.tx, cmp.Or(u.As, u.Row.Name)
	if !frozen.EqualFold(repos.OwnerName(name), repos.OwnerName(u.Row.Name)) {
		return false, catalog.Refuse(catalog.Invalid, "the new name must start with %s/. Move the repository afterwards", repos.OwnerName(u.Row.Name))
	}
	// The name is checked with the owner's rights, since the user may be an operator who cannot create repositories there.
	namer := u.Row.Owner
	if u.As != "" && u.User.Scoped() {
		namer = u.User // a scoped token may choose a new name only within its scope
	}
	if err := repos.AssignName(tx.View, namer, &u.Row, name); catalog.CodeOf(err) == catalog.Exists {
		return false, catalog.Refuse(catalog.Exists, "%v: move it away first, or give another name with --as", err)
	} else if err = cmp.Or(err, quotas.Check(tx.View, u.Row.Owner, quotas.OwnBytes(tx.View, u.Repo, u.Row.Bytes))); err != nil {
		return false, err
	}
	if repos.RestoredSince(tx.View, u.Undoing.Command) {
		u.Row.Private = true
	}
	if err := lifecycle.RefusePrivateName(tx.View, u.Row, "give another name with --as"); err != nil {
		return false, err
	}
	if done, err := u.ReviveDeleted(); !done || err != nil {
		return false, err
	}
	lifecycle.Republish(tx, &u.Row)
	u.result = fmt.Sprintf("%s is back, and is %s", u.Row.Name, repos.Visibility(u.Row.Private))
	return true, nil
}
