package stager

import (
	"slices"
	"testing"

	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/erasure"
	"granary/internal/shardio"
)

func TestHostIsBlamedForAShardThatCompactionCannotReadBack(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 30)
	g := r.Seal()
	damaged := shardio.Location(g, 20)
	r.Put(damaged, erasure.ShardLen(g.Ref))
	s := &Stager{Config: Config{Cluster: r.Cluster}, fleet: r.Disks.Shards()}
	var result leaderapi.Result
	if err := s.readBackWhole(r.Ctx, g, &result); err == nil || !slices.Equal(result.Unkept, []storage.Location{damaged}) {
		t.Fatalf("got %v, and the leader is told of %v", err, result.Unkept)
	}
}
