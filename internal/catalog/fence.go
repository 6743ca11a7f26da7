package catalog

import (
	"reflect"
	"time"
)

// Fence keeps a request whose client has hung up from taking effect after a later one.
//
// A gateway proposes a client's change only after seeing that the client is still connected. Yet the gateway or the leader may
// freeze at any instant after that, while the client gives up and makes a newer change elsewhere. When that newer request
// arrives, the catalog has already run the command numbered Connected, so the request's Arrived is at least that number. The
// catalog therefore refuses a command once it has run another of the same scope whose Arrived is that high. The gateway then
// checks the connection again and, if the client is still there, proposes the command anew.
//
// A command that is proposed anew has a later Connected, so the requests that had arrived
// by then cannot overtake it a second time. Only new arrivals can. If they keep doing so,
// the gateway sets Reserve, which makes them wait.
type Fence struct {
	// Arrived is a command number that the leader confirmed after the request had arrived.
	Arrived uint64
	// Connected is the number of a command that had run before the client was last seen connected.
	Connected uint64
	// Reserve asks that, if the command is refused, later arrivals wait until it has
	// run or this much time has passed. Safety does not depend on it.
	Reserve time.Duration `cbor:",omitzero"`
}

// The refusals of a fenced command. After either, its sender should propose it anew.
const (
	Overtaken Code = "Overtaken" // a request that may be the same client's next has run
	Reserved  Code = "Reserved"  // an earlier request has reserved the next turn
)

// AtFence reports whether the code is one of a fence's refusals.
func (c Code) AtFence() bool { return c == Overtaken || c == Reserved }

// scopeOrder is what a scope remembers of the requests that it has seen.
type scopeOrder struct {
	// Past is one more than the highest Fence.Arrived of any command that has run in the scope.
	Past uint64
	// Until the reservation ends, commands that arrived after ReservedFor are refused.
	ReservedFor   uint64    `cbor:",omitzero"`
	ReservedUntil time.Time `cbor:",omitzero"`
}

var scopeOrders = NewTable[scopeOrder](0x62).AddedIn(V2) // scope

// A fence orders a command only against others of the same scope. A scope here is a number, and has nothing to do with the type
// Scope. Repositories are spread over a fixed number of scopes, so that no row ever needs deleting. When two share a scope, the
// only cost is a rare second proposal.
const (
	hubScope   = 0 // accounts, tokens, members, nodes and the names of repositories
	repoScopes = 1 << 16
)

// RepoNamer is implemented by a command on one repository that also takes or frees a repository's name.
type RepoNamer interface{ ChangesRepoNames() }

// scopesOf returns the scopes of the repositories that a command names in its RepoID fields.
// It adds hubScope if there are none, or if the command also changes repositories' names.
func scopesOf(v *View, command any) (scopes []uint64) {
	value := reflect.ValueOf(command)
	for _, field := range reflect.VisibleFields(value.Type()) {
		embedded := len(field.Index) > 1
		if field.Type == reflect.TypeFor[RepoID]() && (!embedded || v.Has(PurgesAreFencedByRepo)) {
			scopes = append(scopes, 1+value.FieldByIndex(field.Index).Uint()%repoScopes)
		}
	}
	if _, names := command.(RepoNamer); names || scopes == nil {
		return append(scopes, hubScope)
	}
	return scopes
}

// checkFence refuses a command that has been overtaken, or must wait for an earlier one.
func (tx *Tx) checkFence(f Fence, scopes []uint64) (refusal error) {
	f.Arrived = tx.arrival(f)
	for _, scope := range scopes {
		if o, _ := scopeOrders.Get(tx.View, IDKey(scope)); o.Past > f.Connected {
			return Refuse(Overtaken, "a later request has overtaken this one")
		} else if o.bars(f, tx.Now) {
			refusal = Refuse(Reserved, "an earlier request goes first")
		}
	}
	return refusal
}

// recordTurn notes how a fenced command has ended. One that its fence let through counts as having run
// even if it then failed, since a client may act on a refusal as on a success.
func (tx *Tx) recordTurn(f Fence, scopes []uint64, outcome Code) {
	f.Arrived = tx.arrival(f)
	for _, scope := range scopes {
		o, _ := scopeOrders.Get(tx.View, IDKey(scope))
		switch {
		case outcome.AtFence():
			if f.Reserve > 0 && !o.bars(f, tx.Now) {
				o.ReservedFor, o.ReservedUntil = f.Arrived, tx.Now.Add(f.Reserve)
			}
		case f.Reserve > 0 && f.Arrived == o.ReservedFor:
			// The reservation ends even after OverAllowance, or others would wait while this command
			// queues for a larger allowance.
			o = scopeOrder{Past: o.Past}
		}
		if !outcome.AtFence() && outcome != OverAllowance {
			o.Past = max(o.Past, f.Arrived+1)
		}
		scopeOrders.Put(tx, IDKey(scope), o)
	}
}

// arrival returns f.Arrived, but never a number that this catalog has yet to reach.
// A gateway can send such a number if the catalog has lost commands.
func (tx *Tx) arrival(f Fence) uint64 { return min(f.Arrived, tx.meta.LastCommand-1) }

// bars reports whether the command must wait for an earlier request's reservation.
func (o scopeOrder) bars(f Fence, now time.Time) bool {
	// A reservation that ends far later than MaxReserve allows was made while the clock ran ahead, so it is ignored.
	left := o.ReservedUntil.Sub(now)
	return f.Arrived > o.ReservedFor && left > 0 && left <= 2*MaxReserve
}

// MaxReserve is the longest that a request whose sender has frozen can keep others waiting.
const MaxReserve = 5 * time.Second
