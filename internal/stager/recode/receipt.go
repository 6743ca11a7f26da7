package recode

// This file has the route on which a stager answers a pushed patch with its receipt, so that its file's SHA-256 needs no relay.

import (
	"context"
	"io"
	"net/http"

	"granary/internal/format/bundle"
	"granary/internal/format/pushed"
	"granary/internal/piece"
	"granary/internal/rightofway"
	"granary/internal/rpc"
	"granary/internal/stager/hashrelay"
)

// StoreMethod is ReceiveMethod from catalog.PatchesHaveReceipts on. The body follows the request.
const StoreMethod rpc.BulkMethod[Sending, Stored] = "/v8/patched"

// Sending is a Sent without its Body.
type Sending struct {
	Sent
	BodyLen int64
}

// Stored is zero if the bundle is to be staged plain.
type Stored struct {
	Ref     bundle.Ref
	Receipt hashrelay.Receipt
}

func (r *Receiver) registerStore(mux *http.ServeMux, way *rightofway.Way) {
	StoreMethod.Handle(mux, func(ctx context.Context, in Sending, body io.Reader) (out Stored, err error) {
		if in.BodyLen < 0 || in.BodyLen > pushed.MaxLen {
			return out, rpc.Errorf(http.StatusBadRequest, "no patch has %d bytes", in.BodyLen)
		}
		size := min(in.BodyLen, r.requests.size)
		if err := r.requests.all.Acquire(ctx, size); err != nil {
			return out, err
		}
		defer r.requests.all.Release(size)
		in.Body = make([]byte, in.BodyLen)
		if _, err := io.ReadFull(body, in.Body); err != nil {
			return out, err
		}
		_, _ = io.Copy(io.Discard, body) // net/http notices that a caller has left only after the body's end
		defer way.Take()()
		out.Ref, err = r.Receive(piece.ForUser(ctx), in.Sent)
		if out.Ref.Gen != 0 {
			out.Receipt = r.hasher.Receipt(in.Hash)
		}
		return out, err
	})
}
