// Package catalog is the replicated state machine: accounts, repositories,
// commits, files, bundles and where their pieces lie. It has no network and no
// clock; the leader stamps the time on each entry.
//
// An operation is a struct with an Apply method (a Command) or a Run method (a
// Query), registered in the file that defines it. Its type name and field names
// are its wire form. A command does bounded work, and changes nothing if it
// returns an error.
package catalog

import (
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
)

// Format is the version of log entries and of the rows they write.
const Format = 1

// Command is one step of the state machine, with result R.
type Command[R any] interface{ Apply(*Tx) (R, error) }

// Query reads one consistent state, with result R.
type Query[R any] interface{ Run(*View) (R, error) }

var (
	commands = map[string]func(*Tx, []byte) (any, error){}
	queries  = map[string]func(*View, []byte) (any, error){}
)

func registerCommand[C Command[R], R any](zero C) {
	commands[opName(zero)] = func(tx *Tx, args []byte) (any, error) {
		var c C
		if err := Unmarshal(args, &c); err != nil {
			return nil, refuse(Invalid, "%v", err)
		}
		return c.Apply(tx)
	}
}

func registerQuery[Q Query[R], R any](zero Q) {
	queries[opName(zero)] = func(v *View, args []byte) (any, error) {
		var q Q
		if err := Unmarshal(args, &q); err != nil {
			return nil, refuse(Invalid, "%v", err)
		}
		return q.Run(v)
	}
}

func opName(op any) string { return reflect.TypeOf(op).Name() }

// Request is an encoded command or query.
type Request struct {
	Op   string
	Args cbor.RawMessage
}

// NewRequest encodes a command or query.
func NewRequest(op any) Request { return Request{opName(op), Marshal(op)} }

// Entry is a command as it stands in the log.
type Entry struct {
	Request
	Format int
	// ID makes a resent entry return its first result instead of running twice.
	ID [16]byte
	// After is a step that had been applied before the entry was first sent. It
	// tells the catalog whether it would still remember an earlier arrival.
	After uint64
	Time  time.Time
}

// Versions tells a cache whether anything it holds may be out of date.
type Versions struct {
	Step  uint64 // counts commands
	Names uint64 // last step that changed accounts, repositories, refs, what is committed, or the epoch
	Data  uint64 // last step that retired, removed or replaced a file or a bundle
}

// Reply is the outcome of a request.
type Reply struct {
	Value    cbor.RawMessage `cbor:",omitempty"`
	Err      *Error          `cbor:",omitempty"`
	Versions Versions
	// Era is the control node's, on answers to queries. Versions of different eras cannot be compared.
	Era uint64 `cbor:",omitempty"`
}

// Result decodes a reply.
func Result[R any](r Reply) (out R, err error) {
	if r.Err != nil {
		return out, r.Err
	}
	err = Unmarshal(r.Value, &out)
	return out, err
}

func newReply(value any, err error, versions Versions) Reply {
	if err == nil {
		return Reply{Value: Marshal(value), Versions: versions}
	}
	e, ok := errors.AsType[*Error](err)
	if !ok {
		e = &Error{Code: Invalid, Message: err.Error()}
	}
	return Reply{Err: e, Versions: versions}
}

// Answer runs an encoded query.
func Answer(v *View, req Request) Reply {
	run, ok := queries[req.Op]
	if !ok {
		return newReply(nil, refuse(Invalid, "unknown query %q", req.Op), v.Meta().Versions)
	}
	value, err := run(v, req.Args)
	return newReply(value, err, v.Meta().Versions)
}

// remembered is how many steps a result is kept for resent entries.
const remembered = 1 << 17

var (
	results    = newTable[Reply](0x11)    // entry ID
	resultRing = newTable[[16]byte](0x12) // step modulo remembered
)

// Machine applies log entries. It panics if the disk fails or an entry comes
// from a newer release: a replica that skipped an entry would differ for ever.
type Machine struct{}

// Apply runs one encoded Entry on an indexed batch and returns its encoded Reply.
func (Machine) Apply(b *pebble.Batch, _ uint64, raw []byte) []byte {
	var e Entry
	check(Unmarshal(raw, &e))
	run, ok := commands[e.Op]
	if !ok || e.Format != Format {
		panic(fmt.Sprintf("catalog: command %q of format %d needs a newer release", e.Op, e.Format))
	}
	tx := &Tx{View: NewView(b), batch: b, Now: e.Time}
	tx.rows = map[string][]byte{}
	meta := tx.Meta()
	if first, ok := results.get(tx.View, e.ID[:]); ok {
		return Marshal(first)
	}
	if meta.Step >= e.After+remembered {
		return Marshal(newReply(nil, refuse(Expired, "the request is too old to tell whether it already ran"), meta.Versions))
	}
	meta.Step++
	before := *meta
	value, err := run(tx, e.Args)
	if err != nil {
		tx.rollBack()
		*meta = before
	}
	reply := newReply(value, err, meta.Versions)

	slot := key{}.u64(meta.Step % remembered)
	if old, ok := resultRing.get(tx.View, slot); ok {
		results.delete(tx, old[:])
	}
	resultRing.put(tx, slot, e.ID)
	results.put(tx, e.ID[:], reply)
	metas.put(tx, nil, *meta)
	return Marshal(reply)
}

// Known reports whether this release can apply the command.
func Known(op string) bool { return commands[op] != nil }
