package catalog

const (
	// SwapsOutliveLostCommands keeps a staged file readable if the command that made it a patch is lost: see storage/swapnotes.go.
	SwapsOutliveLostCommands = V7
	// SentBytesOutlastCommits has every commit that claims an upload wait for a week, whoever has committed the file meanwhile.
	SentBytesOutlastCommits = V7
	// UndosPassOverLostFiles revives a lost file after a gap, if some of its pieces show that no cleanup has deleted it.
	UndosPassOverLostFiles = V7
	// AnyUploadHeals heals a lost file with the same bytes in other chunks, and keeps the recipe that a healed file had.
	AnyUploadHeals = V7
)
