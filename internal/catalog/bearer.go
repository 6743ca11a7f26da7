package catalog

// Bearer is the token with which the command was sent. It is zero for the hub's own commands.
func (tx *Tx) Bearer() Bearer { return tx.bearer }
