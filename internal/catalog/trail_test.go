package catalog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/auditlog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/trees"
)

// unaudited gives the reasons why commands leave no audit entry.
var unaudited = map[string][]string{
	"it is part of an upload or a copy, which changes nothing that anyone sees until an audited command ends it": {
		"OpenUpload", "RecordUpload", "RecordFiles", "PrepareFiles", "DemandTopUps", "IndexFiles", "ForgetBundles", "NewUserEpoch", "AbandonDuplicate",
		"AnnouncePart", "SendPart", "ConfirmPart", "WithdrawPart", "FailParts"},
	"it writes no row, and records its own entry":                {"NoteControls"},
	"it notes a read, and changes nothing that anyone sees":      {"NoteListing", "NoteOpening", "NoteFetch", "AskAgainAbout", "Announce", "NoteAnswered", "NoteFindings", "NoteStored"},
	"it gives no access until ClaimDevice, which is audited":     {"ApproveDevice"},
	"it only keeps a private repository so":                      {"KeepPrivate"},
	"it only keeps track of a mirror, whose commits are audited": {"ClaimMirror", "NoteMirror"},
	"it clears away what an audited command has given up":        {"Release", "Reclaim", "LetGoOfTags", "EndOldHolds", "ForgetHolders", "ContinuePurge", "HelpPurges", "Sweep", "FinishCleanup", "ForgetCleanup", "AbandonUndo", "RetireChunks", "RecordCompaction"},
	"it moves, checks or repairs pieces, and changes no file": {
		"OpenAttempts", "CloseAttempts", "RecordPieces", "MarkPieces", "RestorePieces", "RecordListing", "JudgeShards", "NoteAudit",
		"AdoptPieces", "InheritGenerations", "RedoSwap", "FreeSwapped", "NodesDoubted", "NodesVerified", "NodesSearched", "KeepUnexplained", "NoteSilences",
		"OpenTrials", "AdvanceTrial", "NoteFullHosts", "NoteAgendas", "NoteUnread", "NoteBackupDamage", "RecordPack", "MarkForsaken", "GiveUpPatches", "NoteRecoded",
		"HealFile", "HealFromRepo"},
	"it is the hub's own bookkeeping": {
		"RaiseVersion", "NoteDelivered", "PromiseTerms", "DescribeFile", "SkipIDs", "BeginBackup", "FinishBackup", "AbandonBackup", "AdoptBackups", "AdoptLateBackups",
		"NoteWork", "NoteLoss", "ForgetRecipes"},
}

func TestEveryCommandIsAuditedOrSaysWhyNot(t *testing.T) {
	commands := catalog.Commands()
	for _, names := range unaudited {
		for _, name := range names {
			if audited, known := commands[name]; audited || !known {
				t.Errorf("%s is listed as unaudited, but is audited or is no command", name)
			}
			delete(commands, name)
		}
	}
	for name, audited := range commands {
		if !audited {
			t.Errorf("%s needs an Audit method (see catalog.Audited), or a reason in `unaudited`", name)
		}
	}
}

// trail reads every page, and gives the oldest entry first.
func trail(r *catalogtest.Rig, q auditlog.ReadTrail) (lines []string) {
	for q.Type = repos.Model; ; {
		page := catalogtest.Ask(r, q)
		for _, e := range page.Entries {
			lines = append(lines, strings.TrimSpace(fmt.Sprint(e.User, " ", e.Action, " ", e.Repo)))
		}
		q.Before = page.Next
		if page.Next == 0 {
			slices.Reverse(lines)
			return lines
		}
	}
}

func wantTrail(t *testing.T, r *catalogtest.Rig, q auditlog.ReadTrail, want ...string) {
	t.Helper()
	if got := trail(r, q); !slices.Equal(got, want) {
		t.Errorf("%+v:\n got %q\nwant %q", q, got, want)
	}
}

