package files

import (
	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

func init() {
	catalog.RegisterCommand(catalog.V2, "PrepareFiles", PrepareFiles{})
	catalog.RegisterCommand(catalog.V2, "IndexFiles", IndexFiles{})
}

// preparation is the part of a file's commit that has been done beforehand, in small steps.
//
// Those steps take references on the file's bundles and check their health. What they found stays true
// while Meta.Losses is unchanged, since nothing else can make a referenced bundle less safe. Commit
// does whatever has not been done or is out of date. So a preparation only saves time: a commit
// succeeds without one, however often pieces are being lost.
//
// Nodes go down without changing Meta.Losses. So while any is down, each preparation judges the bundles anew, unless
// the last one met exactly the same nodes down.
type preparation struct {
	Referenced int            `cbor:"Held"` // how many bundles, from the first, have a reference although the file is not committed
	Judged     int            // how many bundles, from the first, have had their health checked
	Losses     uint64         // Meta.Losses when the first of them was checked
	Worst      storage.Health // that of an unreadable bundle, or else of one that was not durable, or else full health
	// Down is the file's downDigest, if that was the same at each step, and otherwise zero.
	Down uint64 `cbor:",omitzero" since:"5"`
}

// vouches reports whether the preparation shows that all the bundles are safe enough for a file of this origin.
func (p preparation) vouches(v *catalog.View, r Recipe, origin Origin) bool {
	safeEnough := p.Worst.Durable() || p.Worst.Readable() && origin.needs(v, false) == storage.ToRead
	return p.Judged > 0 && p.Judged == len(r.Bundles) && p.Losses == v.Meta().Losses && safeEnough
}

func (r fileRow) wasPreparedInThisOutage(v *catalog.View) bool {
	return v.Has(catalog.PreparationsOutlastOutages) && r.Prepared.Down != 0 && r.Prepared.Down == r.downDigest(v)
}

// PrepareFrom is the size from which a file is prepared before each of its commits. A smaller one has too few bundles to
// gain by it.
const PrepareFrom = 64 << 20

// One step handles this many bundles or samples, which keeps it within the leader's smallest allowance.
const (
	stepBundles = 128
	stepSamples = 384
	// StepFiles is the most files that one step looks at.
	StepFiles = 64
)

// PrepareFiles is one step of taking references on files' bundles and judging their health, so that
// their commit need only confirm. It skips a file that the user may not commit. If no commit
// follows, the next cleanup pass gives the references up.
type PrepareFiles struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
	Resume  bool // the last step stopped inside the first file
}

// Stepped says how far a step got. The caller sends the files from Done on again.
type Stepped struct {
	Done   int
	Resume bool
}

// Apply implements Command.
func (c PrepareFiles) Apply(tx *catalog.Tx) (out Stepped, _ error) {
	for room := stepBundles; out.Done < min(len(c.SHA256s), StepFiles) && room > 0; out.Done++ {
		k := Key(c.Repo, c.SHA256s[out.Done])
		row, _ := fileRows.Get(tx.View, k)
		if !row.mayCommit(tx.View, c.Repo, c.User) {
			continue
		}
		recipe, _ := recipes.Get(tx.View, k)
		p := &row.Prepared
		if p.vouches(tx.View, recipe, Uploaded) && (!tx.AnyDown() || row.wasPreparedInThisOutage(tx.View)) {
			room -= len(recipe.Bundles) / stepBundles // for reading the recipe
			continue
		}
		if p.Judged == 0 || !c.Resume || out.Done > 0 {
			p.Judged, p.Losses, p.Worst = 0, tx.Meta().Losses, storage.Health{Shards: storage.Shards}
			p.Down = row.downDigest(tx.View)
		} else if p.Down != row.downDigest(tx.View) {
			p.Down = 0
		}
		next := recipe.Bundles[p.Judged:min(p.Judged+room, len(recipe.Bundles))]
		room -= len(next)
		prefetchRecipe(tx, c.Repo, Recipe{Bundles: next})
		storage.PrefetchGenerations(tx, next)
		generation := recipe.generations(tx.View)
		for i := range next {
			g := generation(p.Judged + i)
			if g.Ref.Gen == 0 {
				return out, errCleanedUp(row.SHA256)
			}
			needed := Uploaded.needs(tx.View, row.Sent.Has(p.Judged+i))
			if h := storage.HealthForCommit(tx.View, g, needed); !h.Durable() && p.Worst.Readable() {
				p.Worst = h
			}
		}
		p.Judged += len(next)
		if !row.Committed && p.Judged > p.Referenced {
			storage.RefBundles(tx, recipe.Bundles[p.Referenced:p.Judged], +1)
			p.Referenced = p.Judged
		}
		fileRows.Put(tx, k, row)
		if p.Judged < len(recipe.Bundles) {
			return Stepped{out.Done, true}, nil
		}
	}
	return out, nil
}

// WillRestOn implements recovery.Preparing. A step that resumes a file lists nothing, since an earlier one has.
func (c PrepareFiles) WillRestOn(v *catalog.View) (hashes []xet.Hash) {
	if !c.Resume {
		for sum := range distinct(c.SHA256s[:min(len(c.SHA256s), StepFiles)]) {
			hashes = append(hashes, BundlesOf(v, c.Repo, sum)...)
		}
	}
	return hashes
}

// unprepare undoes a file's preparation. The caller stores the row.
func unprepare(tx *catalog.Tx, row *fileRow, r Recipe) {
	storage.RefBundles(tx, r.Bundles[:row.Prepared.Referenced], -1)
	row.Prepared, row.Unindexed = preparation{}, 0
}

// releasePrepared gives up the references of a file that was prepared and never committed.
func releasePrepared(tx *catalog.Tx, k catalog.Key) {
	if row, _ := fileRows.Get(tx.View, k); row.Prepared.Referenced > 0 {
		recipe, _ := recipes.Get(tx.View, k)
		unprepare(tx, &row, recipe)
		fileRows.Put(tx, k, row)
	}
}

// IndexFiles is one step of what a prepared commit leaves for afterwards: making its files the
// ones that dedup queries find. Until then a query finds an older file with the same chunk.
type IndexFiles struct {
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
}

// Apply implements Command.
func (c IndexFiles) Apply(tx *catalog.Tx) (out Stepped, _ error) {
	for room := stepSamples; out.Done < min(len(c.SHA256s), StepFiles) && room > 0; out.Done++ {
		k := Key(c.Repo, c.SHA256s[out.Done])
		row, _ := fileRows.Get(tx.View, k)
		if row.Unindexed == 0 {
			continue
		}
		recipe, _ := recipes.Get(tx.View, k)
		next := recipe.Samples[max(row.Unindexed-room, 0):row.Unindexed]
		room, row.Unindexed = room-len(next), row.Unindexed-len(next)
		prefetchRecipe(tx, c.Repo, Recipe{Samples: next})
		indexSamples(tx, c.Repo, row.SHA256, next)
		fileRows.Put(tx, k, row)
		if row.Unindexed > 0 {
			return Stepped{out.Done, true}, nil
		}
	}
	return out, nil
}

func indexSamples(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256, sampled []uint64) {
	for _, s := range sampled {
		samples.Put(tx, sampleKey(s, repo), sum)
	}
}
