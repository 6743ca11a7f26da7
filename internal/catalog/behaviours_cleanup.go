package catalog

// What version 7 changed in cleanup, and after lost commands.
const (
	// DroppedGenerationsAreInherited takes a generation back from another history's backup although this catalog has dropped it.
	DroppedGenerationsAreInherited = V7
)
