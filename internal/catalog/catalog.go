// Package catalog is the replicated state machine: accounts, repositories,
// commits, files, bundles and where their pieces lie. It has no network and no
// clock; the leader stamps the time on each entry.
//
// An operation is a struct with an Apply method (a Command) or a Run method (a
// Query), registered under a fixed name in the file that defines it. Read Version
// before changing one. A command does bounded work, and changes nothing if it
// returns an error.
package catalog

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
)

// Entry is a command as it stands in the log.
type Entry struct {
	Request
	// ID makes a resent entry return its first result instead of running twice.
	ID [16]byte
	// After is a step that had been applied before the entry was first sent. It
	// tells the catalog whether it would still remember an earlier arrival.
	After uint64
	Time  time.Time
	// Fence is set on a change that a client asked for.
	Fence Fence `cbor:",omitzero" since:"2"`
	// Allowance, if set, is the part of CommandBudget that this try may use. The leader sets it.
	Allowance Work `cbor:",omitzero" since:"2"`
}

// Versions tells a cache whether anything it holds may be out of date.
type Versions struct {
	Step  uint64 // counts commands
	Names uint64 // last step that changed accounts, repositories, refs, what is committed, or the epoch
	Data  uint64 // last step that retired, removed or replaced a file or a bundle
	// Withdrawn is the last step that may have taken away a right to read a file. It is zero at V1.
	Withdrawn uint64 `cbor:",omitzero" since:"2"`
}

// Reply is the outcome of a request.
type Reply struct {
	Value    cbor.RawMessage `cbor:",omitempty"`
	Err      *Error          `cbor:",omitempty"`
	Versions Versions
	// Era is the control node's, on answers to queries. Versions of different eras cannot be compared.
	Era uint64 `cbor:",omitempty"`
	// Version is the cluster's, or zero for V1.
	Version Version `cbor:",omitzero" since:"2"`
}

// Result decodes a reply.
func Result[R any](r Reply) (out R, err error) {
	if r.Err != nil {
		return out, r.Err
	}
	err = Unmarshal(r.Value, &out)
	return out, err
}

// Reply wraps the outcome of a request that met this state.
func (v *View) Reply(value any, err error) Reply {
	reply := Reply{Versions: v.Meta().Versions, Version: v.Meta().Version}
	if err == nil {
		reply.Value = Marshal(value)
	} else if e, ok := errors.AsType[*Error](err); ok {
		reply.Err = e
	} else {
		reply.Err = &Error{Code: Invalid, Message: err.Error()}
	}
	return reply
}

// Answer runs an encoded query.
func Answer(v *View, req Request) Reply { return AnswerWithin(v, req, QueryBudget) }

// AnswerWithin is Answer with only a part of QueryBudget.
func AnswerWithin(v *View, req Request, allowance Work) Reply {
	op, args, err := req.decode()
	if err == nil && op.run == nil {
		err = refuse(Invalid, "%s is not a query", req.Op)
	}
	if err != nil {
		return v.Reply(nil, err)
	}
	return v.Reply(v.limited(req, QueryBudget, allowance, func() (any, error) { return op.run(v, args) }))
}

// remembered is how many steps a result is kept for resent entries.
const remembered = 1 << 17

var (
	results    = newTable[Reply](0x11)    // entry ID
	resultRing = newTable[[16]byte](0x12) // step modulo remembered
)

// Machine applies log entries. It panics if the disk fails or an entry comes
// from a newer release: a replica that passed over an entry would differ for ever.
type Machine struct{}

// Apply runs one encoded Entry on an indexed batch and returns its encoded Reply.
func (Machine) Apply(b *pebble.Batch, _ uint64, raw []byte) []byte {
	var e Entry
	check(Unmarshal(raw, &e))
	op, args, err := e.decode()
	if errors.Is(err, ErrUnknown) {
		check(err)
	}
	return step(b, e, func(tx *Tx) (any, error) {
		if err != nil {
			return nil, err
		}
		if err := tx.passFence(e.Fence, args); err != nil {
			return nil, err
		}
		return op.apply(tx, args)
	})
}

// Refuse records a refusal as the entry's result, so that it does not run if it is sent again.
func (Machine) Refuse(b *pebble.Batch, raw []byte) []byte {
	var e Entry
	_ = Unmarshal(raw, &e) // that may be why it failed
	return step(b, e, func(*Tx) (any, error) {
		return nil, refuse(Invalid, "this change failed inside the hub, and the operator has skipped it")
	})
}

// step runs a command once, however often its entry is sent.
func step(b *pebble.Batch, e Entry, run func(*Tx) (any, error)) []byte {
	tx := &Tx{View: NewView(b), batch: b, Now: e.Time}
	tx.rows = map[string][]byte{}
	meta := tx.Meta()
	if first, ok := results.get(tx.View, e.ID[:]); ok {
		return Marshal(first)
	}
	if meta.Step >= e.After+remembered {
		return Marshal(tx.Reply(nil, refuse(Expired, "the request is too old to tell whether it already ran")))
	}
	meta.Step++
	before := *meta
	value, err := tx.run(e, run)
	if err != nil {
		tx.rollBack()
		*meta, value = before, nil
	} else {
		tx.noteWithdrawals()
	}
	if CodeOf(err) == OverAllowance {
		return Marshal(tx.Reply(nil, err)) // not remembered, since the same entry is to come again
	}
	tx.checkVersion(V1, value)
	reply := tx.Reply(value, err)

	slot := key{}.u64(meta.Step % remembered)
	if old, ok := resultRing.get(tx.View, slot); ok {
		results.delete(tx, old[:])
	}
	resultRing.put(tx, slot, e.ID)
	results.put(tx, e.ID[:], reply)
	metas.put(tx, nil, *meta)
	return Marshal(reply)
}

// Version is the version of the state that r reads.
func (Machine) Version(r pebble.Reader) int { return int(NewView(r).Version()) }
