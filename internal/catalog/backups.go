package catalog

import (
	"slices"
	"time"
)

// Backup is a complete copy of the catalog on the hosts.
type Backup struct {
	ID    uint64    `json:"id"`
	Time  time.Time `json:"time"`
	Bytes int64     `json:"bytes"`
}

// Backups says which backups the hosts must keep. One that is older than Latest
// and not in Kept never will be, so its pieces are condemned.
type Backups struct {
	Latest   uint64   // the last one begun, and the only one that can still finish
	Kept     []Backup // oldest first
	Restored bool     // since the last one finished
}

// Condemned reports whether the pieces of a backup may be deleted.
func (b Backups) Condemned(id uint64) bool {
	return id < b.Latest && !slices.ContainsFunc(b.Kept, func(k Backup) bool { return k.ID == id })
}

const keptBackups = 3

var backups = newTable[Backups](0x3f)

func init() {
	registerCommand(V1, "BeginBackup", BeginBackup{})
	registerCommand(V1, "FinishBackup", FinishBackup{})
	registerCommand(V1, "MarkRestored", MarkRestored{})
	registerCommand(V1, "AdoptPieces", AdoptPieces{})
	registerCommand(V1, "SkipIDs", SkipIDs{})
	registerQuery(V1, "GetBackups", GetBackups{})
}

// GetBackups reads the list of backups.
type GetBackups struct{}

// Run implements Query.
func (GetBackups) Run(v *View) (Backups, error) {
	b, _ := backups.get(v, nil)
	return b, nil
}

// BeginBackup numbers a new backup. It drops those older than KeepFor, but never the only one.
type BeginBackup struct{ KeepFor time.Duration }

// Apply implements Command.
func (c BeginBackup) Apply(tx *Tx) (Backups, error) {
	b, _ := backups.get(tx.View, nil)
	b.Latest = tx.newID()
	return tx.putBackups(b, c.KeepFor), nil
}

// FinishBackup records a backup that is whole on the hosts.
type FinishBackup struct {
	Backup  Backup
	KeepFor time.Duration
}

// Apply refuses if another has begun since.
func (c FinishBackup) Apply(tx *Tx) (Backups, error) {
	b, _ := backups.get(tx.View, nil)
	if c.Backup.ID != b.Latest {
		return b, refuse(AttemptClosed, "a later backup has begun")
	}
	b.Kept, b.Restored = append(b.Kept, c.Backup), false
	return tx.putBackups(b, c.KeepFor), nil
}

func (tx *Tx) putBackups(b Backups, keepFor time.Duration) Backups {
	for len(b.Kept) > keptBackups || len(b.Kept) > 1 && tx.Now.Sub(b.Kept[0].Time) >= keepFor {
		b.Kept = b.Kept[1:]
	}
	backups.put(tx, nil, b)
	return b
}

// MarkRestored is the first step on a catalog restored from Backup. It moves
// every counter up to Floor, past whatever the lost catalog went on to issue, so
// that no name is reused and every cache is dropped.
type MarkRestored struct {
	Backup Backup
	Floor  uint64
}

// Apply implements Command.
func (c MarkRestored) Apply(tx *Tx) (struct{}, error) {
	m := tx.meta
	m.LastID, m.Epoch, m.Versions = c.Floor, c.Floor, Versions{c.Floor, c.Floor, c.Floor}
	m.LastNode += 1 << 14
	for a := range tx.Attempts() {
		attempts.delete(tx, key{}.u64(a.ID))
	}
	backups.put(tx, nil, Backups{Latest: c.Backup.ID, Kept: []Backup{c.Backup}, Restored: true})
	return struct{}{}, nil
}

// SkipIDs passes over the numbers that lost commands may have issued, so that no piece's name is reused.
type SkipIDs struct{}

// Apply implements Command.
func (SkipIDs) Apply(tx *Tx) (struct{}, error) {
	tx.meta.LastID += 1 << 28
	return struct{}{}, nil
}

// AdoptPieces lists pieces that were written after a backup was taken. It undoes
// their condemnation, so it is only for a restore, before the catalog is served.
type AdoptPieces struct{ Found []Location }

// Apply returns how many it had a use for.
func (c AdoptPieces) Apply(tx *Tx) (adopted int, _ error) {
	for _, at := range c.Found {
		if old, ok := tx.Generation(at.Gen); ok {
			g := old
			g.Shards = slices.Clone(g.Shards)
			for i, p := range g.Shards {
				if p.Node == at.Node && p.Missing { // the host has been given another shard since
					g.Shards[i] = Piece{}
				}
			}
			g = tx.merge(g, Outcome{at.Attempt, at.Gen, []Receipt{{Node: at.Node, Boot: tx.Node(at.Node).Boot, Index: at.Index}}})
			if tx.changeGeneration(old, g); g.piece(at) != nil {
				adopted++
			}
		}
	}
	return adopted, nil
}
