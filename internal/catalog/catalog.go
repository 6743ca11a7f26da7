// Package catalog is the replicated state machine. It has no network and no clock;
// the leader stamps the time on each entry.
//
// This package is the machine alone: log entries, tables, budgets and versions.
// What it stores is in the packages below this one, such as repos, files, storage and
// accounts. Each of those declares its own tables and operations, and package complete imports them all.
//
// An operation is a struct with an Apply method (a Command) or a Run method (a Query), registered under a fixed name in the
// file that defines it. Read Version before changing one. A command does bounded work, and changes nothing if it returns an
// error. Commands are numbered in the order in which they run.
//
// Work that is too large for one command is done in steps: the caller sends one command after another, and each does a bounded
// part. A step is "spent" once it has done its part, which Tx.Spent reports.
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
	// After is the number of a command that had run before the entry was first sent. The catalog remembers
	// only recent results, so it refuses an entry that is so old that its first result could be forgotten.
	After uint64
	Time  time.Time
	// TimeGuessed says that the control nodes have not agreed on the time since they started.
	TimeGuessed bool `cbor:",omitzero" since:"2"`
	// Fence is set on a change that a client asked for.
	Fence Fence `cbor:",omitzero" since:"2"`
	// Token, if set, is the hash of the token that the client sent. It must still be valid when the command runs.
	Token [32]byte `cbor:",omitzero" since:"2"`
	// Naming, if set, must still allow a change when the command runs.
	Naming Naming `cbor:",omitzero" since:"4"`
	// Allowance, if set, is the part of CommandBudget that the command may use. The leader sets it, and proposes the entry
	// again with a larger one if it was not enough: see OverAllowance.
	Allowance Work `cbor:",omitzero" since:"2"`
	// Down lists, in order, the stagers and hosts that the leader finds down. The leader sets it: see View.Knowing.
	Down []NodeID `cbor:",omitzero" since:"5"`
}

// Versions tells a cache whether any of its answers may be out of date. It has nothing to do with the cluster's Version.
type Versions struct {
	LastCommand uint64 `cbor:"Step"` // the number of the latest command
	Names       uint64 // the last command that changed accounts, repositories, refs, what is committed, or the dedup epoch
	Data        uint64 // the last command that retired, removed or replaced a file or a bundle
	// Withdrawn is the last command that may have taken away a right to read a file. It is zero at V1.
	Withdrawn uint64 `cbor:",omitzero" since:"2"`
}

// Reply is the outcome of a request.
type Reply struct {
	Value    cbor.RawMessage `cbor:",omitempty"`
	Err      *Error          `cbor:",omitempty"`
	Versions Versions
	// Era names the last election among all control nodes, and is set on answers to queries.
	// Commands may be lost between eras, so their Versions cannot be compared.
	Era uint64 `cbor:",omitempty"`
	// Version is the cluster's, or zero for V1.
	Version Version `cbor:",omitzero" since:"2"`
	// Scope is what a query has read.
	Scope Scope `cbor:",omitzero" since:"2"`
}

// Result decodes a reply.
func Result[R any](r Reply) (out R, err error) {
	if r.Err != nil {
		return out, r.Err
	}
	err = Unmarshal(r.Value, &out)
	return out, err
}

// Reply wraps a request's outcome with the versions of the state that it saw.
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
		err = Refuse(Invalid, "%s is not a query", req.Op)
	}
	if err != nil {
		return v.Reply(nil, err)
	}
	// The memos are dropped because a row that is found in one is not read again, and so would be left out of the scope.
	v.scope, v.memos = Scope{Narrow: true}, nil
	reply := v.Reply(v.limited(req, QueryBudget, allowance, func() (any, error) { return op.run(v, args) }))
	reply.Scope = v.scope
	return reply
}

// remembered is how many of the latest commands have their results stored, in case an entry is sent again.
const remembered = 1 << 17

var (
	results    = NewTable[Reply](0x11)    // entry ID
	resultRing = NewTable[[16]byte](0x12) // command number modulo remembered
)

