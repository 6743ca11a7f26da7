package parts

import "granary/internal/catalog"

// Charged returns how much of a user's allowance is taken.
func Charged(v *catalog.View, user catalog.UserID) int {
	total, _ := charges.Get(v, catalog.IDKey(user))
	return total
}
