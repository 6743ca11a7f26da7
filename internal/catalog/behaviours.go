package catalog

// This file names each behaviour that begins at some version, so that code asks for it by name: see Version.
// Operations, tables and fields are not listed, since each states its version where it is declared.
// Those at or below the Floor are only for a command's Apply, and for what restores or recovers an old catalog.

// What version 2 changed.
const (
	// CommandsHaveBudgets limits the work of each command, and of each background step.
	CommandsHaveBudgets = V2
	// ChangesAreAudited has commands write entries to the audit trail.
	ChangesAreAudited = V2
	// TimesAreTracked keeps Meta.Timeline, by which View.Age allows for wrong clocks.
	TimesAreTracked = V2
	// WithdrawalsAreTracked keeps Versions.Withdrawn.
	WithdrawalsAreTracked = V2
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
	// CopiesNeedOnlyBeReadable lets a committed file be copied to another path or repository although
	// its bundles are not durable.
	CopiesNeedOnlyBeReadable = V2
	// PurgesAreDated records the command that purged a file, so that an undo can find the file.
	PurgesAreDated = V2
	// TagWinsOverBranch lets a branch take a tag's name, and makes that short name mean the tag.
	TagWinsOverBranch = V2
	// RevisionsAreComparedWithIDs refuses a ref's name that also starts another commit's id, and resolves imported ids.
	RevisionsAreComparedWithIDs = V2
	// UnusableNamesAreRefused refuses new accounts, branches and tags whose names would break git or the stock client.
	UnusableNamesAreRefused = V2
	// PurgesAreChecked records when refs and large files change, so that a purge and a new tag can each confirm an earlier check.
	PurgesAreChecked = V2
	// ChangesCanBeUndone remembers deleted repositories and moved or deleted refs for the grace period, and enforces protections.
	ChangesCanBeUndone = V2
	// PullsOwnTheirCommits records in each commit the pull request that it was made in, and lets a pull request be squashed.
	PullsOwnTheirCommits = V2
	// OpenPullsCanBeOpened accepts a request to open a pull request that is open already.
	OpenPullsCanBeOpened = V2
	// ThreadSizeIsLimited counts and limits the bytes of all of a discussion's comments.
	ThreadSizeIsLimited = V2
	// CopiesAreRecognised lets a commit name a file as a copy of one that its user can read, and not as an upload.
	CopiesAreRecognised = V2
	// IdleCopiesAreAbandoned gives up duplicating a repository when the work stops taking steps or the source changes. Before,
	// it was given up a day after it began.
	IdleCopiesAreAbandoned = V2
	// LargeFilesGetRules lets commits add rules to .gitattributes, and keeps those from counting against limits or causing conflicts.
	LargeFilesGetRules = V2
	// ApprovalsAreLimitedPerUser limits the device logins that wait for each user, and not for the whole hub.
	ApprovalsAreLimitedPerUser = V2
)

// What version 3 changed.
const (
	// PurgesAreFencedByRepo orders a purge against the other changes to its repository, which it names in an embedded struct.
	PurgesAreFencedByRepo = V3
	// TestPiecesAreSpared keeps the test pieces of a host's trial from being condemned.
	TestPiecesAreSpared = V3
	// UnclaimedBackupsStay keeps the backups of lost commands until the operator gives them up.
	UnclaimedBackupsStay = V3
	// UndoChecksForLostBytes refuses to revive a file that lost commands may have deleted, unless it is readable.
	UndoChecksForLostBytes = V3
	// IDsKeepTheirFiles refuses a ref or a revision that would make a commit id, or the start of one, mean other files than before.
	IDsKeepTheirFiles = V3
	// ProposalsCountApart keeps the bytes in outsiders' pull requests from blocking the owner, and gives them up when one is closed.
	ProposalsCountApart = V3
	// PullsLeaveRoomForRefs refuses new pull requests before a repository has as many refs as it may.
	PullsLeaveRoomForRefs = V3
	// EmptyMergesGetACommit makes a commit even for a merge that changes no file.
	EmptyMergesGetACommit = V3
	// RegularFilesAreExcepted adds exceptions to .gitattributes for regular files that a rule for large files matches.
	RegularFilesAreExcepted = V3
	// PrivateNamesStayPrivate keeps a public repository from taking a name that a private one has given up.
	PrivateNamesStayPrivate = V3
	// MovesKeepRetention lets a repository keep its old retention rule when it moves to an owner with another default.
	MovesKeepRetention = V3
	// UndoNeedsForceForTags refuses, without Force, to move back a tag that has been made again since its deletion.
	UndoNeedsForceForTags = V3
	// TrailHasOnlyWhatHappened audits a duplicate only once it is finished, and no commit for a pull request that changes nothing.
	TrailHasOnlyWhatHappened = V3
	// RoleChangesAreChecked refuses to set a role that is not what the sender believed, or to make one's own group role permanent.
	RoleChangesAreChecked = V3
	// DevicesProveTheirSecret lets only the device that began a login collect its token, and not anyone who has seen the code.
	DevicesProveTheirSecret = V3
	// SignInsAreBounded limits what a sign-in at the provider proves: see accounts/vouching.go.
	SignInsAreBounded = V3
)