// ReplyTo returns the reply that an entry got, if it has run lately.
func (v *View) ReplyTo(e Entry) (_ Reply, ran bool) { return results.Get(v, e.ID[:]) }

// Machine applies log entries. It panics if the disk fails or an entry comes
// from a newer release: a replica that skipped an entry would differ for ever.
type Machine struct {
	Feed   *Feed       // may be nil
	Recent *RecentRows // may be nil
}

// Apply runs one encoded Entry on an indexed batch and returns its encoded Reply.
func (m Machine) Apply(b *pebble.Batch, _ uint64, raw []byte) []byte {
	var e Entry
	check(Unmarshal(raw, &e))
	op, args, err := e.decode()
	if errors.Is(err, ErrUnknown) {
		check(err)
	}
	tx := newTx(b, m.Recent, e.Time)
	var scopes []uint64
	if err == nil && e.Fence != (Fence{}) {
		scopes = scopesOf(tx.View, args)
	}
	return applyOnce(tx, e, scopes, func(tx *Tx) (any, error) {
		if err != nil {
			return nil, err
		}
		if err := tx.checkFence(e.Fence, scopes); err != nil {
			return nil, err
		}
		if e.Token != [32]byte{} {
			if tx.bearer, err = checkToken(tx, e.Token); err != nil {
				return nil, err
			}
		}
		if e.Naming != (Naming{}) {
			if err := checkNaming(tx.View, e.Naming); err != nil {
				return nil, err
			}
		}
		tx.feed = m.Feed
		tx.Knowing(e.Down)
		return op.apply(tx, args)
	})
}

// Refuse records a refusal as the entry's result, so that it does not run if it is sent again.
func (m Machine) Refuse(b *pebble.Batch, raw []byte) []byte {
	var e Entry
	_ = Unmarshal(raw, &e) // the entry may have failed because it cannot be decoded
	return applyOnce(newTx(b, m.Recent, e.Time), e, nil, func(*Tx) (any, error) {
		return nil, Refuse(Invalid, "this change failed inside the hub, and the operator has skipped it")
	})
}

// applyOnce runs a command once, however often its entry is sent, and undoes its writes if it fails.
// scopes lists the scopes in which its Fence orders it.
func applyOnce(tx *Tx, e Entry, scopes []uint64, run func(*Tx) (any, error)) []byte {
	tx.entry = e.ID
	meta := tx.Meta()
	if first, ok := tx.ReplyTo(e); ok {
		return Marshal(first)
	}
	if meta.LastCommand >= e.After+remembered {
		return Marshal(tx.Reply(nil, Refuse(Expired, "the request is too old to tell whether it already ran")))
	}
	meta.LastCommand++
	if tx.Has(TimesAreTracked) {
		meta.Timeline.note(e)
	}
	before := *meta
	value, err := tx.run(e, run)
	if err != nil {
		tx.rollBack()
		*meta, value = before, nil
	} else {
		tx.noteWithdrawals()
		tx.recordChange(before.Names)
	}
	tx.recordTurn(e.Fence, scopes, CodeOf(err))
	if CodeOf(err) == OverAllowance {
		// This result is not stored, since the leader sends the same entry again with a larger allowance.
		tx.draft.flush()
		return Marshal(tx.Reply(nil, err))
	}
	tx.checkVersion(value)
	reply := tx.Reply(value, err)

	slot := IDKey(meta.LastCommand % remembered)
	if old, ok := resultRing.Get(tx.View, slot); ok {
		results.Delete(tx, old[:])
	}
	resultRing.Put(tx, slot, e.ID)
	results.Put(tx, e.ID[:], reply)
	metas.Put(tx, nil, *meta)
	tx.draft.flush()
	tx.feed.publish(tx)
	return Marshal(reply)
}

// Version is the version of the state that r reads.
func (Machine) Version(r pebble.Reader) int { return int(NewView(r).Version()) }
