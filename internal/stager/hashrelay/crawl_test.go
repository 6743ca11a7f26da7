package hashrelay_test

import (
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/clock"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/stager/hashrelay"
)

// crawl beats for ever, as a worker does whose bytes trickle in. Its pace is the least there is, so a spare that a busy machine
// holds up is still far quicker, and is not dropped in its favour.
func crawl(w http.ResponseWriter, req *http.Request, _ http.Handler) {
	io.Copy(io.Discard, req.Body)
	for clock.Sleep(req.Context(), 20*time.Millisecond) == nil {
		cbor.NewEncoder(w).Encode(map[string]int{"Crawl": 1})
		http.NewResponseController(w).Flush()
	}
}

func (r *rig) wholeLeg(b stored) []hashrelay.Leg {
	plan := hashrelay.NewPlan(1)
	plan.Add(b.ref, b.table, 0, b.table.Chunks())
	return plan.Legs()
}

func (r *rig) hashSoon(legs []hashrelay.Leg, data []byte) {
	r.T.Helper()
	ctx, cancel := context.WithTimeout(r.T.Context(), time.Minute)
	defer cancel()
	legs[0].Awaited = true
	if state, err := r.Relay.Hash(ctx, hashrelay.Start, legs, func(int64) {}); err != nil || state.Sum() != sha256.Sum256(data) {
		r.T.Fatal("no right SHA-256:", err)
	}
}

func TestAWorkerThatCrawlsGetsASpare(t *testing.T) {
	r := newRig(t, 1)
	b := r.bundles[0]
	interceptPath(hashrelay.LegPath, crawl, r.keeperOf(b))
	r.hashSoon(r.wholeLeg(b), b.data)
}

func TestAKeeperThatWasPassedOverIsTheSpareOfAStandInThatCrawls(t *testing.T) {
	r := newRig(t, 1)
	b := r.bundles[0]
	var hasFailed atomic.Bool
	interceptPath(hashrelay.LegPath, func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		if !hasFailed.Load() {
			next.ServeHTTP(w, req)
			return
		}
		crawl(w, req, next)
	}, r.Stagers...)
	interceptPath(hashrelay.LegPath, func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		if !hasFailed.Load() {
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(w, req)
	}, r.keeperOf(b))
	r.hashSoon(r.wholeLeg(b), b.data)
	hasFailed.Store(true)
	r.hashSoon(r.wholeLeg(b), b.data)
}

func TestAPatchedBundleIsHashedFromTheBytesThatAGatewayStillHas(t *testing.T) {
	r := newRig(t, 1)
	b, lender := r.bundles[0], r.Gateway("gateway-1")
	must.Do(r.Cluster.Refresh(t.Context()))
	interceptPath(hashrelay.LegPath, crawl, r.Stagers...)

	// The generation is one that no stager can give.
	var encoder xet.Encoder
	var body []byte
	table := b.table[:0:0]
	for c := range b.table.Chunks() {
		chunk, at := b.data[b.table.DecodedOffset(c):b.table.DecodedOffset(c+1)], len(body)
		body = encoder.Append(body, chunk, xet.LZ4)
		table = table.Append(b.table.Hash(c), body[at:], chunk)
	}
	base := b.ref.Gen
	b.ref.Gen += 1000
	defer lender.Hasher.Worker.Lend(b.ref, table, body)()
	legs := r.wholeLeg(b)
	legs[0].SetNear(base)
	r.hashSoon(legs, b.data)
}
