package control

import (
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

// permits lists the commands and queries that a stager or gateway may send with a key of its own.
// Every other one needs the cluster's key.
var permits = map[rpc.Role][]string{
	rpc.Stager: strings.Fields(`AddNodes ListNodes ListChanges GetMeta GetGenerations FilterGone GetLastPurges GetLastCleanup
		OpenUpload OpenAttempts CloseAttempts RecordPieces RecordCompaction FilterCondemned
		RecordPack GetBundles GetLineage GetIntermediates DemandTopUps`),
	rpc.Gateway: slices.Concat(forUsers, forOperators, strings.Fields(`
		ListNodes ListChanges GetNames GetMeta
		OpenUpload RecordUpload OpenAttempts CloseAttempts RecordPieces FilterCondemned GetBundles GetGenerations
		GetUserEpoch NewUserEpoch GetPartState GetRollCall GetStepReuse GetJoinedParts
		RecordFiles PrepareFiles DemandTopUps IndexFiles NoteFindings GetFile GetGivenUpFile GetGivenUpEntry GetFormerRecipe WantedAgain KnownFiles WeakBundles LostFiles NewHashes

		NoteListing LastListing NoteOpening NoteFetch GetOpening LastReadable HasSentFiles
		GetRepo ListRepos GetAccess AbandonDuplicate ListRefs Resolve GetHead GetTag MayCommit FindExposure GetReplaced LastReassigned Diff CompareCommits
		Stat GetPaths ListTree GetBlob HeadFiles History LastCommits ListHeads ReadPages AddedFiles FindFiles FindChunk MayUseSingles HasHad
		GetBuckets ListBucket GetBucketPaths GetEarlierInBucket RecentInBucket FindByHash
		ListLargeFiles GetLargeFiles ContinuePurge HelpPurges FinishedUndo ListDiscussions GetDiscussion
		ReadTrail ListUndoable AbandonUndo ListProtections ListWebhooks HistoryRoots GetRule GetQuota ListQuotas GetRemovals FindUndo FirstRemoved FilterGone GetLastCleanup

		GetMirror ListUnusedMirrors MayLackOwners
		GetAccount ListAccounts RevokeSecrets ListTokens Identify KnownTokens ClaimDevice DeviceAnswered ApprovalSerial NameScopes ListGroups SignIn IsPrivateName CheckNaming MayBePublished`)),
}

// These commands of a gateway also need a user's token: see users.go.
var (
	forUsers = strings.Fields(`
		CreateRepo DeleteRepo MoveRepo SetPrivate KeepPrivate BeginDuplicate ContinueDuplicate
		CreateRef DeleteRef SetBranch ReleaseTag AskAgainAbout Announce NoteAnswered MakeCommit Squash Reclaim Merge Purge DropFiles PurgeChecked BeginPurge ForgetHolders ForgetTags OpenDiscussion Discuss EditComment
		CreateBucket DescribeBucket BucketBatch
		Undo Protect SetRule SetQuota AddWebhook RemoveWebhook
		ClaimMirror NoteMirror DropMirror ConfirmOwners
		AddAccount SetMember CreateToken CreateScopedToken RevokeToken ApproveDevice
		AnnouncePart SendPart ConfirmPart WithdrawPart CommitParts FailParts
		SetDisabled SetOperator SetPrivateByDefault SetLogin SetGroup HandOver Republish ReleaseDefaults Reinstate`)
	forOperators = strings.Fields(`AddNodes DrainNode RemoveNode`) // these name no user, so the leader checks that the token is an operator's
)

// mayAsk refuses an operation that is not for the caller's role.
func mayAsk(from rpc.Party, op string) error {
	if from.Role != rpc.Control && !slices.Contains(permits[from.Role], op) {
		return from.Forbid("ask the catalog for %.64s", op)
	}
	return nil
}

// permit refuses a command that is not for the caller's role. Otherwise it returns
// the command, without any part that the role must not be able to ask for.
func (n *Node) permit(v *catalog.View, from rpc.Party, r catalog.Request) (catalog.Request, error) {
	if err := mayAsk(from, r.Op); err != nil || from.Role == rpc.Control {
		return r, err
	}
	switch r.Op {
	case "AddNodes":
		c, _ := r.Decoded().(storage.AddNodes)
		return r, n.mayAdd(v, from, c.Nodes)
	case "RecordUpload":
		c, _ := r.Decoded().(storage.RecordUpload)
		return r, onlyCopies(from, c.Receipts)
	case "RecordPieces":
		if c, ok := r.Decoded().(storage.RecordPieces); ok && from.Role == rpc.Gateway {
			for _, o := range c.Outcomes {
				if err := onlyCopies(from, o.Receipts); err != nil {
					return r, err
				}
				spareRecordedCopies(v, o)
			}
			r.Args = catalog.Marshal(c)
		}
	}
	return r, nil
}

func onlyCopies(from rpc.Party, receipts []storage.Receipt) error {
	if slices.ContainsFunc(receipts, func(r storage.Receipt) bool { return r.Index != storage.CopyIndex }) {
		return from.Forbid("record a shard")
	}
	return nil
}

// spareRecordedCopies voids each receipt that would displace a good staged copy. Otherwise a gateway
// could have that copy deleted, by claiming to have written another in its place.
func spareRecordedCopies(v *catalog.View, o storage.Outcome) {
	g, _ := storage.GenerationByID(v, o.Gen)
	for i, r := range o.Receipts {
		if slices.ContainsFunc(g.Copies, func(p storage.Piece) bool { return p.Node == r.Node && storage.NodeByID(v, p.Node).Proves(p) }) {
			o.Receipts[i].BootID = 0
		}
	}
}

// mayAdd lets a node add itself, and a gateway add or move hosts for an operator.
//
// The leader sends a node's token to whatever address the catalog has, and only TLS makes the node prove its name
// first. So a gateway must not give a host another role's name, or an address without TLS where TLS is the rule.
func (n *Node) mayAdd(v *catalog.View, from rpc.Party, nodes []storage.Node) error {
	known, err := storage.ListNodes{}.Run(v)
	if err != nil {
		return err
	}
	plain := func(url string) bool { return !strings.HasPrefix(url, "https://") }
	hosts := slices.DeleteFunc(known, func(k storage.Node) bool { return k.Role != storage.Host })
	for _, in := range nodes {
		mayBePlain := slices.ContainsFunc(hosts, func(h storage.Node) bool { return plain(h.URL) }) &&
			!slices.ContainsFunc(hosts, func(h storage.Node) bool { return h.Name == in.Name && !plain(h.URL) })
		switch {
		case in.Name == from.Name && rpc.Role(in.Role) == from.Role:
		case from.Role != rpc.Gateway || in.Role != storage.Host || rpc.RoleOf(in.Name) != rpc.Host || in.BootID != 0:
			return from.Forbid("add %.64q as a %.16s", in.Name, in.Role)
		case plain(in.URL) && !mayBePlain && !slices.ContainsFunc(n.controls, func(p rpc.Peer) bool { return plain(p.URL) }):
			return from.Forbid("give %.64q an address without TLS in a cluster that uses TLS", in.Name)
		}
	}
	return nil
}
