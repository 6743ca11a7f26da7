package control

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/must"
	"granary/internal/rpc"
)

// closed lists the operations that need the cluster's key on purpose.
var closed = strings.Fields(`
	Expire LetGoOfTags EndOldHolds HoldingTooMuch NoteDelivered PromiseTerms ForgetBundles RetireChunks MarkForsaken GiveUpPatches NoteRecoded DescribeFile NoteControls RestoreAdmin LapseGroupRoles OpenTrials AdvanceTrial ForgetCleanup
	Found RaiseVersion NoteRotation RaiseHostKeys GetHostKeys Release Sweep FinishCleanup NoteStored NoteAudit RenameDomains NoteSilences
	NoteFullHosts NoteAgendas NoteUnread NoteWork HealFile HealFromRepo ForgetRecipes NoteBackupDamage Withhold WithholdDefaults Suspend
	NodesBooted NodesLost NodesDoubted NodesVerified NodesSearched KeepUnexplained MarkPieces RestorePieces RecordListing JudgeShards
	BeginBackup FinishBackup AbandonBackup AdoptBackups AdoptLateBackups GiveUpLostCommands GetBackups SkipIDs MarkRestored NoteLoss AdoptPieces LeaveGap InheritGenerations RedoSwap FreeSwapped`)

// A command of forUsers that named no user would be open to every token.
func TestEachCommandForUsersNamesOne(t *testing.T) {
	for _, op := range forUsers {
		if _, named := actorOf(catalog.Request{Op: op, Args: catalog.Marshal(struct{}{})}.Decoded()); !named {
			t.Errorf("%s has no field By or User: move it to forOperators or permits", op)
		}
	}
}

func TestEveryOperationStatesItsRoles(t *testing.T) {
	open := slices.Concat(permits[rpc.Stager], permits[rpc.Gateway])
	for op := range catalog.Operations() {
		if slices.Contains(open, op) == slices.Contains(closed, op) {
			t.Errorf("who may ask for %s? Add it either to permits or forUsers in permits.go, or to closed here", op)
		}
	}
	for _, op := range slices.Concat(open, closed) {
		if catalog.Operations()[op] == nil {
			t.Errorf("there is no operation %s", op)
		}
	}
}

func TestEachRoleMayAskForWhatItsCodeNames(t *testing.T) {
	for _, role := range []rpc.Role{rpc.Stager, rpc.Gateway} {
		var source []byte
		must.Do(filepath.WalkDir(filepath.Join("..", string(role)), func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") && !strings.HasSuffix(filepath.Dir(path), "test") {
				source = append(source, must.Get(os.ReadFile(path))...)
			}
			return err
		}))
		for op, args := range catalog.Operations() {
			if bytes.Contains(source, []byte(args.String()+"{")) && !slices.Contains(permits[role], op) {
				t.Errorf("a %s asks for %s, which its key does not open", role, op)
			}
		}
	}
}

func TestLinkingALoginAndScopingATokenNeedThatUsersToken(t *testing.T) {
	gateway := rpc.Party{Name: "gateway-0", Role: rpc.Gateway}
	for op, command := range map[string]any{
		"SignIn": accounts.SignIn{LinkTo: 7}, "CreateScopedToken": repos.CreateScopedToken{Token: accounts.CreateToken{By: 7}},
	} {
		r := catalog.Request{Op: op, Args: catalog.Marshal(command)}
		if actor, _ := actorOf(r.Decoded()); !forUser(gateway, r) || actor != 7 {
			t.Errorf("%s is open to a gateway without the token of user 7", op)
		}
	}
}
