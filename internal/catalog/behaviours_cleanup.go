package catalog

// What version 7 changed in cleanup, and after lost commands.
const (
	// DroppedGenerationsAreInherited takes a generation back from another history's backup although this catalog has dropped it.
	DroppedGenerationsAreInherited = V7
	// SwapsOutliveLostCommands keeps a staged file readable if the command that made it a patch is lost: see storage/lostswaps.go.
	SwapsOutliveLostCommands = V7
)
