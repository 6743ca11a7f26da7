package storage

import (
	"cmp"
	"slices"
	"time"

	"granary/internal/catalog"
)

// Backup is a complete copy of the catalog on the hosts.
type Backup struct {
	ID    uint64    `json:"id"`
	Time  time.Time `json:"time"`
	Bytes int64     `json:"bytes"`
	// LastID is Meta.LastID as it stands in the backup, which therefore names no later generation. Zero means unknown.
	LastID uint64 `json:"-" cbor:"last_id,omitzero" since:"2"`
	// EarlierIDs is Meta.EarlierIDs, which says whose backup it is.
	EarlierIDs uint64 `json:"-" cbor:"earlier_ids,omitzero" since:"2"`
	// Adopted means that the backup was taken by commands that have since been lost,
	// so it may hold files that this catalog has never had.
	Adopted bool `json:"-" cbor:"adopted,omitzero" since:"2"`
	// Inherited means that the catalog has taken over the generations of this Adopted backup.
	Inherited bool `json:"-" cbor:"inherited,omitzero" since:"2"`
}

// OwesGenerations reports whether InheritGenerations has yet to finish with this backup. Until then the backup may list
// generations that this catalog does not know, and so does not repair.
func (b Backup) OwesGenerations() bool { return b.Adopted && !b.Inherited }

// Backups says which backups the hosts must keep. One that is older than Latest
// and not in Kept is condemned, unless lost commands took it: see MayPruneBackup.
type Backups struct {
	Latest   uint64   // the last one begun, and the only one that can still finish
	Kept     []Backup // oldest first
	Restored bool     // the catalog has been restored, and no backup has finished since
	// Abandoned means that Latest will never finish.
	Abandoned bool `cbor:",omitzero" since:"2"`
	// Unsearched is the To of the last Gap until the hosts have been asked which backups they have, and zero afterwards. The
	// commands that were lost in that gap may have taken backups that this catalog does not know.
	Unsearched uint64 `cbor:",omitzero" since:"2"`
	// InheritedAt is a number that was issued when InheritGenerations last finished with a backup. See SearchRound.
	InheritedAt uint64 `cbor:",omitzero" since:"2"`
	// Foreign lists the numbers of other catalogs that overlap this one's: see skipPastBackups.
	Foreign []span `cbor:",omitzero" since:"2"`
	// Grace is what the cleanup grace was when Latest began. It is stored so that a catalog restored from that backup knows it.
	Grace time.Duration `cbor:",omitzero" since:"2"`
	// KeepAdopted, unless it is zero, keeps the Adopted backups however old they are, because one of them may have the
	// only key to a bundle that this catalog cannot read. It is one more than the number of the last cleanup pass that
	// found such a bundle. A later pass that finds none clears it.
	KeepAdopted uint64 `cbor:"Held,omitzero" since:"2"`
	// GivenUp is the number up to which the operator has given up what lost commands wrote: see IsUnclaimed.
	GivenUp uint64 `cbor:",omitzero" since:"3"`
}

func (b Backups) keeps(id uint64) bool {
	return slices.ContainsFunc(b.Kept, func(k Backup) bool { return k.ID == id })
}

// own lists the kept backups that are certain to be of this catalog's history, oldest first.
func (b Backups) own() []Backup {
	return slices.DeleteFunc(slices.Clone(b.Kept), func(k Backup) bool { return k.Adopted })
}

// Newest returns the newest backup of this catalog's history. Only if there is none does it return an Adopted one.
func (b Backups) Newest() (_ Backup, ok bool) {
	among := b.own()
	if len(among) == 0 {
		among = b.Kept
	}
	if len(among) == 0 {
		return Backup{}, false
	}
	return among[len(among)-1], true
}

// Condemned reports whether a backup has expired, has been abandoned, or is unknown and older than Latest. That alone does not
// allow deleting it: see MayPruneBackup.
func (b Backups) Condemned(id uint64) bool {
	return (id < b.Latest || id == b.Latest && b.Abandoned) && !b.keeps(id) && !b.isForeign(id)
}

// Unfinished reports whether Latest is still being written, as far as the catalog knows.
func (b Backups) Unfinished() bool { return b.Latest != 0 && !b.Abandoned && !b.keeps(b.Latest) }

// need reports whether restoring some backup may need a generation. lastUse is what Meta.LastID was when a
// file of this catalog could last have used the generation, so a backup that began later does not need it.
func (b Backups) need(gen, lastUse uint64) bool {
	return b.Unsearched != 0 || b.Unfinished() && b.Latest <= lastUse || slices.ContainsFunc(b.Kept, func(k Backup) bool {
		return (k.ID <= lastUse || k.Adopted) && (k.LastID == 0 || gen <= k.LastID)
	})
}

var backups = catalog.NewTable[Backups](0x3f)

func init() {
	catalog.RegisterCommand(catalog.V1, "BeginBackup", BeginBackup{})
	catalog.RegisterCommand(catalog.V1, "FinishBackup", FinishBackup{})
	catalog.RegisterCommand(catalog.V2, "AbandonBackup", AbandonBackup{})
	catalog.RegisterCommand(catalog.V2, "AdoptBackups", AdoptBackups{})
	catalog.RegisterQuery(catalog.V1, "GetBackups", GetBackups{})
}

// ReadBackups reads the list of backups.
func ReadBackups(v *catalog.View) Backups {
	b, _ := backups.Get(v, nil)
	return b
}

// GetBackups is ReadBackups as a query.
type GetBackups struct{}

// Run implements Query.
func (GetBackups) Run(v *catalog.View) (Backups, error) { return ReadBackups(v), nil }

// BeginBackup numbers a new backup. It drops those older than KeepFor, but never the newest, nor one that is unclaimed.
type BeginBackup struct{ KeepFor time.Duration }

