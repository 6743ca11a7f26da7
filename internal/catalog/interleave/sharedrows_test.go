package interleave

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

// Two catalogs have the same node in different states, and a refused command changes it for a moment.
func TestSharedRowsBelongToOneStateAndCostTheSame(t *testing.T) {
	a, b := script(t), script(t)
	read := func(w *world) (n storage.Node, work catalog.Work) {
		v := catalog.NewView(w.batch)
		for _, id := range w.nodes() {
			storage.NodeByID(v, id)
		}
		return storage.NodeByID(v, 1), v.WorkDone()
	}
	before, firstCost := read(a)
	_, againCost := read(a)
	a.expect(firstCost == againCost && int(againCost) > len(a.nodes()), "reading cost %d, and then %d", firstCost, againCost)

	must(b, storage.NodesDoubted{IDs: []nodeID{1}})
	changed, _ := read(b)
	b.expect(changed.Starts == before.Starts+1, "a change did not show")

	_, err := do(a, storage.AddNodes{Nodes: []storage.Node{{Name: before.Name, Role: before.Role, URL: "http://moved"}, {Name: "not a name"}}})
	a.refused(err, catalog.Invalid)
	after, _ := read(a)
	a.expect(after == before, "the node is %+v, and was %+v", after, before)
}
