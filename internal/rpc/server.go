package rpc

import (
	"cmp"
	"context"
	"encoding/hex"
	"io"
	"net/http"

	"github.com/fxamacker/cbor/v2"
)

// Handle serves the method on mux.
func (m Method[Req, Resp]) Handle(mux *http.ServeMux, serve func(context.Context, Req) (Resp, error)) {
	mux.HandleFunc("POST "+string(m), func(w http.ResponseWriter, r *http.Request) {
		body := newIdleBody(w, r)
		answer(w, body, body, func(in Req) (Resp, error) { return serve(r.Context(), in) })
	})
}

func answer[Req, Resp any](w http.ResponseWriter, body *idleBody, request io.Reader, serve func(Req) (Resp, error)) {
	var in Req
	if err := decode(request, &in); err != nil {
		body.abortIfStalled()
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	out, err := serve(in)
	body.abortIfStalled()
	if err != nil {
		WriteError(w, err)
		return
	}
	_ = cbor.NewEncoder(idleWriter{w}).Encode(out) // a cut reply fails to decode at the caller
}

// WriteError answers with err's status, or 500 if it has none.
func WriteError(w http.ResponseWriter, err error) {
	http.Error(w, err.Error(), cmp.Or(Status(err), http.StatusInternalServerError))
}

// Caller is the name of the node that sent r.
func Caller(r *http.Request) string { return r.Header.Get(callerHeader) }

// UserToken is what the sender of r gave to WithUserToken, or zero.
func UserToken(r *http.Request) (hash [32]byte) {
	b, _ := hex.DecodeString(r.Header.Get(userHeader)) // a malformed hash matches no user's token
	copy(hash[:], b)
	return hash
}
