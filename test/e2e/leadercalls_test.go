package e2e

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/format/recipe"
	"granary/test/cluster"
)

func TestARecipesTablesShareTheirLookups(t *testing.T) {
	c := start(t)
	p, gateways, another := patchingByHand(t, c, files.PrepareFrom)
	next, h := another()
	must(t, h.send(t, gateways))
	h.commit(p, next)
	await(t, c, cluster.Drained)
	must(t, c.Sim("drop-caches"))
	lookups := func() float64 {
		return metric(t, c.Nodes("control"), `granary_catalog_request_seconds_count{op="GetGenerations"}`)
	}
	before := lookups()
	made, err := p.hub(repo).Recipes(t.Context(), recipe.Request{Files: []string{fmt.Sprintf("%x", sha256.Sum256(next))}})
	must(t, err)
	if n, bundles := int(lookups()-before), len(made[0].Bundles); n >= bundles {
		t.Errorf("the tables of %d bundles took %d lookups", bundles, n)
	}
}
