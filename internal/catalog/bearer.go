package catalog

// Bearer identifies the token with which a command was sent, and that token's user.
type Bearer struct {
	User  UserID
	Token uint64
}

var checkToken func(*Tx, [32]byte) (Bearer, error)

// RegisterTokenCheck sets the function that checks an Entry's Token before its command runs.
// The tokens are stored by package accounts, which this package cannot import.
func RegisterTokenCheck(check func(*Tx, [32]byte) (Bearer, error)) { checkToken = check }

// Bearer returns the token with which the command was sent. It is zero for the hub's own commands.
func (tx *Tx) Bearer() Bearer { return tx.bearer }
