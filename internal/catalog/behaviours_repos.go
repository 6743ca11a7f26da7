package catalog

// What version 2 changes in repositories and accounts.
const (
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
	// IdleCopiesAreAbandoned gives up a duplicate when it stops taking steps or its source changes, and not a day after it began.
	IdleCopiesAreAbandoned = V2
	// LargeFilesGetRules lets commits add rules to .gitattributes, and keeps those from counting against limits or causing conflicts.
	LargeFilesGetRules = V2
	// ApprovalsAreLimitedPerUser limits the device logins that wait for each user, and not for the whole hub.
	ApprovalsAreLimitedPerUser = V2
)

// What version 3 changes in repositories and accounts.
const (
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
