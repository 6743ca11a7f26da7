package catalog

import (
	"cmp"
	"time"

	"granary/internal/format/xet"
)

// idle marks a file or bundle that nothing references. Taking a reference
// removes the mark in the same step, and only marked things are ever deleted,
// so the grace period spares uploads in progress but safety does not rest on it.
type idle struct {
	Pass    uint64    `cbor:",omitempty"` // that retired it
	Retired time.Time `cbor:",omitzero"`
	LastID  uint64    `cbor:",omitzero" since:"2"` // Meta's, when it was retired
}

func (i idle) retired() bool { return i.Pass != 0 }

func init() {
	registerCommand(V1, "Release", Release{})
	registerCommand(V1, "Sweep", Sweep{})
}

// Release is one bounded step of dropping the references of deleted
// repositories and unreachable commits.
type Release struct{}

// Apply reports whether there is more to do.
func (Release) Apply(tx *Tx) (bool, error) { return tx.releaseSome(), nil }

// Sweep is one bounded step of a cleanup pass. A pass runs Release until
// nothing is left, then starts with Sweep{Grace: g} and follows Swept.Next.
// It retires what has no references, and deletes what an earlier pass retired
// at least Grace ago. Last it drops the superseded generations that nothing needs.
type Sweep struct {
	Grace   time.Duration
	Pass    uint64
	Bundles bool // files are done
	From    []byte
	// Superseded means that bundles are done too.
	Superseded bool `cbor:",omitzero" since:"2"`
}

// Swept is what one step did.
type Swept struct {
	Next                         *Sweep // nil when the pass is over
	RetiredFiles, RetiredBundles int
	DeletedFiles, DeletedBundles int
	DeletedBytes                 int64      // as uploaded
	Condemned                    []Location // for the caller to delete
	// BytesForBackups is the size, as uploaded, of the generations that stay because a backup needs them.
	BytesForBackups int64 `cbor:",omitzero" since:"2"`
}

const (
	sweepRows    = 2048
	sweepDeletes = 128
)

// Apply implements Command.
func (c Sweep) Apply(tx *Tx) (out Swept, _ error) {
	if c.Superseded {
		return c.sweepSuperseded(tx), nil
	}
	if c.Pass == 0 {
		tx.meta.Pass++
		c.Pass = tx.meta.Pass
	}
	marks, retired := idleFiles, &out.RetiredFiles
	if c.Bundles {
		marks, retired = idleBundles, &out.RetiredBundles
	}
	rows := 0
	for k, mark := range marks.scan(tx.View, nil, c.From) {
		if rows++; rows > sweepRows || out.DeletedBundles == sweepDeletes || tx.spent() {
			c.From, out.Next = k, &c
			return out, nil
		}
		switch {
		case !mark.retired():
			if mark = (idle{Pass: c.Pass, Retired: tx.Now}); tx.Version() >= V2 {
				mark.LastID = tx.meta.LastID
			}
			marks.put(tx, k, mark)
			*retired++
		case mark.Pass >= c.Pass || tx.Now.Sub(mark.Retired) < c.Grace:
			continue
		case c.Bundles:
			tx.deleteBundle(xet.Hash(k), cmp.Or(mark.LastID, tx.meta.LastID), &out)
		default:
			tx.deleteFile(splitFileKey(k))
			out.DeletedFiles++
		}
		tx.dataChanged()
		if c.Bundles && tx.meta.EpochPass != c.Pass {
			tx.meta.EpochPass = c.Pass
			tx.newEpoch()
		}
	}
	if !c.Bundles {
		out.Next = &Sweep{Grace: c.Grace, Pass: c.Pass, Bundles: true}
	} else if _, more := superseded.first(tx.View, nil); more {
		out.Next = &Sweep{Grace: c.Grace, Superseded: true}
	}
	return out, nil
}

func (tx *Tx) deleteFile(repo RepoID, sum SHA256) {
	k := fileKey(repo, sum)
	row, _ := files.get(tx.View, k)
	if row.Committed {
		panic("catalog: committed file " + sum.String() + " is marked idle")
	}
	recipe, _ := recipes.get(tx.View, k)
	tx.unindexFile(repo, File{row.FileInfo, recipe})
	files.delete(tx, k)
	recipes.delete(tx, k)
	idleFiles.delete(tx, k)
}

// deleteBundle forgets a bundle that has had no reference since Meta.LastID was lastUse.
func (tx *Tx) deleteBundle(hash xet.Hash, lastUse uint64, out *Swept) {
	if b, _ := bundles.get(tx.View, hash[:]); b.Refs != 0 {
		panic("catalog: referenced bundle " + hash.String() + " is marked idle")
	}
	g := tx.current(hash)
	if tx.Version() >= V2 && tx.Backups().need(g.Ref.Gen, lastUse) {
		tx.supersede(g, supersession{LastUse: lastUse})
	} else {
		out.Condemned = append(out.Condemned, tx.dropGeneration(g)...)
	}
	out.DeletedBundles++
	out.DeletedBytes += int64(g.Ref.BodyLen)
	bundles.delete(tx, hash[:])
	idleBundles.delete(tx, hash[:])
	for k := range singleUploaders.scan(tx.View, hash[:], nil) {
		singleUploaders.delete(tx, k)
	}
}