// What version 4 changed.
const (
	// RulesLoseTheirBOM has a commit drop the byte order mark of the root .gitattributes.
	RulesLoseTheirBOM = V4
	// OnlySendersForget has cleanup change the dedup epoch only of users who may remember what it takes, and lets a user return
	// to an earlier epoch. Before, every pass that retired or deleted anything changed the hub's.
	OnlySendersForget = V4
	// ScatteredStepsAreShort ends the steps of cleanup, retention and emptying a deleted repository sooner: see Tx.SpentOnScattered.
	ScatteredStepsAreShort = V4
	// PrivateNamesTakeNoChanges refuses a change that comes to a public repository through a private former name.
	PrivateNamesTakeNoChanges = V4
	// PrivateNamesSpanTypes makes a name that is private for a model private for a dataset too, and the reverse.
	PrivateNamesSpanTypes = V4
	// TagsHoldTheirLastCommits keeps a history for each tag, and notes when a tag leaves a commit: see revisions/taghistory.go.
	TagsHoldTheirLastCommits = V4
)

// What version 5 changed.
const (
	// FileDeletionsSpareFolders keeps the deletion of a file from dropping what the same commit writes into a folder of that name.
	FileDeletionsSpareFolders = V5
	// CommitsLandOnce judges a commit by all its user's receipts, and keeps one also for a commit that changes nothing: see committing/repeats.go.
	CommitsLandOnce = V5
	// LargeFoldersLandOnce leaves the files that upload_large_folder sends a second time out of its commit: see committing/sentfiles.go.
	LargeFoldersLandOnce = V5
	// AllCommitsHaveReceipts keeps a receipt for a merge and for a commit of any client, so that a late commit does not undo those.
	AllCommitsHaveReceipts = V5
	// EscapingIsCharged has a commit pay for each path that it turns into a pattern of .gitattributes.
	EscapingIsCharged = V5
	// MergesKeepBothSidesRules keeps the lines of .gitattributes that look as if a commit had added them, whichever side has them.
	MergesKeepBothSidesRules = V5
	// FilesConflictWithFolders counts it as a conflict if a pull request has a file where its target has a folder, or the reverse.
	FilesConflictWithFolders = V5
	// DownNodesAreKnown keeps uploads and commits from resting on nodes that the leader finds down: see storage/reach.go.
	DownNodesAreKnown = V5
	// SentBytesAwaitTheirCommit keeps a commit from resting on hosts that went down after its bytes were sent: see files/sent.go.
	SentBytesAwaitTheirCommit = V5
	// CopiesAreToppedUp holds a copy, rename, merge or duplicate to the durability of an upload.
	CopiesAreToppedUp = V5
	// PurgesOutlastOtherChanges keeps a purged file from coming back through an outsider's pull request, or through the undo
	// of another change whose history names it.
	PurgesOutlastOtherChanges = V5
	// UndosMarkRegularFiles has an undo protect the regular files that it brings back from a purge of equal large files.
	UndosMarkRegularFiles = V5
	// PurgesIgnoreOtherUndos keeps a purge one change while another change to its repository is being undone.
	PurgesIgnoreOtherUndos = V5
	// RerunsCompletePurges has a purge also delete from branches those of its files that were purged before.
	RerunsCompletePurges = V5
	// AddingAMemberKeepsTheirRole leaves a role from a group as it is when its holder is added as a member again.
	AddingAMemberKeepsTheirRole = V5
	// OrganisationsKeepAnAdmin keeps an organisation's last admin from stepping down.
	OrganisationsKeepAnAdmin = V5
	// SignInsAreOrdered refuses a sign-in that would change the roles which a later one may have set.
	SignInsAreOrdered = V5
	// PushesOutlastHistory lets a writer commit a file that was given up during their push: see files/holders.go.
	PushesOutlastHistory = V5
	// LinksNeedALastingToken refuses an operator's link that is asked for with a token that expires.
	LinksNeedALastingToken = V5
	// ApprovalsAreFollowed ties a device's approval to the token that gave it, and keeps it after it is collected.
	ApprovalsAreFollowed = V5
	// OwnBackupsAreKeptApart leaves adopted backups out when it counts which backups are the newest, and thins the others.
	OwnBackupsAreKeptApart = V5
	// LossesWithhold has the leader make everything private after an accepted loss: see repos/withheld.go.
	LossesWithhold = V5
	// CopiesLeaveDrainingStagers frees a draining stager's staged copy once three other stagers have one.
	CopiesLeaveDrainingStagers = V5
	// DeletedTagsHoldForTheGrace keeps a squash from releasing the commits of deleted tags, and has cleanup go through those in steps.
	DeletedTagsHoldForTheGrace = V5
	// NewIDsSpareRefs keeps a new commit id, or an imported one, from starting with the name of a branch or tag.
	NewIDsSpareRefs = V5
	// ProposalsStayApart keeps outsiders' bytes apart from the owner's through an undelete, a move, and the closing of one of
	// several pull requests that have them.
	ProposalsStayApart = V5
	// ProposalsFollowTheirFiles stops counting a proposed file once it is purged or released, and counts it again if that is undone.
	ProposalsFollowTheirFiles = V5
	// SquashesDropClosedPulls keeps an outsider's closed pull request from holding the history that a squash gives up.
	SquashesDropClosedPulls = V5
	// QuotasAreNotToldToOutsiders leaves the owner's quota out of the refusal of an outsider's commit.
	QuotasAreNotToldToOutsiders = V5
	// OpeningsAreRecorded keeps which version of a file a reader with no cookies has opened, and lets a gateway ask for all
	// of a path's earlier files: see package freshness. It also counts the squash of a pull request as a reassignment.
	OpeningsAreRecorded = V5
	// ReleasesNoteWhatStays records when a removed commit or page last shared an object that stays: see objects.Left.
	ReleasesNoteWhatStays = V5
	// UploadsEndVisibly has gateways say which commits are in the middle of an upload: see committing.Stage.
	UploadsEndVisibly = V6
	// TagsAreReleased lets a tag move in one step, and be protected for releases: see package releasing.
	TagsAreReleased = V6
	// PullsOutlastHistory lets a pull go on reading files that a squash or retention has given up: see files/givenup.go.
	PullsOutlastHistory = V6
	// EveryTryIsJudged asks for a commit again whenever it has been overtaken, and not only once: see committing/repeats.go.
	EveryTryIsJudged = V6
)

