package e2e

import (
	"testing"

	"granary/internal/control/leaderapi"
)

func TestAuditReadsEachShardOnce(t *testing.T) {
	c := start(t)
	placed(t, c)
	read := func(op string) float64 {
		return metric(t, c.Nodes("stager"), `granary_shard_bytes_total{op="`+op+`"}`)
	}
	sound(t, c)
	if stored := float64(fullStatus(t, c).UniqueBytes); read("check") < 3*stored || read("get") > 0 {
		t.Errorf("to check %.0f bytes, stagers read %.0f of whole shards and then %.0f more", stored, read("check"), read("get"))
	}
	awaitStatus(t, c, func(s leaderapi.Status) bool { return s.UnauditedAgeSeconds > 0 })
}
