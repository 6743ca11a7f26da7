package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/erasure"
	"granary/internal/store"
)

// window is how many generations are compared with the inventories at a time.
const window = 8192

// Apply runs a command on a catalog that no node is serving yet.
func Apply[R any](db *pebble.DB, cmd catalog.Command[R]) (out R, _ error) {
	entry := catalog.Entry{Request: catalog.NewRequest(cmd), After: catalog.NewView(db).Meta().Step, Time: time.Now().UTC()}
	rand.Read(entry.ID[:])
	b := db.NewIndexedBatch()
	defer b.Close()
	var reply catalog.Reply
	if err := cmp.Or(catalog.Unmarshal(catalog.Machine{}.Apply(b, 0, catalog.Marshal(entry)), &reply), b.Commit(pebble.NoSync)); err != nil {
		return out, err
	}
	return catalog.Result[R](reply)
}

// adopt brings the restored catalog in line with what hosts and stagers hold now.
// Since the backup, staged bundles were placed and shards were rebuilt elsewhere.
// The catalog would take those pieces for strays and delete the only ones there are.
func (r Restore) adopt(ctx context.Context, db *pebble.DB, out *Restored) error {
	nodes, err := r.rollCall(ctx, db)
	if err != nil {
		return err
	}
	for from := uint64(0); ; {
		var gens []catalog.Generation
		for g := range catalog.NewView(db).Generations(from) {
			if gens = append(gens, g); len(gens) == window {
				break
			}
		}
		if len(gens) == 0 {
			return nil
		}
		span := store.Range{FromGen: from, ToGen: gens[len(gens)-1].Ref.Gen + 1}
		held, errs := make([][]store.Info, len(nodes)), make([]error, len(nodes))
		each(nodes, func(i int, n catalog.Node) {
			errs[i] = persist(ctx, func() (err error) { held[i], err = list(ctx, r.store, n.Peer(), span); return err })
		})
		if err := silent(nodes, errs); err != nil {
			return err
		}
		if err := reconcile(db, gens, nodes, held, out); err != nil {
			return err
		}
		r.Progress("Looked for the pieces of %d bundles.", out.Bundles)
		from = span.ToGen
	}
}

// rollCall returns the hosts and stagers that answer, and records the rest as lost.
func (r Restore) rollCall(ctx context.Context, db *pebble.DB) (present []catalog.Node, _ error) {
	nodes, _ := catalog.ListNodes{}.Run(catalog.NewView(db))
	nodes = slices.DeleteFunc(r.withGiven(nodes), func(n catalog.Node) bool { return n.Role == catalog.Gateway })
	errs := make([]error, len(nodes))
	each(nodes, func(i int, n catalog.Node) {
		if nodes[i].Boot = 0; slices.Contains(r.Gone, n.Name) {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		err := persist(ctx, func() error {
			health, err := r.store.Probe(ctx, n.Peer())
			nodes[i].Boot = health.Boot
			return err
		})
		if !n.Lost {
			errs[i] = err
		}
	})
	if err := silent(nodes, errs); err != nil {
		return nil, err
	}
	added, err := Apply(db, catalog.AddNodes{Nodes: nodes})
	if err != nil {
		return nil, err
	}
	lost, verified := catalog.NodesLost{}, catalog.NodesVerified{Lives: map[catalog.NodeID]uint32{}}
	for i, n := range added {
		if nodes[i].Boot == 0 {
			lost.IDs = append(lost.IDs, n.ID)
		} else {
			present, verified.Lives[n.ID] = append(present, n), n.Life // by the inventories that follow
		}
	}
	if _, err := Apply(db, lost); err != nil {
		return nil, err
	}
	_, err = Apply(db, verified)
	return present, err
}

func silent(nodes []catalog.Node, errs []error) error {
	var names []string
	for i, err := range errs {
		if err != nil {
			names = append(names, nodes[i].Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("some nodes do not answer (%w). Pieces that they took after the backup would be lost, so start them, or give them up with --gone %s",
		cmp.Or(errs...), strings.Join(names, ","))
}

// reconcile marks the listed pieces that are not held, then adopts the held ones that are not listed.
func reconcile(db *pebble.DB, gens []catalog.Generation, nodes []catalog.Node, held [][]store.Info, out *Restored) error {
	sizes, asked := map[catalog.Location]int64{}, map[catalog.NodeID]bool{}
	for i, n := range nodes {
		asked[n.ID] = true
		for _, p := range held[i] {
			sizes[catalog.Location{Node: n.ID, Gen: p.Name.Gen, Attempt: p.Name.Attempt, Index: p.Name.Index}] = p.Size
		}
	}
	var missing, found []catalog.Location
	byGen := map[uint64]catalog.Generation{}
	for _, g := range gens {
		byGen[g.Ref.Gen] = g
		for at := range g.Pieces() {
			if asked[at.Node] && sizes[at] != pieceSize(g, at) {
				missing = append(missing, at)
			}
			delete(sizes, at)
		}
	}
	floor := catalog.NewView(db).Meta().LastID
	for at, size := range sizes {
		if g, ok := byGen[at.Gen]; ok && size == pieceSize(g, at) && at.Attempt < floor {
			found = append(found, at)
		}
	}
	slices.SortFunc(found, func(a, b catalog.Location) int {
		return cmp.Or(cmp.Compare(a.Gen, b.Gen), cmp.Compare(b.Attempt, a.Attempt)) // the latest attempt is the likeliest winner
	})
	if _, err := Apply(db, catalog.MarkPieces{Missing: missing}); err != nil {
		return err
	}
	adopted, err := Apply(db, catalog.AdoptPieces{Found: found})
	out.Bundles, out.Adopted = out.Bundles+len(gens), out.Adopted+adopted
	v := catalog.NewView(db)
	for _, g := range gens {
		if g, _ = v.Generation(g.Ref.Gen); !v.Health(g).Readable() {
			out.Unreadable++
		}
	}
	return err
}

func pieceSize(g catalog.Generation, at catalog.Location) int64 {
	if at.Index == catalog.CopyIndex {
		return g.Ref.Len()
	}
	return erasure.ShardLen(g.Ref)
}
