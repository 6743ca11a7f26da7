package catalog

// What version 5 changed about backups.
const (
	// OwnBackupsAreKeptApart leaves adopted backups out when it counts which backups are the newest, and thins the others.
	OwnBackupsAreKeptApart = V5
)
