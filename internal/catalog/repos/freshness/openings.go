package freshness

import (
	"time"

	"granary/internal/catalog"
)

func init() {
	catalog.RegisterCommand(catalog.V5, "NoteOpening", NoteOpening{})
	catalog.RegisterCommand(catalog.V5, "NoteFetch", NoteFetch{})
	catalog.RegisterQuery(catalog.V5, "GetOpening", GetOpening{})
}

// NotOpened is GetOpening's answer for a reader of which there is no record.
const NotOpened catalog.Code = "NotOpened"

// Settling is the time that a reader is given to send its next request, and be refused, before another that looks just
// like it may open a newer version of the file.
const Settling = 2 * time.Second

// Opening says that a reader has been told of a version of a file.
type Opening struct {
	Reader  catalog.SHA256 // a hash of whatever the gateway knows the reader and the file by
	Version catalog.SHA256 // the file's
	Time    time.Time
	Due     int // how many fetches are still to follow
}

// Readers share a fixed number of rows, so that no row ever needs deleting. One that loses its row counts as never having opened the file.
var openings = catalog.NewTable[Opening](0x79).AddedIn(catalog.V5) // 20 bits of the reader's hash

// NoteOpening records that a reader has opened a version of a file.
type NoteOpening struct {
	User            catalog.UserID // who pays for the command
	Reader, Version catalog.SHA256
	// Fetches says that the reader may fetch the file next, which NoteFetch then records.
	Fetches bool
}

// Apply returns false, and records nothing, if the reader has opened another version and has not had its time to fetch that.
func (c NoteOpening) Apply(tx *catalog.Tx) (bool, error) {
	row, _ := GetOpening{c.Reader}.Run(tx.View)
	if row.Version != c.Version {
		if tx.Now.Sub(row.Time).Abs() < Settling {
			return false, nil
		}
		row = Opening{Reader: c.Reader, Version: c.Version}
	}
	row.Time = tx.Now
	if c.Fetches {
		row.Due++
	}
	openings.Put(tx, sharedRowKey(c.Reader[:]), row)
	return true, nil
}

// NoteFetch records that one of the fetches that were due has come.
type NoteFetch struct {
	User            catalog.UserID // who pays for the command
	Reader, Version catalog.SHA256 // as they were opened
}

// Apply implements Command.
func (c NoteFetch) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	if row, _ := (GetOpening{c.Reader}).Run(tx.View); row.Due > 0 && row.Version == c.Version {
		row.Due--
		openings.Put(tx, sharedRowKey(c.Reader[:]), row)
	}
	return none, nil
}

// GetOpening asks what a reader has opened last.
type GetOpening struct{ Reader catalog.SHA256 }

// Run implements Query.
func (q GetOpening) Run(v *catalog.View) (Opening, error) {
	row, _ := openings.Get(v, sharedRowKey(q.Reader[:]))
	if row.Reader != q.Reader {
		return Opening{}, catalog.Refuse(NotOpened, "the reader has not opened the file")
	}
	return row, nil
}