func TestTrailFollowsARepositoryAndIsReadOnlyByItsAdmins(t *testing.T) {
	r := catalogtest.New(t)
	ann, bob := r.NewUser("ann"), r.NewUser("bob")
	id := catalogtest.Do(r, lifecycle.CreateRepo{User: ann, Type: repos.Model, Name: "ann/a"}).ID
	commit := committing.MakeCommit{User: ann, Repo: id, Summary: "one", Changes: []trees.Change{r.Put(id, "f", trees.Inline, "1")}}
	catalogtest.Do(r, commit)
	catalogtest.Do(r, commit) // changes nothing
	catalogtest.Refuses(r, catalog.Forbidden, lifecycle.DeleteRepo{User: bob, Repo: id})
	r.Now = r.Now.Add(48 * time.Hour)
	catalogtest.Do(r, lifecycle.MoveRepo{User: ann, Repo: id, To: "ann/b"})
	if _, err := (auditlog.ReadTrail{User: bob, Type: repos.Model, Repo: "ann/b"}).Run(r.View()); catalog.CodeOf(err) != catalog.Forbidden {
		t.Errorf("a reader asked for the trail and got %v", err)
	}
	catalogtest.Do(r, lifecycle.DeleteRepo{User: ann, Repo: id})

	all := []string{"ann repo.create ann/a", "ann commit ann/a", "ann repo.move ann/b", "ann repo.delete ann/b"}
	for _, reader := range []catalog.UserID{ann, r.Admin} {
		wantTrail(t, r, auditlog.ReadTrail{User: reader, Repo: "ann/a"}, all...)
		wantTrail(t, r, auditlog.ReadTrail{User: reader, Repo: "ANN/B"}, all...)
		wantTrail(t, r, auditlog.ReadTrail{User: reader, Actor: "ann", Since: r.Now}, all[2:]...)
		wantTrail(t, r, auditlog.ReadTrail{User: reader, Actor: "ann", Until: r.Now.Add(-time.Second)}, all[:2]...)
		wantTrail(t, r, auditlog.ReadTrail{User: reader, Repo: "ann/b", Actor: "bob"})
	}
	wantTrail(t, r, auditlog.ReadTrail{User: bob}, "admin user.add")
	wantTrail(t, r, auditlog.ReadTrail{})
	if _, err := (auditlog.ReadTrail{User: bob, Type: repos.Model, Repo: "ann/b"}).Run(r.View()); catalog.CodeOf(err) != repos.RepoNotFound {
		t.Errorf("a stranger asked about a deleted repository and got %v", err)
	}
	catalogtest.Do(r, lifecycle.CreateRepo{User: ann, Type: repos.Model, Name: "ann/b"})
	wantTrail(t, r, auditlog.ReadTrail{User: ann, Repo: "ann/b"}, all[2], all[3], "ann repo.create ann/b")
}

func TestAFloodPushesOutOnlyItsOwnUsersEntriesOfItsOwnKind(t *testing.T) {
	const kept = auditlog.TrailPage + 50
	defer catalog.KeepActs(kept)()
	r := catalogtest.New(t)
	ann, id := r.NewUser("ann"), r.NewRepo("admin/model")
	r.Commit(id, r.Put(id, "f", trees.Inline, "1"))
	catalogtest.Do(r, lifecycle.CreateRepo{User: ann, Type: repos.Model, Name: "ann/a"})
	catalogtest.Do(r, accounts.CreateToken{By: ann, User: "ann", Hash: accounts.HashToken("pushed out")})
	want := trail(r, auditlog.ReadTrail{User: r.Admin})
	want = append(want[:len(want)-1], slices.Repeat([]string{"ann discussion.open admin/model"}, kept)...)
	for range 2*kept + 7 {
		catalogtest.Do(r, discussions.OpenDiscussion{User: ann, Repo: id, Title: "a flood"})
	}
	wantTrail(t, r, auditlog.ReadTrail{User: r.Admin}, want...)
	if got := len(trail(r, auditlog.ReadTrail{User: r.Admin, Repo: "admin/model"})); got != kept+2 {
		t.Errorf("the repository has %d entries, want %d", got, kept+2)
	}
}
