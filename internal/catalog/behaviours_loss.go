package catalog

const (
	// SwapsOutliveLostCommands keeps a staged file readable if the command that made it a patch is lost: see storage/swapnotes.go.
	SwapsOutliveLostCommands = V7
)
