package recode

import (
	"testing"

	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

func TestABaseIsToppedUpAgainIfAnotherHostGoesDownMeanwhile(t *testing.T) {
	for _, c := range []struct {
		name       string
		hostsDown  int // each goes down during the top-up for the one before
		stuck      []uint64
		wantTopUps int
		want       storage.Standing
	}{
		{"a whole base", 0, nil, 0, storage.Safe},
		{"one host", 1, nil, 1, storage.Safe},
		{"three in a row", 3, nil, 3, storage.Safe},
		{"hosts without end", 100, nil, topUpRounds, storage.Exposed},
		{"no room for the shards", 3, []uint64{7}, 1, storage.Exposed},
	} {
		topUps := 0
		bases, err := topUpUntilWhole(func() (map[xet.Hash]storage.Bundle, error) {
			base := storage.Bundle{Ref: bundle.Ref{Gen: 7}, Health: storage.Health{Shards: storage.Shards}}
			base.Reach.Exposed = topUps < c.hostsDown
			return map[xet.Hash]storage.Bundle{{}: base}, nil
		}, func(short map[uint64]storage.Bundle) ([]uint64, error) {
			topUps += len(short)
			return c.stuck, nil
		})
		if got := bases[xet.Hash{}].Standing(); err != nil || topUps != c.wantTopUps || got != c.want {
			t.Errorf("%s: %d top-ups gave the standing %v, and %v", c.name, topUps, got, err)
		}
	}
}
