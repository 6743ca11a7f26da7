package backup

import (
	"net/http"
	"slices"
	"sync"
	"testing"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/must"
	"granary/internal/rpc"
)

// A new leader answers queries before its first command has left a gap.
func TestABackupWaitsForTheSearchAfterAGapThatItDidNotSee(t *testing.T) {
	control := remotetest.New(t)
	direct := control.Client(t, "control-1")
	leaveGap := sync.OnceFunc(func() { must.Get(remote.Do(t.Context(), direct, storage.LeaveGap{Era: 1})) })
	leader := control.Serve(t, "control-0", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == string(remote.ProposeMethod) {
			leaveGap()
		}
		control.Mux.ServeHTTP(w, r)
	}))
	client := remotetest.Dial(t, rpc.NewClient(control.Secret, "control-0"), leader)
	_, err := NewWriter(Config{Keys: only(KeyOf(control.Secret)), Cluster: client, View: control.Snapshot}).Take(t.Context())
	// The backup cannot be finished, because there are no hosts.
	if state := must.Get(remote.Read(t.Context(), direct, storage.GetBackups{})); state.Latest == 0 {
		t.Errorf("no backup was begun: %v", err)
	}
}

func TestASearchForgetsNoBackupThatSilentHostsMayHave(t *testing.T) {
	key := KeyOf(rpc.NewSecret())
	s, _ := indexHosts(t, 1, only(key), map[uint64][]byte{2: []byte("damaged"), 3: sealedIndex(3, key)})
	s.openIndexes(t.Context())
	for silent, want := range map[int][]uint64{storage.ShardsNeeded - 1: {2}, storage.ShardsNeeded: {1, 2}} {
		if got := idsOf(s.unopened([]storage.Backup{{ID: 1}, {ID: 2}, {ID: 3}}, silent)); !slices.Equal(got, want) {
			t.Errorf("with %d silent hosts, backups %v count as there, and not %v", silent, got, want)
		}
	}
}
