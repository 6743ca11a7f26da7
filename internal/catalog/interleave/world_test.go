// Package interleave drives the real catalog through scripted and random orders
// of events, against a model of the nodes' disks. It has only tests.
package interleave

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

type (
	location = storage.Location
	nodeID   = catalog.NodeID
)

const (
	stagers = 4  // nodes 1 to 4
	hosts   = 34 // the rest
	grace   = time.Hour
)

// disk is what a node really is, which the catalog may not know yet.
type disk struct {
	boot   uint64
	id     uint64 // in its stamp, or zero if the node is of the first release
	pieces map[location]bool
}

// file is a file's bundles, each named by a letter. Digits after a colon are the only chunks that it has of each.
type file string

const chunksInBundle = 4

func (f file) letters() string {
	letters, _, _ := strings.Cut(string(f), ":")
	return letters
}

func (f file) chunks() (chunks []uint32) {
	_, digits, _ := strings.Cut(string(f), ":")
	for _, digit := range cmp.Or(digits, "0123") {
		chunks = append(chunks, uint32(digit-'0'))
	}
	return chunks
}

func (f file) sum() (s catalog.SHA256) { copy(s[:], f); return s }

func hashOf(letter rune) xet.Hash { return xet.Hash{byte(letter)} }

// world is a catalog, the disks, and what clients have been promised.
type world struct {
	t        *testing.T
	batch    *pebble.Batch
	twin     *catalogtest.Twin
	view     *catalog.View
	now      time.Time
	guessing bool // now is only a guess
	trace    []any
	down     []nodeID // the nodes that the leader finds down, in order
	luck     uint64   // is part of each entry's id, so worlds that differ in it draw different numbers

	version catalog.Version
	// counted holds the pieces that counted before the last command, each with the disk that the catalog then knew.
	counted map[location]uint64
	// These two are also from before the last command.
	health    map[uint64]storage.Health
	lossCount uint64

	user      catalog.UserID
	repos     [2]catalog.RepoID
	bucket    *bucket // set if the second repository is one
	disks     [1 + stagers + hosts]disk
	saved     [2]map[file]bool  // by repository: files whose commit succeeded
	condemned map[location]bool // every piece that the catalog has ever said may go

	dropped map[uint64]bundle.ChunkSet // by generation: what was really left out of it

	packs     int                          // how many have been made
	codedFrom map[uint64][]storage.Carrier // by patched generation: the chunks that it was really coded from
	backedUp  map[uint64][]uint64          // by backup: the plain generations that it needs
}

// newCatalog returns a store with an account and the nodes, from which many worlds can start.
func newCatalog(t *testing.T) *pebble.DB {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	w := &world{t: t, batch: db.NewIndexedBatch(), twin: catalogtest.NewTwin(db)}
	w.view = catalog.NewView(w.batch)
	must(w, accounts.Found{})
	var nodes []storage.Node
	for i := range stagers + hosts {
		n := storage.Node{Name: fmt.Sprint("node-", i+1), Role: storage.Host, URL: "http://node", BootID: 1}
		if i < stagers {
			n.Role = storage.Stager
		}
		nodes = append(nodes, n)
	}
	must(w, storage.AddNodes{Nodes: nodes})
	if err := w.batch.Commit(nil); err != nil {
		t.Fatal(err)
	}
	return db
}

func newWorld(t *testing.T, db *pebble.DB, version catalog.Version) *world {
	w := &world{t: t, version: version, batch: db.NewIndexedBatch(), twin: catalogtest.NewTwin(db), now: time.Unix(1e9, 0), condemned: map[location]bool{},
		dropped: map[uint64]bundle.ChunkSet{}, codedFrom: map[uint64][]storage.Carrier{}, backedUp: map[uint64][]uint64{}}
	w.view = catalog.NewView(w.batch)
	if version > catalog.V1 {
		must(w, catalog.RaiseVersion{To: version})
	}
	admin, _ := accounts.GetAccount{Name: "admin"}.Run(w.view)
	w.user = admin.ID
	for i := range w.disks {
		w.disks[i] = disk{1, uint64(i) * min(uint64(i)%5, 1), map[location]bool{}} // every fifth node cannot stamp
	}
	must(w, w.probed(w.nodes()...))
	for i := range w.repos {
		w.createRepo(i)
	}
	return w
}

func (w *world) failf(format string, args ...any) {
	w.t.Helper()
	for _, step := range w.trace[max(len(w.trace)-200, 0):] {
		w.t.Logf("%T %.300s", step, fmt.Sprintf("%+v", step))
	}
	w.t.Fatalf(format, args...)
}