// What version 6 changed.
const (
	// NoResultDependsOnTheBuild finds the host in a node's address without package url, and sorts found backups stably.
	NoResultDependsOnTheBuild = V6
	// BundlesMayBePatched lets a bundle be stored as a patch, and records when each is first used: see storage/patched.go.
	BundlesMayBePatched = V6
	// BucketsExist lets a repository be a bucket, and a commit name a file by its Xet hash: see package buckets.
	BucketsExist = V6
	// SentBytesAwaitEachCommit keeps one push's commit from ending the care for the bytes that another has sent: see files/sent.go.
	SentBytesAwaitEachCommit = V6
)

// What version 7 changed.
const (
	// BatchesLandOnce keeps receipts for a bucket's batches, and judges each by them: see committing/batches.go.
	BatchesLandOnce = V7
	// FirstTriesUndoNothing notes when a file was recorded, which shows how late a batch can be: see buckets/firsttries.go.
	FirstTriesUndoNothing = V7
	// StepsLandOnce never commits a step again, whatever has gone since: see parts/repeats.go.
	StepsLandOnce = V7
	// UndosMakeNoReleases keeps an undo from making a tag that is protected for releases.
	UndosMakeNoReleases = V7
	// HiddenPatchesCountAsPlain has a purge report the whole size of a bundle that another repository has patched.
	HiddenPatchesCountAsPlain = V7
	// DroppedGenerationsAreInherited takes a generation back from another history's backup although this catalog has dropped it.
	DroppedGenerationsAreInherited = V7
	// FormerRecipesStay keeps a recipe that is replaced or deleted for as long as patches lean on its bundles: see files/former.go.
	FormerRecipesStay = V7
	// LostFilesAreSalvaged lets the leader move a lost file to new bundles, which have the chunks that were left: see files.HealFile.
	LostFilesAreSalvaged = V7
	// MirrorsKeepTheirNames refuses to move a mirror, and takes one that has another name all the same for an ordinary repository.
	MirrorsKeepTheirNames = V7
	// LossesPauseMirrors has gateways serve none of the upstream's names after a restore or an accepted loss: see repos/lostowners.go.
	LossesPauseMirrors = V7
	// PushesNoteUnchangedFiles records in a commit of `granary push` which files it sent unchanged: see revisions.Commit.
	PushesNoteUnchangedFiles = V7
	// LossesReassignNames counts a restore or an accepted loss as a change of every file: see freshness/losses.go.
	LossesReassignNames = V7
	// PathsAreForgottenApart keeps a bucket's forgotten path from counting against its other paths: see buckets/earlier.go.
	PathsAreForgottenApart = V7
	// MergesNeedTheirBase refuses a merge that would leave out changes from which its pull request started: see discussions/base.go.
	MergesNeedTheirBase = V7
	// StepsMakeTheirBranch lets a step name a branch that does not exist, which its commit then makes: see parts/branch.go.
	StepsMakeTheirBranch = V7
	// StepsFollowTheirBranch lets a step that deletes files be committed although its branch has moved on: see parts/deleting.go.
	StepsFollowTheirBranch = V7
	// FindingsAreKept stores what a gateway has found in a file's bytes, until the file's record is deleted.
	FindingsAreKept = V7
	// UploadsAreAnnounced decides by an upload's preuploads whether it has ended: see committing/announcements.go.
	UploadsAreAnnounced = V7
	// UndosRespectLaterReleases has an undo ask for force if its ref was deleted after later changes, and keeps a rollback
	// from returning to a release that was undone: see undoing/ref.go.
	UndosRespectLaterReleases = V7
	// SquashesKeepTheirSteps lets a step count as committed although its branch was moved and then squashed: see revisions/placings.go.
	SquashesKeepTheirSteps = V7
	// PullRequestsOpenOnce gives a request that is sent again the pull request that it has opened: see committing/repeats.go.
	PullRequestsOpenOnce = V7
	// SwapsOutliveLostCommands keeps a staged file readable if the command that made it a patch is lost: see storage/swapnotes.go.
	SwapsOutliveLostCommands = V7
	// UndosPassOverLostFiles revives a lost file after a gap, if some of its pieces show that no cleanup has deleted it.
	UndosPassOverLostFiles = V7
	// AnyUploadHeals heals a lost file with the same bytes in other chunks, and keeps the recipe that a healed file had.
	AnyUploadHeals = V7
	// MirrorsKeepTheirRevisions has a mirror remember every branch and tag that was read, for as long as its deletion can be undone.
	MirrorsKeepTheirRevisions = V7
	// ForwardMovesKeepHistory records that a branch was overwritten with one of its descendants: see freshness.Reassigned.
	ForwardMovesKeepHistory = V7
	// ExceptionsIgnoreCase also excepts a regular file from a rule for large files that matches it only where git ignores case.
	ExceptionsIgnoreCase = V7
	// UndosFollowTheirChange has an undo ask for force after any later change to its ref, wherever that led: see trash/refstates.go.
	UndosFollowTheirChange = V8
)