// Apply refuses after a gap until the hosts have been searched. Raising Latest before that would condemn the
// backups that lost commands took.
func (c BeginBackup) Apply(tx *catalog.Tx) (Backups, error) {
	b := ReadBackups(tx.View)
	if b.Unsearched != 0 {
		return b, catalog.Refuse(AttemptClosed, "the hosts must first be asked which backups they have")
	}
	b.Latest, b.Abandoned = tx.NewID(), false
	if tx.Has(catalog.BackupsSpanTheGrace) {
		b.Grace = c.KeepFor
	}
	return putBackups(tx, b, c.KeepFor), nil
}

// FinishBackup records a backup that is whole on the hosts.
type FinishBackup struct {
	Backup  Backup
	KeepFor time.Duration
}

// Apply refuses if another backup has begun since.
func (c FinishBackup) Apply(tx *catalog.Tx) (Backups, error) {
	b := ReadBackups(tx.View)
	if c.Backup.ID != b.Latest {
		return b, catalog.Refuse(AttemptClosed, "a later backup has begun")
	}
	if tx.Has(catalog.BackupsSpanTheGrace) && !b.Unfinished() {
		return b, catalog.Refuse(AttemptClosed, "the backup has been given up or recorded already")
	}
	b.Kept, b.Restored = append(b.Kept, c.Backup), false
	return putBackups(tx, b, c.KeepFor), nil
}

// AbandonBackup gives up a backup that has not finished, so that nothing is kept for its sake.
type AbandonBackup struct{ ID uint64 }

// Apply does nothing until the hosts have been searched, since lost commands may have finished the backup.
func (c AbandonBackup) Apply(tx *catalog.Tx) (Backups, error) {
	b := ReadBackups(tx.View)
	if c.ID == b.Latest && b.Unfinished() && b.Unsearched == 0 {
		b.Abandoned = true
		backups.Put(tx, nil, b)
	}
	return b, nil
}

// AdoptBackups reports the backups that the hosts were found to have after a Gap.
type AdoptBackups struct {
	Gap   uint64 // Backups.Unsearched, from before the search
	Found []Backup
}

// Apply keeps the backups that lost commands took, and forgets the ones that they deleted.
func (c AdoptBackups) Apply(tx *catalog.Tx) (Backups, error) {
	b := ReadBackups(tx.View)
	if c.Gap == 0 || c.Gap != b.Unsearched {
		return b, nil
	}
	skipPastBackups(tx, c.Found)
	b = ReadBackups(tx.View)
	own := slices.DeleteFunc(slices.Clone(c.Found), func(k Backup) bool { return k.EarlierIDs != tx.Meta().EarlierIDs })
	found := Backups{Kept: slices.SortedStableFunc(slices.Values(own), func(a, b Backup) int { return cmp.Compare(a.ID, b.ID) })}
	for _, k := range found.Kept {
		found.Latest = k.ID
		if k.ID > b.Latest || k.ID == b.Latest && b.Unfinished() {
			k.Adopted = true
			b.Kept, b.Latest, b.Abandoned = append(b.Kept, k), k.ID, false
		}
	}
	// A kept backup that was not found is forgotten only if a later one was found. Otherwise its hosts may just be away.
	b.Kept = slices.DeleteFunc(b.Kept, func(k Backup) bool { return found.Condemned(k.ID) && !waitsForOperator(tx, k) })
	b.Unsearched = 0
	backups.Put(tx, nil, b)
	return b, nil
}

// recentBackups is how many of the newest backups are kept however close together they are.
const recentBackups = 3

func putBackups(tx *catalog.Tx, b Backups, keepFor time.Duration) Backups {
	if !tx.Has(catalog.BackupsSpanTheGrace) {
		b.Kept = b.Kept[max(len(b.Kept)-recentBackups, 0):]
	}
	newest, _ := b.Newest()
	apart := tx.Has(catalog.OwnBackupsAreKeptApart)
	for i := 0; i < len(b.Kept)-1 && tx.Age(b.Kept[i].Time, tx.Now) >= keepFor; {
		if k := b.Kept[i]; apart && k.ID == newest.ID || b.KeepAdopted != 0 && k.Adopted || waitsForOperator(tx, k) {
			i++
		} else {
			b.Kept = slices.Delete(b.Kept, i, i+1)
		}
	}
	if apart { // an adopted backup lacks this history's commits, so it stands in for none of its backups
		thinned := Backups{Kept: thin(tx, b.own(), keepFor)}
		b.Kept = slices.DeleteFunc(b.Kept, func(k Backup) bool { return !k.Adopted && !thinned.keeps(k.ID) })
	} else {
		b.Kept = thin(tx, b.Kept, keepFor)
	}
	backups.Put(tx, nil, b)
	return b
}

func setKeepAdopted(tx *catalog.Tx, pass uint64) {
	if b := ReadBackups(tx.View); b.KeepAdopted != pass {
		b.KeepAdopted = pass
		backups.Put(tx, nil, b)
	}
}

// thin drops backups so that the older ones lie further apart. A backup goes if the time between its two neighbours is at most
// the age of the newer neighbour, and at most a seventh of keepFor. The second limit means that when the oldest backup expires,
// the next is not much younger. Adopted backups and the newest few always stay.
func thin(tx *catalog.Tx, kept []Backup, keepFor time.Duration) []Backup {
	for i := 1; i < len(kept)-recentBackups; {
		older, newer := kept[i-1].Time, kept[i+1].Time
		if newer.Sub(older).Abs() <= min(max(tx.Age(newer, tx.Now), time.Minute), keepFor/7) && !kept[i].Adopted {
			kept = slices.Delete(kept, i, i+1)
		} else {
			i++
		}
	}
	return kept
}
