package files

import (
	"cmp"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

func init() {
	catalog.RegisterCommand(catalog.V1, "FinishCleanup", FinishCleanup{})
	catalog.RegisterCommand(catalog.V3, "ForgetCleanup", ForgetCleanup{})
	catalog.RegisterCommand(catalog.V1, "Sweep", Sweep{})
	catalog.RegisterQuery(catalog.V2, "GetLastCleanup", GetLastCleanup{})
}

// Sweep is one bounded step of a cleanup pass. A pass runs lifecycle.Release until nothing is left, then starts with
// Sweep{Grace: g} and follows Swept.Next. It retires what has no references, and deletes what an earlier pass retired at least
// Grace ago, unless an undo may need it (undo.go). Last it drops the superseded generations that nothing needs.
type Sweep struct {
	Grace   time.Duration
	Pass    uint64
	Bundles bool // the pass is done with files, and is now at bundles
	From    []byte
	// Superseded means that the pass is done with bundles too.
	Superseded bool `cbor:",omitzero" since:"2"`
}

// Swept is what one step did.
type Swept struct {
	Next                         *Sweep // nil when the pass is over
	RetiredFiles, RetiredBundles int
	DeletedFiles, DeletedBundles int
	DeletedBytes                 int64              // as uploaded
	Condemned                    []storage.Location // for the caller to delete
	// BytesForBackups is the size, as uploaded, of the generations that stay because a backup needs them.
	BytesForBackups int64 `cbor:",omitzero" since:"2"`
}

// Apply implements Command.
func (c Sweep) Apply(tx *catalog.Tx) (out Swept, _ error) {
	if c.Superseded {
		out.Condemned, out.BytesForBackups, c.From = storage.SweepSuperseded(tx, c.From, c.Grace)
		if c.From != nil {
			out.Next = &c
		}
		return out, nil
	}
	if c.Pass == 0 {
		if closeOldWindows(tx, c.Grace) {
			return Swept{Next: &c}, nil
		}
		tx.Meta().CleanupPass++
		c.Pass = tx.Meta().CleanupPass
	}
	idleRows, retired := idleFiles, &out.RetiredFiles
	if c.Bundles {
		idleRows, retired = storage.IdleBundles, &out.RetiredBundles
	}
	rows, prefetched, oldestWindow := 0, 0, OldestWindow(tx.View)
	for k, idle := range idleRows.Scan(tx.View, nil, c.From) {
		rows++
		if rows > storage.SweepRows || out.DeletedBundles == storage.SweepDeletes || tx.SpentOnScattered() {
			c.From, out.Next = k, &c
			return out, nil
		}
		if c.Bundles && c.isForgotten(tx, idle) {
			if rows > prefetched {
				prefetched = rows - 1 + c.prefetchBundles(tx, k, oldestWindow)
			}
			storage.MakeSendersForget(tx, xet.Hash(k))
		}
		switch {
		case !idle.IsRetired():
			idle = (storage.Idle{Pass: c.Pass, Retired: tx.Now})
			if tx.Has(catalog.GenerationsStayForBackups) {
				idle.LastID = tx.Meta().LastID
			}
			idleRows.Put(tx, k, idle)
			*retired++
			if !c.Bundles {
				releasePrepared(tx, k) // so that this same pass retires its bundles
			}
		case !c.isDue(tx, idle, oldestWindow):
			continue
		case c.Bundles:
			size, condemned := storage.DeleteBundle(tx, xet.Hash(k), cmp.Or(idle.LastID, tx.Meta().LastID))
			out.DeletedBundles++
			out.DeletedBytes += size
			out.Condemned = append(out.Condemned, condemned...)
		default:
			deleteFile(tx, k)
			out.DeletedFiles++
		}
		tx.DataChanged()
		if c.Bundles && !tx.Has(catalog.OnlySendersForget) && tx.Meta().DedupEpochPass != c.Pass {
			tx.Meta().DedupEpochPass = c.Pass
			storage.NewDedupEpoch(tx)
		}
	}
	if !c.Bundles {
		out.Next = &Sweep{Grace: c.Grace, Pass: c.Pass, Bundles: true}
	} else if storage.AnySuperseded(tx.View) {
		out.Next = &Sweep{Grace: c.Grace, Superseded: true}
	}
	return out, nil
}

// isForgotten reports whether the clients that sent an idle bundle should forget it by now.
func (c Sweep) isForgotten(tx *catalog.Tx, idle storage.Idle) bool {
	return idle.IsRetired() && storage.IsTimeToForget(tx.Age(idle.Retired, tx.Now), c.Grace)
}

// isDue reports whether the pass deletes a retired file or bundle.
func (c Sweep) isDue(tx *catalog.Tx, idle storage.Idle, oldestWindow uint64) bool {
	return idle.Pass < c.Pass && tx.Age(idle.Retired, tx.Now) >= c.Grace && !isSpared(idle, oldestWindow)
}

// prefetchBundles reads ahead for about a step's worth of idle bundles, and returns for how many.
func (c Sweep) prefetchBundles(tx *catalog.Tx, from catalog.Key, oldestWindow uint64) (rows int) {
	var forgotten, deleted []xet.Hash
	for k, idle := range storage.IdleBundles.PeekFrom(tx, from) {
		rows++
		if idle.IsRetired() && c.isDue(tx, idle, oldestWindow) {
			deleted = append(deleted, xet.Hash(k))
		} else if c.isForgotten(tx, idle) {
			forgotten = append(forgotten, xet.Hash(k))
		}
		if rows+8*len(deleted) >= 512 {
			break
		}
	}
	storage.PrefetchToSweep(tx, forgotten, deleted)
	return rows
}

// deleteFile forgets a file that is not committed.
func deleteFile(tx *catalog.Tx, k catalog.Key) {
	repo, sum := splitFileKey(k)
	row, _ := fileRows.Get(tx.View, k)
	if row.Committed {
		panic("catalog: committed file " + sum.String() + " is marked idle")
	}
	recipe, _ := recipes.Get(tx.View, k)
	keepFormerRecipe(tx, row.Hash, recipe, false)
	unprepare(tx, &row, recipe)
	prefetchIndex(tx, repo, File{FileInfo: row.FileInfo, Recipe: recipe})
	unindexFile(tx, repo, File{FileInfo: row.FileInfo, Recipe: recipe})
	fileRows.Delete(tx, k)
	recipes.Delete(tx, k)
	forgetFinding(tx, k)
	idleFiles.Delete(tx, k)
}

var lastCleanup = catalog.NewTable[time.Time](0x30)

// FinishCleanup notes that a whole pass is done.
type FinishCleanup struct {
	DeadBytes int64 `cbor:",omitzero" since:"2"`
}

// Apply implements Command.
func (c FinishCleanup) Apply(tx *catalog.Tx) (struct{}, error) {
	tx.Meta().DeadBytes = c.DeadBytes
	lastCleanup.Put(tx, nil, tx.Now)
	return struct{}{}, nil
}

// ForgetCleanup makes a cleanup pass due at once. A restored catalog needs one, because it lists retired bundles whose
// shards have been deleted since its backup, and those count as degraded until a pass deletes them again.
type ForgetCleanup struct{}

// Apply implements Command.
func (ForgetCleanup) Apply(tx *catalog.Tx) (struct{}, error) {
	lastCleanup.Delete(tx, nil)
	return struct{}{}, nil
}

// LastCleanup is when the last whole pass ended, or zero.
func LastCleanup(v *catalog.View) time.Time {
	t, _ := lastCleanup.Get(v, nil)
	return t
}

// GetLastCleanup is LastCleanup as a query.
type GetLastCleanup struct{}

// Run implements Query.
func (GetLastCleanup) Run(v *catalog.View) (time.Time, error) { return LastCleanup(v), nil }
