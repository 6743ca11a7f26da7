package interleave

import (
	"fmt"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
)

// These are the steps that gateways, stagers and the leader take. Each is one
// event, so that a script or the simulation can put others between them.

// openUpload opens a generation whose body has the given length, as if compressed in its own way.
func (w *world) openUpload(letter rune, length uint32) bundle.Ref {
	return bundle.Ref{Gen: must(w, storage.OpenUpload{Hash: hashOf(letter)}).Gen, Hash: hashOf(letter), BodyLen: length,
		TableLen: uint32(bundle.TableLen(chunksInBundle))}
}

func (w *world) stage(gen, attempt uint64, on ...nodeID) (receipts []storage.Receipt) {
	for _, node := range on {
		receipts = append(receipts, w.put(location{Node: node, Gen: gen, Attempt: attempt, Index: storage.CopyIndex}))
	}
	return receipts
}

func (w *world) recordUpload(ref bundle.Ref, receipts []storage.Receipt) (storage.Uploaded, error) {
	out, err := do(w, storage.RecordUpload{Ref: ref, User: w.user, Receipts: receipts})
	w.condemn(out.Condemned)
	return out, err
}

func (w *world) recordFile(repo catalog.RepoID, f file) error { return w.recordAs(repo, f, f) }

// recordAs records f as made of the bundles of another file.
func (w *world) recordAs(repo catalog.RepoID, f, bundles file) error {
	record := files.File{FileInfo: files.FileInfo{SHA256: f.sum(), Hash: [32]byte(f.sum()), Size: 1}}
	for i, letter := range bundles.letters() {
		record.Bundles = append(record.Bundles, hashOf(letter))
		for _, c := range bundles.chunks() {
			record.Terms = append(record.Terms, files.Term{Bundle: uint32(i), Start: c, End: c + 1})
		}
	}
	_, err := do(w, files.RecordFiles{Repo: repo, User: w.user, Files: []files.File{record}})
	return err
}

// prepare does nothing before version 2. The files are so small that it takes one step.
func (w *world) prepare(i int, f file) (err error) {
	if w.version >= catalog.V2 {
		_, err = do(w, files.PrepareFiles{User: w.user, Repo: w.repos[i], SHA256s: []catalog.SHA256{f.sum()}})
	}
	return err
}

// commit adds an uploaded file, and holds the catalog to its promise if it succeeds.
func (w *world) commit(i int, f file) error {
	return w.add(i, f, 1, func(h storage.Health) bool { return h.Copies >= 3 || h.Shards == 30 })
}

// copy adds a file as a rename or copy does. From version 2 to version 4, one that is saved already need only be readable.
func (w *world) copy(i int, f file) error {
	saved := w.version >= catalog.V2 && w.version < catalog.V5 && (w.saved[0][f] || w.saved[1][f])
	return w.add(i, f, -1, func(h storage.Health) bool {
		return h.Copies >= 3 || h.Shards == 30 || saved && (h.Copies > 0 || h.Shards >= 10)
	})
}

// add commits the file under a new message each time, so that the command is never taken for a resent one.
func (w *world) add(i int, f file, size int64, safe func(storage.Health) bool) (err error) {
	if w.isBucket(i) {
		err = w.setPath(f)
	} else {
		_, err = do(w, committing.MakeCommit{User: w.user, Repo: w.repos[i], Rev: "main", Summary: fmt.Sprint("add ", len(w.trace)),
			Changes: []trees.Change{{Path: string(f), Kind: trees.Large, SHA256: f.sum(), Size: size}}})
	}
	if err == nil {
		w.saved[i][f] = true
		for _, letter := range f.letters() {
			for _, g := range w.restsOn(w.generation(letter).Ref) {
				h := storage.HealthOf(w.view, g)
				w.expect(safe(h), "file %q was committed on %+v", f, h)
			}
		}
	}
	return err
}

// open opens an attempt, or returns the zero Opened if the generation is gone.
func (w *world) open(gen uint64) (o storage.Opened) {
	if opened := must(w, storage.OpenAttempts{Owner: 1, Gens: []uint64{gen}}); len(opened) > 0 {
		o = opened[0]
	}
	return o
}

// place writes up to limit of the shards that the attempt found wanting, trying hosts from the nth on.
// A host whose shard is missing gets that one again.
func (w *world) place(o storage.Opened, nth, limit int) (receipts []storage.Receipt) {
	g := o.Generation
	var free []nodeID
	for i := range hosts {
		n := storage.NodeByID(w.view, nodeID(1+stagers+(nth+i)%hosts))
		if n.ID != 0 && !n.Draining && !slices.ContainsFunc(g.Shards, func(p storage.Piece) bool { return p.Node == n.ID }) {
			free = append(free, n.ID)
		}
	}
	for i := range uint8(storage.Shards) {
		var to nodeID
		if len(g.Shards) > 0 {
			switch n := storage.NodeByID(w.view, g.Shards[i].Node); {
			case n.Draining:
			case n.Counts(g.Shards[i]) && (len(g.Copies) == 0 || n.Proves(g.Shards[i])):
				continue
			case g.Shards[i].Missing:
				to = n.ID
			}
		}
		if to == 0 && len(free) > 0 {
			to, free = free[0], free[1:]
		}
		if to != 0 && len(receipts) < limit {
			receipts = append(receipts, w.put(location{Node: to, Gen: g.Ref.Gen, Attempt: o.Attempt, Index: i}))
		}
	}
	return receipts
}

