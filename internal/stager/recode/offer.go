package recode

// This file has the route on which a gateway offers a pushed patch. An offer waits in the backlog without its body, so the gateway
// can still give the bundle to another holder. The answer has the bundle's receipt, so that its file's SHA-256 needs no relay.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/format/pushed"
	"granary/internal/piece"
	"granary/internal/rightofway"
	"granary/internal/rpc"
	"granary/internal/stager/hashrelay"
)

// StoreMethod is ReceiveMethod from catalog.PatchesHaveReceipts on.
const StoreMethod rpc.OfferMethod[Offered, Stored] = "/v8/patched"

// These are the notes of StoreMethod, before and after rpc.Wanted.
const (
	Queued rpc.Note = "queued" // other bundles have all the places
	Coded  rpc.Note = "coded"  // the patch waits for its pack
)

// Offered is a Sent without its Body.
type Offered struct {
	Sent
	BodyLen int64
	// IfHeld, unless it is zero, is a generation without which the stager is to leave the bundle to others.
	IfHeld uint64
	// IfBelow, unless it is zero, has it wait until this stager is less busy than that, since another is getting on with it.
	IfBelow Load
	// MayPass lets the stager pass, if another holder has stored the previous version. So work that has moved stays there.
	MayPass bool
	// MoreFor is how long the trainer will go on sending at least, during which a pack can wait to be filled.
	MoreFor time.Duration
}

// Stored is zero if the bundle is to be staged plain.
type Stored struct {
	Ref     bundle.Ref
	Receipt hashrelay.Receipt
	// These say that the stager has left the bundle to others.
	NotHeld, Passed bool
}

// bodyWithin is how long a place waits for a body, or for its memory. A gateway that has frozen must not hold up the others.
const bodyWithin = 250 * time.Millisecond

// arrival is a bundle on its way through a Receiver.
type arrival struct {
	Sent
	bodyLen int64
	patched pushed.Bundle // is nil until it is taken

	// These are set if it has come as an offer.
	offer     *rpc.Offer
	coded     func()
	moreUntil time.Time
	memory    int64 // what it holds of the requests'
	// mayWaitForHosts says that it is counted among the cold requests already.
	mayWaitForHosts bool
}

// isOpen reports whether the gateway may still give the bundle to another stager.
func (a *arrival) isOpen() bool { return a.offer != nil && a.Body == nil }

func (a *arrival) noteCoded() {
	if a.offer != nil {
		a.coded()
		a.offer.Say(Coded)
	}
}

func (r *Receiver) registerStore(mux *http.ServeMux, way *rightofway.Way) {
	StoreMethod.Handle(mux, func(ctx context.Context, in Offered, offer *rpc.Offer) (out Stored, err error) {
		if in.BodyLen <= 0 || in.BodyLen > pushed.MaxLen {
			return out, rpc.Errorf(http.StatusBadRequest, "no patch has %d bytes", in.BodyLen)
		} else if in.IfHeld != 0 && !r.coder.bundles.Shelf.HasMost(in.IfHeld) {
			return Stored{NotHeld: true}, nil
		} else if in.MayPass && r.holdings.wasMadeElsewhere(in.BundlePlan) {
			return Stored{Passed: true}, nil
		}
		sayQueued := func() { offer.Say(Queued) }
		coded, err := r.backlog.enter(ctx, in.IfBelow, sayQueued)
		if err != nil {
			return out, err
		}
		defer coded()
		defer way.Take()()
		a := &arrival{Sent: in.Sent, bodyLen: in.BodyLen, offer: offer, coded: coded, moreUntil: time.Now().Add(in.MoreFor)}
		if in.IfHeld == 0 {
			end, err := r.requests.expectCold(ctx, a, sayQueued)
			if err != nil {
				return out, err
			}
			defer end()
		}
		out.Ref, err = r.receive(piece.ForUser(ctx), a)
		r.requests.all.Release(a.memory)
		if out.Ref.Gen != 0 {
			out.Receipt = r.hasher.Receipt(in.Hash)
		}
		return out, err
	})
}

// takePlace waits until the bundle is among the next to be coded. The place is given back when its last span begins, or by leave.
func (t *task) takePlace(ctx context.Context, a *arrival) error {
	if !t.places.TryAcquire(t.owner, 1) {
		if a.isOpen() {
			a.offer.Say(Queued)
		}
		if err := t.places.AcquireRanked(ctx, t.owner, 1, t.left); err != nil {
			return err
		}
	}
	t.leave = sync.OnceFunc(func() { t.places.Release(t.owner, 1) })
	return nil
}

// take gets and parses the bundle's body, unless it has been.
func (t *task) take(ctx context.Context, a *arrival) (err error) {
	if a.isOpen() {
		late := time.AfterFunc(bodyWithin, t.leave)
		err = t.readBody(ctx, a)
		late.Stop()
	}
	if err != nil || a.patched != nil {
		return err
	} else if a.patched, err = pushed.Parse(a.Body, a.Hash); err == nil && t.size != int64(planLen(a.patched)) {
		return errors.New("the plan is not of the bundle's length")
	}
	return err
}

var errNoBody = errors.New("the body has not come")

func (t *task) readBody(ctx context.Context, a *arrival) error {
	body, size := a.offer.Take(), min(a.bodyLen, t.requests.size)
	if err := t.requests.all.Acquire(ctx, size); err != nil {
		return err
	}
	a.memory, a.Body = size, make([]byte, a.bodyLen)
	if _, err := io.ReadFull(body, a.Body); err != nil {
		return errors.Join(errNoBody, err)
	}
	_, _ = io.Copy(io.Discard, body) // net/http notices that a caller has left only after the body's end
	return nil
}

func planLen(b pushed.Bundle) (n int) {
	for _, s := range b.Sections() {
		n += s.Len
	}
	return n
}
