package catalog

// This file names each behaviour that begins at some version, so that code asks for it by name: see Version.
// Operations, tables and fields are not listed, since each states its version where it is declared.

// The machine.
const (
	// CommandsHaveBudgets limits the work of each command, and of each background step.
	CommandsHaveBudgets = V2
	// ChangesAreAudited has commands write entries to the audit trail.
	ChangesAreAudited = V2
	// TimesAreTracked keeps Meta.Timeline, by which View.Age allows for wrong clocks.
	TimesAreTracked = V2
	// WithdrawalsAreTracked keeps Versions.Withdrawn.
	WithdrawalsAreTracked = V2
)

// Bundles, pieces and backups.
const (
	// GapsAreRecorded stores the runs of numbers that lost commands may have issued, so that their pieces can be adopted.
	GapsAreRecorded = V2
	// StagersHoldShards lets a stager hold a shard of a placed bundle until a host has it.
	StagersHoldShards = V2
	// LossesAreCounted keeps Meta.Losses.
	LossesAreCounted = V2
	// AbsenceIsToldFromDamage records whether a piece is missing because a listing lacked it, or because a read failed.
	AbsenceIsToldFromDamage = V2
	// UploadsMendWeakBundles has an upload add to or replace a generation that is readable but not durable.
	UploadsMendWeakBundles = V2
	// BackupsSpanTheGrace keeps backups for the whole cleanup grace, not only the last three, and finishes each only once.
	BackupsSpanTheGrace = V2
	// GenerationsStayForBackups keeps a replaced or deleted generation in the catalog while a backup needs it.
	GenerationsStayForBackups = V2
	// TestPiecesAreSpared keeps the test pieces of a host's trial from being condemned.
	TestPiecesAreSpared = V3
	// UnclaimedBackupsStay keeps the backups of lost commands until the operator gives them up.
	UnclaimedBackupsStay = V3
)

// Files.
const (
	// CopiesNeedOnlyBeReadable lets a committed file be copied although its bundles are not durable.
	CopiesNeedOnlyBeReadable = V2
	// PurgesAreDated records the command that purged a file, so that an undo can find the file.
	PurgesAreDated = V2
	// UndoChecksForLostBytes refuses to revive a file that lost commands may have deleted, unless it is readable.
	UndoChecksForLostBytes = V3
)

// LeaderChecksSignIns has the leader verify the provider's proof of a sign-in, and not take a gateway's word for it.
const LeaderChecksSignIns = V3