func (w *world) expect(ok bool, format string, args ...any) {
	if !ok {
		w.t.Helper()
		w.failf(format, args...)
	}
}

// do applies one command as a log entry.
func do[R any](w *world, cmd catalog.Command[R]) (R, error) {
	step := w.view.Meta().LastCommand
	e := catalog.Entry{Request: catalog.NewRequest(cmd), After: step, Time: w.now, TimeGuessed: w.guessing, Down: w.down}
	binary.BigEndian.PutUint64(e.ID[:], step)
	binary.BigEndian.PutUint64(e.ID[8:], w.luck)
	w.trace = append(w.trace, cmd)
	reply, err := w.twin.Apply(w.batch, e)
	w.expect(err == nil, "%v", err)
	w.view = catalog.NewView(w.batch).Knowing(w.down)
	w.checkStep(cmd)
	return catalog.Result[R](reply)
}

func must[R any](w *world, cmd catalog.Command[R]) R {
	out, err := do(w, cmd)
	w.expect(err == nil, "%T: %v", cmd, err)
	return out
}

func (w *world) createRepo(i int) {
	if w.isBucket(i) {
		w.createBucket()
		return
	}
	w.repos[i] = must(w, lifecycle.CreateRepo{User: w.user, Type: repos.Model, Name: fmt.Sprint("admin/repo", i)}).ID
	w.saved[i] = map[file]bool{}
}

func (w *world) deleteRepo(i int) {
	must(w, lifecycle.DeleteRepo{User: w.user, Repo: w.repos[i]})
	w.createRepo(i)
}

func (w *world) generation(letter rune) storage.Generation {
	return storage.CurrentGeneration(w.view, hashOf(letter))
}

// put writes a piece to a node's disk.
func (w *world) put(at location) storage.Receipt {
	w.disks[at.Node].pieces[at] = true
	return storage.Receipt{Node: at.Node, BootID: w.disks[at.Node].boot, Index: at.Index}
}

// condemn notes the catalog's word that pieces may be deleted.
func (w *world) condemn(pieces []location) []location {
	for _, at := range pieces {
		w.expect(storage.IsCondemned(w.view, at), "%+v was handed out for deletion, but is not condemned", at)
		w.condemned[at] = true
	}
	return pieces
}

// erase carries out an order to delete, however old.
func (w *world) erase(pieces []location) {
	for _, at := range pieces {
		delete(w.disks[at.Node].pieces, at)
	}
	w.trace = append(w.trace, pieces)
}

// list is what a node holds, in order.
func (w *world) list(node nodeID) []location {
	return slices.SortedFunc(maps.Keys(w.disks[node].pieces), func(a, b location) int {
		return int(a.Attempt<<8|uint64(a.Index)) - int(b.Attempt<<8|uint64(b.Index))
	})
}

// strays asks the catalog which of these pieces may go.
func (w *world) strays(pieces []location) []location {
	condemned, _ := storage.FilterCondemned{Pieces: pieces}.Run(w.view)
	return w.condemn(condemned)
}

func (w *world) nodes() (ids []nodeID) {
	for id := range nodeID(stagers + hosts) {
		ids = append(ids, id+1)
	}
	return ids
}

// restart gives a node a new incarnation, with the given pieces on its disk. With none, the disk is a new one.
func (w *world) restart(node nodeID, pieces map[location]bool) {
	id := w.disks[node].id
	if len(pieces) == 0 && id != 0 {
		id = uint64(len(w.trace)) << 8
	}
	w.restartOn(node, id, pieces)
}

func (w *world) restartOn(node nodeID, id uint64, pieces map[location]bool) {
	w.disks[node] = disk{w.disks[node].boot + 1, id, pieces}
	w.trace = append(w.trace, fmt.Sprintf("node %d restarts on disk %d with %d pieces", node, id, len(pieces)))
}

// proven is the model's own reading of Node.Proves: the piece counts, and the
// node's present life has either taken it or been through an inventory.
func (w *world) proven(p storage.Piece) bool {
	n := storage.NodeByID(w.view, p.Node)
	return n.Counts(p) && (n.Verified || p.NodeStarts == n.Starts)
}

