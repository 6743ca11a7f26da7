package stager

import (
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/shardio"
)

func TestHostIsBlamedForAShardThatCompactionCannotReadBack(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 30)
	g := r.Seal()
	damaged := shardio.Location(g, 20)
	r.Put(damaged, erasure.ShardLen(g.Ref))
	s := &Stager{Config: Config{Cluster: r.Cluster}, fleet: r.Disks.Shards()}
	var result leaderapi.Result
	if _, err := s.readBackWhole(r.Ctx, g, &result); err == nil || !slices.Equal(result.Unkept, []storage.Location{damaged}) {
		t.Fatalf("got %v, and the leader is told of %v", err, result.Unkept)
	}
}

func TestCompactionGoesRoundAHostThatRefusesLongReads(t *testing.T) {
	r := upkeeptest.NewRig(t, 31, 31)
	g, stored := smallBundle(r)
	roster := r.Picture().Roster
	thirty := remote.NewRoster(roster.WithRole(storage.Host)[:storage.Shards], 0)
	wrote := must.Get(shardio.NewWithRoster(r.Cluster.RPC, func() *remote.Roster { return thirty }).Place(r.Ctx, g, g.Ref.Gen, stored, nil))
	s := &Stager{Config: Config{Cluster: r.Cluster}}
	refused := shardio.Location(s.withShards(g, wrote.Receipts), 20)
	r.Intercept(t, refused.Node, func(w http.ResponseWriter, req *http.Request) bool {
		whole := strings.HasPrefix(req.Header.Get("Range"), "bytes=0-")
		if whole {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return whole
	})
	s.fleet = r.Disks.Shards()
	var result leaderapi.Result
	must.Do(s.confirm(r.Ctx, storage.Generation{}, g, &wrote, &result))
	shards := shardio.Locations(s.withShards(g, wrote.Receipts))
	if len(wrote.Receipts) != storage.Shards || len(shards) != storage.Shards || shards[20].Node == refused.Node {
		t.Errorf("the shards are at %v", shards)
	}
	if !slices.Contains(wrote.Strays, refused) || len(result.Unkept) > 0 {
		t.Errorf("the strays are %v, and the leader is told of %v", wrote.Strays, result.Unkept)
	}
}

func TestCompactionAcceptsAnUnreadShardOnlyIfItsHostRefusesTheOldOneToo(t *testing.T) {
	for name, c := range map[string]struct {
		refusing   int
		oldRefused bool
		accepted   bool
	}{
		"one host refuses both":      {1, true, true},
		"it gives the old shard":     {1, false, false},
		"too many hosts refuse both": {mostUnconfirmed + 1, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := upkeeptest.NewRig(t, 30, 30)
			old := r.Seal()
			g, stored := smallBundle(r)
			wrote := must.Get(r.Disks.Shards().Place(r.Ctx, g, g.Ref.Gen, stored, nil))
			s := &Stager{Config: Config{Cluster: r.Cluster}}
			oldShards := shardio.Locations(old)
			// Data shards come first, and without one of those the bundle has to be decoded for the comparison.
			for _, refused := range shardio.Locations(s.withShards(g, wrote.Receipts))[:c.refusing] {
				at := oldShards[slices.Index(upkeeptest.HostsOf(old), refused.Node)]
				r.Intercept(t, at.Node, func(w http.ResponseWriter, req *http.Request) bool {
					refused := req.Method == http.MethodGet && strings.HasPrefix(req.URL.Path, "/v1/pieces/") &&
						(c.oldRefused || !strings.HasSuffix(req.URL.Path, piece.NameAt(at).String()))
					if refused {
						w.WriteHeader(http.StatusServiceUnavailable)
					}
					return refused
				})
			}
			s.fleet = r.Disks.Shards()
			var result leaderapi.Result
			if err := s.confirm(r.Ctx, old, g, &wrote, &result); (err == nil) != c.accepted || len(wrote.Receipts) != storage.Shards {
				t.Errorf("got %v, with %d receipts", err, len(wrote.Receipts))
			}
		})
	}
}

// smallBundle returns a generation of one chunk that is on no host yet, and its bytes.
func smallBundle(r *upkeeptest.Rig) (storage.Generation, []byte) {
	frame := []byte(rand.Text())
	hash := xet.ChunkHash(frame)
	table := bundle.Table(nil).Append(hash, frame, frame)
	gen := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{Hash: hash})).Gen
	return storage.Generation{Ref: table.Ref(gen, hash), Key: [32]byte{1}}, append(frame, table...)
}
