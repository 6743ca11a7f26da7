package quotas

// This file has quotas on stored bytes. What a file takes is not known at its commit: it shares bundles, and may be recoded later.
// So the leader counts afterwards, and an owner is refused once a count has reached the limit.

import (
	"granary/internal/catalog"
	"granary/internal/frozen"
)

func init() { catalog.RegisterCommand(catalog.V8, "NoteStored", NoteStored{}) }

// Charged is what counts against the limit. Stored may be old, or have all of a bundle of which the owner uses a part.
func (q Quota) Charged() int64 {
	if q.OnStored {
		return min(q.Stored, q.Used)
	}
	return q.Used
}

func (q Quota) admitStored(more int64) error {
	if more <= 0 || q.Charged()-q.Proposed < q.Limit {
		return nil
	}
	return catalog.Refuse(OverQuota, "%s's quota of %s of stored bytes is full: free some by purging old files, squashing history or "+
		"deleting repositories, until `granary space` shows room, or ask an operator to raise it", q.Owner, frozen.Bytes(uint64(q.Limit)))
}

// AdmitUpload is Admit for new files. Under a quota on stored bytes, it bounds how far one commit can pass that before it is counted.
func (q Quota) AdmitUpload(more int64) error {
	if q.OnStored && more > q.Limit {
		return catalog.Refuse(OverQuota, "%s of new files are more than %s's whole quota of %s: ask an operator to raise it",
			frozen.Bytes(uint64(more)), q.Owner, frozen.Bytes(uint64(q.Limit)))
	}
	return q.Admit(more)
}

// CheckUpload is Check for new files.
func CheckUpload(v *catalog.View, owner catalog.UserID, more int64) error {
	q, _ := quotaRows.Get(v, catalog.IDKey(owner))
	return q.AdmitUpload(more)
}

// NoteStored records the leader's count of an owner's stored bytes.
type NoteStored struct {
	Owner catalog.UserID
	Bytes int64
}

// Apply implements Command.
func (c NoteStored) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	if q, _ := quotaRows.Get(tx.View, catalog.IDKey(c.Owner)); q.OnStored {
		q.Stored = c.Bytes
		quotaRows.Put(tx, catalog.IDKey(c.Owner), q)
		tx.NamesChanged()
	}
	return none, nil
}
