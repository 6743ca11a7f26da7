package control

import (
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/rpc"
)

// closed lists the operations that need the cluster's key on purpose.
var closed = strings.Fields(`
	Found RaiseVersion NoteRotation RaiseHostKeys GetHostKeys Release Reclaim Sweep FinishCleanup NoteAudit RenameDomains NoteSilences
	NodesBooted NodesLost NodesDoubted NodesVerified NodesSearched KeepUnexplained MarkPieces RestorePieces RecordListing JudgeShards
	BeginBackup FinishBackup AbandonBackup AdoptBackups GetBackups SkipIDs MarkRestored AdoptPieces LeaveGap InheritGenerations`)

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
	for _, op := range catalog.Operations() {
		if slices.Contains(open, op) == slices.Contains(closed, op) {
			t.Errorf("who may ask for %s? Add it either to permits or forUsers in permits.go, or to closed here", op)
		}
	}
	for _, op := range slices.Concat(open, closed) {
		if !slices.Contains(catalog.Operations(), op) {
			t.Errorf("there is no operation %s", op)
		}
	}
}
