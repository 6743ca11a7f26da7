package backup_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/control/consensus"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/piece"
)

func take(ctx context.Context, r *upkeeptest.Rig, check func(context.Context) error) error {
	must.Do(r.Cluster.Refresh(ctx))
	keys := func() []backup.Key { return []backup.Key{backup.KeyOf(r.Control.Secret)} }
	_, err := backup.NewWriter(backup.Config{Keys: keys, Cluster: r.Cluster, View: r.Control.Snapshot, Check: check, GCGrace: time.Hour}).Take(ctx)
	return err
}

// keptAfterAnother takes a backup, as the next leader would, and counts those that the catalog then keeps.
func keptAfterAnother(r *upkeeptest.Rig) int {
	must.Do(take(r.Ctx, r, context.Context.Err))
	return len(must.Get(remote.Read(r.Ctx, r.Cluster, storage.GetBackups{})).Kept)
}

func TestAnInterruptedBackupIsKeptIfAHostHasItsIndex(t *testing.T) {
	r := upkeeptest.NewRig(t, 32, 32)
	ctx, interrupt := context.WithCancel(r.Ctx)
	defer interrupt()
	ofAnIndex := fmt.Sprintf("-%016x-", uint64(backup.Reserved)) // A shard that a spare has overtaken may come at any time.
	var indexing atomic.Bool
	host := upkeeptest.InOrder(0)
	r.Intercept(t, host, func(w http.ResponseWriter, req *http.Request) bool {
		if req.Method != http.MethodPut || !strings.Contains(req.URL.Path, ofAnIndex) || !indexing.Swap(false) {
			return false
		}
		mux := http.NewServeMux()
		r.Stores[host].Register(mux)
		mux.ServeHTTP(w, req)
		interrupt()
		return true
	})
	if err := take(ctx, r, func(context.Context) error { indexing.Store(true); return nil }); err == nil || ctx.Err() == nil {
		t.Fatalf("the backup was not interrupted: %v", err)
	}
	if kept := keptAfterAnother(r); kept != 2 {
		t.Errorf("the catalog keeps %d backups, and a restore would find 2", kept)
	}
}

func TestALeaderThatDiffersLeavesNoBackup(t *testing.T) {
	r := upkeeptest.NewRig(t, 32, 32)
	if err := take(r.Ctx, r, func(context.Context) error { return consensus.ErrDiffers }); !errors.Is(err, consensus.ErrDiffers) {
		t.Fatalf("the backup ended with %v", err)
	}
	if kept := keptAfterAnother(r); kept != 1 {
		t.Errorf("the catalog keeps %d backups", kept)
	}
}

func TestARestorePassesOverAnIndexThatHasOutlivedItsShards(t *testing.T) {
	r := upkeeptest.NewRig(t, 32, 32)
	keys := func() []backup.Key { return []backup.Key{backup.KeyOf(r.Control.Secret)} }
	must.Do(take(r.Ctx, r, context.Context.Err))
	must.Do(take(r.Ctx, r, context.Context.Err))
	kept := must.Get(remote.Read(r.Ctx, r.Cluster, storage.GetBackups{})).Kept
	restore := backup.Restore{Secret: r.Control.Secret, Keys: keys, Progress: t.Logf}
	hosts, newest := piece.Client{RPC: r.Cluster.RPC}, piece.Range{FromGen: backup.Reserved | kept[1].ID, ToGen: backup.Reserved | (kept[1].ID + 1)}
	for _, host := range r.Cluster.Roster().WithRole(storage.Host) {
		restore.Hosts = append(restore.Hosts, host.Peer())
		for _, p := range must.Get(hosts.List(r.Ctx, host.Peer(), newest)).Pieces {
			if isShard := p.Name.Attempt != backup.Reserved; isShard {
				must.Do(hosts.Delete(r.Ctx, host.Peer(), []piece.Name{p.Name}))
			}
		}
	}
	restore.Dir = t.TempDir()
	if b, err := restore.Run(r.Ctx); b.ID != kept[0].ID { // the rig's catalog can be read back, but is no control node's
		t.Errorf("the restore took backup %d, and not %d: %v", b.ID, kept[0].ID, err)
	}
}