// record returns the orders to delete.
func (w *world) record(o storage.Opened, receipts []storage.Receipt) []location {
	gen := o.Generation.Ref.Gen
	before, _ := storage.GenerationByID(w.view, gen)
	wasOpen := slices.ContainsFunc(slices.Collect(storage.Attempts(w.view)), func(a storage.Attempt) bool { return a.ID == o.Attempt })
	out := must(w, storage.RecordPieces{Outcomes: []storage.Outcome{{Attempt: o.Attempt, Gen: gen, Receipts: receipts}}})[0]
	after, _ := storage.GenerationByID(w.view, gen)
	copies, shards := w.countProven(after.Copies), w.countProven(after.Shards)
	if len(before.Copies) > 0 && len(after.Copies) == 0 {
		w.expect(shards == 30, "generation %d left staging with %d proven shards", gen, shards)
	}
	for _, at := range out.Condemned {
		if displaced := at.Attempt != o.Attempt; displaced && at.Index == storage.CopyIndex {
			renewed := slices.ContainsFunc(after.Copies, func(p storage.Piece) bool { return p.Node == at.Node && w.proven(p) })
			w.expect(renewed || copies >= 3 || shards == 30, "%+v was given up for %d proven copies", at, copies)
		} else if displaced {
			w.expect(w.proven(after.Shards[at.Index]), "%+v was given up for a shard that is not proven", at)
		}
	}
	// Nor is a fresh shard turned away for one that merely counts.
	for _, r := range receipts {
		n := storage.NodeByID(w.view, r.Node)
		if wasOpen && r.Index != storage.CopyIndex && r.BootID == n.BootID && !n.Lost && len(after.Shards) > 0 {
			elsewhere := slices.ContainsFunc(slices.Concat(before.Shards, after.Shards), func(p storage.Piece) bool { return p.Node == n.ID })
			w.expect(elsewhere || w.proven(after.Shards[r.Index]), "shard %d on node %d was refused for one that is not proven", r.Index, r.Node)
		}
	}
	return w.condemn(out.Condemned)
}

func (w *world) countProven(pieces storage.Pieces) int {
	return len(slices.DeleteFunc(slices.Clone(pieces), func(p storage.Piece) bool { return !w.proven(p) }))
}

// pass runs a cleanup pass, calls between after each of its steps, and returns the orders to delete.
func (w *world) pass(between func()) (orders []location) {
	if w.bucket != nil {
		w.endOldHolds()
		between()
	}
	for must(w, lifecycle.Release{}) {
		between()
	}
	for step := (&files.Sweep{Grace: grace}); step != nil; between() {
		swept := must(w, *step)
		step, orders = swept.Next, append(orders, w.condemn(swept.Condemned)...)
	}
	return orders
}

func (w *world) probe(node nodeID) { must(w, w.probed(node)) }

// probed is what the leader makes of the nodes' answers to a probe.
func (w *world) probed(nodes ...nodeID) storage.NodesBooted {
	c := storage.NodesBooted{BootIDs: map[nodeID]uint64{}}
	if w.version >= catalog.V2 {
		c.Disks = map[nodeID]uint64{}
	}
	for _, node := range nodes {
		c.BootIDs[node] = w.disks[node].boot
		if c.Disks != nil {
			c.Disks[node] = w.disks[node].id
		}
	}
	return c
}

// inventory is the keeper's: read the catalog, list the node, mark, verify.
func (w *world) inventory(node nodeID, between func()) {
	n := storage.NodeByID(w.view, node)
	var listed, away []location
	for g := range storage.Generations(w.view, 0) {
		for at, p := range g.Pieces() {
			if at.Node == node && !p.Missing {
				listed = append(listed, at)
			} else if at.Node == node && p.OnlyAbsent() {
				away = append(away, at)
			}
		}
	}
	between()
	if w.disks[node].boot != n.BootID {
		return
	}
	absent := slices.DeleteFunc(listed, func(at location) bool { return w.disks[node].pieces[at] })
	back := slices.DeleteFunc(away, func(at location) bool { return !w.disks[node].pieces[at] })
	between()
	if len(back) > 0 {
		must(w, storage.RecordListing{NodeStarts: n.Starts, Back: back})
		between()
	}
	if len(absent) > 0 && w.version >= catalog.V2 {
		must(w, storage.RecordListing{Absent: absent})
		between()
	} else if len(absent) > 0 {
		must(w, storage.MarkPieces{Missing: absent})
		between()
	}
	if !n.Verified {
		must(w, storage.NodesVerified{NodeStarts: map[nodeID]uint32{node: n.Starts}})
	}
}

// The rest take several steps with nothing between.

func (w *world) upload(letter rune) bundle.Ref {
	ref := w.openUpload(letter, 100)
	out, err := w.recordUpload(ref, w.stage(ref.Gen, ref.Gen, 1, 2, 3))
	w.expect(err == nil, "%v", err)
	w.erase(out.Condemned)
	return out.Ref
}

func (w *world) mend(gen uint64) {
	o := w.open(gen)
	w.erase(w.record(o, w.place(o, 0, 30)))
}

func (w *world) save(i int, f file) {
	w.expect(w.recordFile(w.repos[i], f) == nil && w.commit(i, f) == nil, "cannot save %q", f)
}

// collect runs a pass once the grace period is over.
func (w *world) collect() {
	w.now = w.now.Add(grace)
	w.erase(w.pass(w.check))
}

func (w *world) sweepStrays() {
	for node := range nodeID(len(w.disks)) {
		w.erase(w.strays(w.list(node)))
	}
}
