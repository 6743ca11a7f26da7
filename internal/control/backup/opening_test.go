package backup

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// indexHosts returns the claims of hosts that each list all these indexes, and a count of the reads. They fail to give a nil one.
func indexHosts(t *testing.T, hosts int, keys Keys, sealed map[uint64][]byte) (*claims, *atomic.Int64) {
	control, reads := remotetest.New(t), new(atomic.Int64)
	client := rpc.NewClient(control.Secret, "control-0")
	t.Cleanup(client.Close)
	s := newClaims(piece.Client{RPC: client}, keys)
	serve := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reads.Add(1)
		for id, index := range sealed {
			if index != nil && r.URL.Path == piece.PiecePath+indexName(id).String() {
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(index))
				return
			}
		}
		http.NotFound(w, r)
	})
	for i := range hosts {
		peer := control.Serve(t, fmt.Sprint("host-", i), serve)
		s.asked[peer.Name] = true
		for id, index := range sealed {
			host := storage.Node{ID: catalog.NodeID(i + 1), Name: peer.Name, URL: peer.URL}
			s.pieces[indexName(id)] = append(s.pieces[indexName(id)], claim{host, max(int64(len(index)), 1)})
		}
	}
	return s, reads
}

func sealedIndex(id uint64, key Key) []byte {
	return index{Backup: storage.Backup{ID: id}}.seal(only(key))
}

func TestIndexesOfOtherKeysHideNoBackupAndHoldUpNoSearch(t *testing.T) {
	current, retired, foreign := KeyOf(rpc.NewSecret()), KeyOf(rpc.NewSecret()), KeyOf(rpc.NewSecret())
	sealed := map[uint64][]byte{1: sealedIndex(1, current), 2: sealedIndex(2, current), 3: sealedIndex(3, current)}
	for id := uint64(100); id < 110; id++ {
		sealed[id], sealed[id+10] = sealedIndex(id, retired), sealedIndex(id+10, foreign)
	}
	for _, hosts := range []int{1, 40} {
		s, reads := indexHosts(t, hosts, only(current, Key{Key: retired.Key, Retired: time.Now(), LastID: 3}), sealed)
		s.openIndexes(t.Context())
		if !slices.Equal(s.ids(), []uint64{1, 2, 3}) || len(s.unread) != 20 || reads.Load() > 3+20*storage.Shards {
			t.Errorf("%d reads of %d hosts opened %v, and not %d others", reads.Load(), hosts, s.ids(), len(s.unread))
		}
		if slices.ContainsFunc(s.unread, unreadIndex.overlooked) {
			t.Errorf("a search would wait for one of %v", s.unread)
		}
		if x, err := (Restore{Progress: t.Logf}).choose(s); x.ID != 3 || err != nil {
			t.Errorf("a restore chooses %d: %v", x.ID, err)
		}
	}
}

func TestAHostThatMakesUpIndexesIsSoonSkipped(t *testing.T) {
	sealed := map[uint64][]byte{}
	for id := range uint64(1000) {
		sealed[id+1] = []byte("noise")
	}
	s, reads := indexHosts(t, 1, only(KeyOf(rpc.NewSecret())), sealed)
	s.openIndexes(t.Context())
	if reads.Load() > int64(hostPatience/leastCostOfACopy) {
		t.Errorf("it was asked %d times", reads.Load())
	}
}

func TestARestoreDoesNotPassOverANewerBackupThatItCannotRead(t *testing.T) {
	key := KeyOf(rpc.NewSecret())
	for unread, refuses := range map[uint64]bool{4: false, 6: true} {
		s, _ := indexHosts(t, 1, only(key), map[uint64][]byte{5: sealedIndex(5, key), unread: nil})
		s.openIndexes(t.Context())
		var said strings.Builder
		r := Restore{Progress: func(format string, args ...any) { fmt.Fprintf(&said, format, args...) }}
		if _, err := r.choose(s); (err != nil) != refuses || !strings.Contains(said.String(), fmt.Sprint("backup ", unread)) {
			t.Errorf("with backup %d unread it says %q: %v", unread, &said, err)
		}
		r.ID = 5
		if x, err := r.choose(s); x.ID != 5 || err != nil {
			t.Errorf("asked for backup 5, it chooses %d: %v", x.ID, err)
		}
	}
}