// What version 8 changed.
const (
	// StagersKeepTheFeed lets nodes call the routes of packages feed and catchup.
	StagersKeepTheFeed = V8
	// PiecesAreRecords lets a pull ask for a whole bundle's patch at once, and for lists of small pieces: see package pullpatch.
	PiecesAreRecords = V8
	// PatchesHaveReceipts lets a gateway ask stagers what they have hashed of pushed patches: see stager/hashrelay/receipt.go.
	PatchesHaveReceipts = V8
	// PatchesFormChains lets a patch lean on one that has an intermediate itself: see storage/intermediates.go.
	PatchesFormChains = V8
	// QueriesCanBeAwaited lets the leader hold an answer until it changes: see remote.Await.
	QueriesCanBeAwaited = V8
	// QueriesComeInBatches lets a burst of queries share a call: see remote.BatchMethod.
	QueriesComeInBatches = V8
	// PreparationsOutlastOutages judges no bundle again while the same nodes are down: see files.PrepareFiles.
	PreparationsOutlastOutages = V8
	// StepsSayIfTheyArePrepared spares their commits a command: see parts.Joined.
	StepsSayIfTheyArePrepared = V8
	// CommitsAreDeclared has each upload's commit record all the files that it named: see revisions/declared.go.
	CommitsAreDeclared = V8
	// HeadsHaveSteps tells followers the training step that a commit's title gives.
	HeadsHaveSteps = V8
	// BundlesHavePlanes lets an upload have frames of xet.BytePlanes, which are stored as they came.
	BundlesHavePlanes = V8
)