// checkStep holds one command to the rules of restarts. A piece that is not proven
// counts only if it did before, on the same stamped disk. And a restart on that disk costs nothing.
func (w *world) checkStep(cmd any) {
	_, probe := cmd.(storage.NodesBooted)
	counted := map[location]uint64{}
	for g := range storage.Generations(w.view, 0) {
		for at, p := range g.Pieces() {
			n := storage.NodeByID(w.view, at.Node)
			was, did := w.counted[at]
			same := did && was != 0 && was == n.Disk
			_, reread := cmd.(storage.RestorePieces)
			switch counts := n.Counts(*p); {
			case counts && !w.proven(*p) && !same && (!reread || n.Disk == 0):
				w.failf("%+v counts on an unverified disk, though it is not the one that it counted on", at)
			case !counts && probe && same:
				w.failf("%+v stopped counting for a restart on the same disk", at)
			case counts:
				counted[at] = n.Disk
			}
		}
	}
	w.counted = counted
	w.checkLosses()
}

// checkLosses requires that Meta.Losses has risen if the last command left any generation less safe.
func (w *world) checkLosses() {
	health, losses := map[uint64]storage.Health{}, w.view.Meta().Losses
	for g := range storage.Generations(w.view, 0) {
		was, is := w.health[g.Ref.Gen], storage.HealthOf(w.view, g)
		worse := was.Durable() && !is.Durable() || was.Readable() && !is.Readable()
		w.expect(!worse || losses > w.lossCount || w.version < catalog.V2, "generation %d went from %+v to %+v, and no loss was counted", g.Ref.Gen, was, is)
		health[g.Ref.Gen] = is
	}
	w.health, w.lossCount = health, losses
}

// onDisk counts the pieces that g lists and that are really there.
func (w *world) onDisk(g storage.Generation) (h storage.Health) {
	for at := range g.Pieces() {
		switch {
		case !w.disks[at.Node].pieces[at]:
		case at.Index == storage.CopyIndex:
			h.Copies++
		default:
			h.Shards++
		}
	}
	return h
}

func (w *world) stored() (pieces int) {
	for _, d := range w.disks {
		pieces += len(d.pieces)
	}
	return pieces
}

// check tests everything that must hold between any two events.
func (w *world) check() {
	var sum catalog.Meta
	gens := map[uint64]storage.Generation{}
	for g := range storage.Generations(w.view, 0) {
		gens[g.Ref.Gen] = g
		w.checkGeneration(g)
		if storage.IsSuperseded(w.view, g.Ref.Gen) {
			continue
		}
		sum.Bundles++
		sum.UniqueBytes += int64(g.Ref.BodyLen)
		if g.Placed {
			sum.Placed++
		}
		if len(g.Copies) > 0 {
			sum.Staged++
		}
	}
	m, staged := w.view.Meta(), int64(0)
	for gen := range storage.StagedSince(w.view, 0) {
		w.expect(len(gens[gen].Copies) > 0, "generation %d is in the staged index without copies", gen)
		if !storage.IsSuperseded(w.view, gen) {
			staged++
		}
	}
	w.expect(m.Bundles == sum.Bundles && m.UniqueBytes == sum.UniqueBytes && m.Placed == sum.Placed && m.Staged == sum.Staged && staged == sum.Staged,
		"the counters say %+v, but the rows %+v", m, sum)

	w.checkChunks()
	if w.packs > 0 {
		w.checkPatches()
	}
	for i, fileList := range w.saved {
		for f := range fileList {
			found, err := files.GetFile{Repo: w.repos[i], SHA256: f.sum()}.Run(w.view)
			w.expect(err == nil, "saved file %q is gone: %v", f, err)
			for _, ref := range found.Refs {
				for _, g := range w.restsOn(ref) {
					w.expect(w.onDisk(g).Readable(), "saved file %q cannot be rebuilt: generation %d has %+v", f, g.Ref.Gen, w.onDisk(g))
				}
			}
		}
	}
}

func (w *world) checkGeneration(g storage.Generation) {
	var holds [len(w.disks)]bool
	for at, p := range g.Pieces() {
		n, d := storage.NodeByID(w.view, at.Node), w.disks[at.Node]
		switch {
		case w.condemned[at]:
			w.failf("%+v is listed after it was condemned", at)
		case holds[at.Node]:
			w.failf("node %d has two pieces of generation %d", at.Node, at.Gen)
		case w.proven(*p) && n.BootID == d.boot && !d.pieces[at]:
			w.failf("%+v counts, but the incarnation that the catalog knows does not have it", at)
		}
		holds[at.Node] = true
	}
	w.expect(g.Placed || len(g.Copies) >= storage.Copies, "generation %d has %d copies and was never placed", g.Ref.Gen, len(g.Copies))
}
