package rpc_test

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"

	"granary/internal/catalog/remote/remotetest"
	"granary/internal/rpc"
)

func TestOffersThatAreTakenWithdrawnOrDeclinedShareAConnection(t *testing.T) {
	const method rpc.OfferMethod[string, string] = "/offer"
	const waiting rpc.Note = "waiting"
	control, mux := remotetest.New(t), http.NewServeMux()
	method.Handle(mux, func(ctx context.Context, fate string, offer *rpc.Offer) (string, error) {
		switch fate {
		case "taken", "withdrawn late":
			got, err := io.ReadAll(offer.Take())
			return string(got), err
		case "withdrawn":
			offer.Say(waiting)
			<-ctx.Done()
			return context.Cause(ctx).Error(), nil
		}
		return "no", nil
	})
	var addresses sync.Map
	peer := control.Serve(t, "stager-0", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		addresses.Store(r.RemoteAddr, true)
		mux.ServeHTTP(w, r)
	}))
	const rounds = 20
	client := control.Client(t, "gateway-0").RPC
	for range rounds {
		for fate, want := range map[string]string{"taken": "bytes", "withdrawn": rpc.ErrWithdrawn.Error(), "withdrawn late": "", "declined": "no"} {
			bulk := make(chan []byte, 1)
			got, err := method.Call(t.Context(), client, peer, fate, bulk, func(note rpc.Note) {
				if note == rpc.Wanted && fate == "taken" {
					bulk <- []byte("bytes")
				} else {
					close(bulk)
				}
			})
			if got != want || err != nil {
				t.Fatalf("an offer that is %s gives %q and %v", fate, got, err)
			}
		}
	}
	connections := 0
	for range addresses.Range {
		connections++
	}
	if connections >= rounds/2 {
		t.Errorf("they took %d connections", connections)
	}
}
