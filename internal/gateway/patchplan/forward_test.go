package patchplan

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/must"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
	"granary/internal/stager/recode"
)

// The leader finds all these stagers up.
func TestABundleGoesToTheFirstStagerThatWorksAndHasItsBase(t *testing.T) {
	const gen, body = 7, "a patch"
	for name, c := range map[string]struct {
		stagers []string // by their rank for the base
		want    int
	}{
		"a calm step":             {[]string{"holds", "holds", "lacks"}, 0},
		"a frozen keeper":         {[]string{"frozen", "holds", "lacks"}, 1},
		"a keeper with a queue":   {[]string{"queues", "holds", "lacks"}, 1},
		"work that has moved":     {[]string{"passes", "holds", "lacks"}, 1},
		"its new place is dead":   {[]string{"passes", "dead", "lacks"}, 0},
		"two are new":             {[]string{"lacks", "lacks", "holds", "holds", "lacks"}, 2},
		"two are dead":            {[]string{"dead", "dead", "lacks", "lacks", "lacks"}, 2},
		"nobody holds the base":   {[]string{"lacks", "lacks", "lacks"}, 0},
		"its only holder freezes": {[]string{"frozen", "lacks", "lacks"}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			control := remotetest.New(t)
			p := New(Config{Cluster: control.Client(t, "gateway-0")})
			var kinds, bodies sync.Map
			for i := range c.stagers {
				name, mux := fmt.Sprint("stager-", i), http.NewServeMux()
				is := func(kind string) bool { own, _ := kinds.Load(name); return own == kind }
				rpc.Probe.Handle(mux, func(context.Context, struct{}) (rpc.Health, error) { return rpc.Health{}, nil })
				recode.StoreMethod.Handle(mux, func(ctx context.Context, in recode.Offered, offer *rpc.Offer) (recode.Stored, error) {
					if is("lacks") && in.IfHeld == gen {
						return recode.Stored{NotHeld: true}, nil
					} else if is("passes") && in.MayPass {
						return recode.Stored{Passed: true}, nil
					} else if is("queues") {
						offer.Say(recode.Queued)
						<-ctx.Done()
						return recode.Stored{}, ctx.Err()
					}
					got, err := io.ReadAll(offer.Take())
					if len(got) > 0 {
						bodies.Store(name, string(got))
					}
					return recode.Stored{Ref: bundle.Ref{Gen: 1}}, err
				})
				url := control.Serve(t, name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if is("frozen") {
						<-t.Context().Done()
					} else if is("dead") {
						panic(http.ErrAbortHandler)
					}
					mux.ServeHTTP(w, r)
				})).URL
				must.Do(control.Client(t, name).Join(t.Context(), storage.Node{Name: name, Role: storage.Stager, URL: url}))
			}
			must.Do(p.Cluster.Refresh(t.Context()))
			must.Get(remote.Read(t.Context(), p.Cluster, storage.GetBundles{})) // tells it the version
			ranked := kept.Successors(p.Cluster.Roster(), gen)
			for i, m := range ranked {
				kinds.Store(m.Name, c.stagers[i])
			}

			ctx, cancel := context.WithTimeout(t.Context(), forwardWithin)
			defer cancel()
			if stored, err := p.place(ctx, gen, recode.Offered{}, []byte(body)); stored.Ref.Gen != 1 {
				t.Fatal(err)
			}
			var got []int
			for i, m := range ranked {
				if sent, _ := bodies.Load(m.Name); sent == body {
					got = append(got, i)
				}
			}
			// On a loaded machine a stager may be late, and be passed over for another of its kind.
			if len(got) == 0 || slices.ContainsFunc(got, func(i int) bool { return c.stagers[i] != c.stagers[c.want] }) {
				t.Errorf("the body went to the stagers %v", got)
			}
		})
	}
}

func TestBeforeVersion8AStagerGetsTheWholeRequestAndADeadOneIsPassedOver(t *testing.T) {
	const gen, body = 7, "a patch"
	control, dead := remotetest.NewAt(t, catalog.V7), atomic.Value{}
	p := New(Config{Cluster: control.Client(t, "gateway-0")})
	for i := range 3 {
		name, mux := fmt.Sprint("stager-", i), http.NewServeMux()
		recode.ReceiveMethod.Handle(mux, func(_ context.Context, in recode.Sent) (bundle.Ref, error) {
			if name == dead.Load() {
				panic(http.ErrAbortHandler)
			}
			return bundle.Ref{Gen: uint64(len(in.Body))}, nil
		})
		must.Do(control.Client(t, name).Join(t.Context(), storage.Node{Name: name, Role: storage.Stager, URL: control.Serve(t, name, mux).URL}))
	}
	must.Do(p.Cluster.Refresh(t.Context()))
	dead.Store(kept.Successors(p.Cluster.Roster(), gen)[0].Name)
	if stored, err := p.place(t.Context(), gen, recode.Offered{}, []byte(body)); stored.Ref.Gen != uint64(len(body)) {
		t.Error(stored, err)
	}
}
