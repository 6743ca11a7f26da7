package hashrelay_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/sha256lanes"
	"granary/internal/stager/hashrelay"
	"granary/internal/stager/kept"
)

type interceptor = func(http.ResponseWriter, *http.Request, http.Handler)

// stored is a bundle in staging.
type stored struct {
	ref   bundle.Ref
	table bundle.Table
	data  []byte
}

type rig struct {
	*ingesttest.Rig
	bundles []stored
	random  *rand.Rand
}

// newRig stages bundles of 3 MiB, every other of which can be compressed.
func newRig(t *testing.T, bundles int) *rig {
	t.Parallel()
	r := &rig{Rig: ingesttest.New(t), random: rand.New(rand.NewPCG(1, 2))}
	// A copy that a spare has overtaken may still be in its sync when the push ends. It must not appear in the middle of a test.
	var copying sync.RWMutex
	interceptPath(piece.PiecePath, func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		copying.RLock()
		defer copying.RUnlock()
		next.ServeHTTP(w, req)
	}, r.Stagers...)
	to := r.User("ann")
	for i := range bundles {
		data := ingesttest.Noise(byte(i), 3<<20)
		for j := 1; i%2 == 1 && j < len(data); j += 2 {
			data[j] = 7
		}
		ref := r.Push(to, data).Refs[0]
		r.bundles = append(r.bundles, stored{ref, must.Get(r.Cache.Table(t.Context(), ref)), data})
	}
	copying.Lock()
	defer copying.Unlock()
	return r
}

// file returns the legs and the SHA-256 of a file of long and short terms, drawn at random.
func (r *rig) file(repo catalog.RepoID, terms int) ([]hashrelay.Leg, catalog.SHA256) {
	plan, sum := hashrelay.NewPlan(repo), sha256.New()
	for range terms {
		b := r.bundles[r.random.IntN(len(r.bundles))]
		start := r.random.IntN(b.table.Chunks())
		end := min(start+1+r.random.IntN([]int{2, 40}[r.random.IntN(2)]), b.table.Chunks())
		plan.Add(b.ref, b.table, start, end)
		sum.Write(b.data[b.table.DecodedOffset(start):b.table.DecodedOffset(end)])
	}
	return plan.Legs(), catalog.SHA256(sum.Sum(nil))
}

// hash fails the test unless the result is right, and returns how many bytes were hashed.
func (r *rig) hash(c *hashrelay.Client, legs []hashrelay.Leg, want catalog.SHA256) int64 {
	r.T.Helper()
	var hashed atomic.Int64
	for i := range legs {
		legs[i].Awaited = i%2 == 0 // the two kinds are hashed differently
	}
	state, left := c.Resume(r.T.Context(), legs)
	state, err := c.Hash(r.T.Context(), state, left, func(n int64) { hashed.Add(n) })
	if err != nil || state.Sum() != want {
		r.T.Fatal("no right SHA-256:", err)
	}
	return hashed.Load()
}

func (r *rig) keeperOf(b stored) *ingesttest.Stager {
	keeper, _ := kept.Keeper(r.Cluster.Roster(), b.ref.Gen)
	return r.Stagers[slices.IndexFunc(r.Stagers, func(s *ingesttest.Stager) bool { return s.ID == keeper.ID })]
}

// interceptPath has the stagers give the requests for a path to intercept.
func interceptPath(prefix string, intercept interceptor, stagers ...*ingesttest.Stager) {
	for _, s := range stagers {
		s.Intercept.Store(new(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
			if strings.HasPrefix(req.URL.Path, prefix) {
				intercept(w, req, next)
			} else {
				next.ServeHTTP(w, req)
			}
		}))
	}
}

func hang(_ http.ResponseWriter, req *http.Request, _ http.Handler) {
	io.Copy(io.Discard, req.Body)
	<-req.Context().Done()
}

func TestAnyTermsGiveTheRightSum(t *testing.T) {
	r := newRig(t, 20)
	for _, terms := range []int{0, 1, 2, 10, 300} {
		legs, want := r.file(1, terms)
		r.hash(r.Relay, legs, want)
		if state := must.Get(r.Relay.Agree(t.Context(), legs, func(int64) {})); state.Sum() != want {
			t.Errorf("two nodes agree on a wrong sum of %d terms", terms)
		}
	}
}

func TestFalseWaypointsAndTermsInsideStridesCostOnlyTime(t *testing.T) {
	r := newRig(t, 1)
	b := r.bundles[0]
	for repo, isFalse := range []bool{false, true} {
		waypoints := sha256lanes.New().AddWithWaypoints(b.data).Within(0, int64(len(b.data)))
		if isFalse {
			waypoints[9][0]++
		}
		for _, first := range []int{0, 1} {
			rebuilt := r.keeperOf(b).Hasher.RoomForRebuilt([]sha256lanes.Section{{Len: len(b.data), Waypoints: waypoints}})
			rebuilt.Write(0, b.data)
			rebuilt.Offer(b.ref.Hash, b.table)
			rebuilt.Close()
			plan := hashrelay.NewPlan(catalog.RepoID(repo))
			plan.Add(b.ref, b.table, first, b.table.Chunks())
			r.hash(r.Relay, plan.Legs(), sha256.Sum256(b.data[b.table.DecodedOffset(first):]))
			r.keeperOf(b).Hasher.Drop()
		}
	}
}

func TestLongTermsAreHashedWhereTheyLie(t *testing.T) {
	r := newRig(t, 6)
	var reads atomic.Int64
	interceptPath(piece.PiecePath, func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		reads.Add(1)
		next.ServeHTTP(w, req)
	}, r.Stagers...)
	plan, sum := hashrelay.NewPlan(1), sha256.New()
	for _, b := range r.bundles {
		// On a loaded machine an upload may have passed the keeper over.
		if copies, _ := filepath.Glob(filepath.Join(r.keeperOf(b).Dir, "pieces-v1", "*", piece.CopyName(b.ref.Gen, b.ref.Gen).String())); len(copies) == 1 {
			plan.Add(b.ref, b.table, 0, b.table.Chunks())
			sum.Write(b.data)
		}
	}
	if n := r.hash(r.Relay, plan.Legs(), catalog.SHA256(sum.Sum(nil))); n == 0 || reads.Load() > 0 {
		t.Errorf("hashing %d bytes took %d reads from other nodes", n, reads.Load())
	}
}

func TestShortLegsOfAPatchedBundleGoToTheKeeperOfItsBase(t *testing.T) {
	r := newRig(t, 0)
	to := r.User("bob")
	base, next := r.Push(to, ingesttest.Noise(1, 1000)).Refs[0], r.Push(to, ingesttest.Noise(2, 1000)).Refs[0]
	plan := hashrelay.NewPlan(to.Repo)
	plan.Add(next, must.Get(r.Cache.Table(t.Context(), next)), 0, 1)
	legs := plan.Legs()

	var swap storage.RecordPack
	gen := ingesttest.Do(r.Rig, storage.OpenUpload{}).Gen
	r.Control.View(func(v *catalog.View) { swap = catalogtest.Pack(v, gen, to.Repo, []xet.Hash{next.Hash, base.Hash}) })
	ingesttest.Do(r.Rig, swap)
	legs[0].Refs[0] = ingesttest.Get(r.Rig, storage.GetBundles{Hashes: []xet.Hash{next.Hash}})[0].Ref

	r.Relay.LocateAll(t.Context(), [][]hashrelay.Leg{legs})
	if near := legs[0].Near(); near != base.Gen {
		t.Errorf("the leg goes to the keeper of generation %d, and its base is %d", near, base.Gen)
	}
}

func TestAWorkerThatFailsCostsOnlyTime(t *testing.T) {
	for name, fault := range map[string]interceptor{
		"silent": hang,
		"broken": func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
		"of an earlier release": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.WriteHeader(http.StatusForbidden)
		},
		"garbled": func(w http.ResponseWriter, req *http.Request, _ http.Handler) {
			io.Copy(io.Discard, req.Body)
			w.Write([]byte("\xa1\x65State\x43abc"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 6)
			for _, faulty := range [][]*ingesttest.Stager{{r.keeperOf(r.bundles[0])}, r.Stagers} {
				interceptPath("/v1/hash/", fault, faulty...)
				legs, want := r.file(1, 60)
				r.hash(r.Relay, legs, want)
			}
		})
	}
}

func TestAWorkerThatFallsSilentHalfWayIsReplaced(t *testing.T) {
	r := newRig(t, 6)
	var legsRun atomic.Int64
	interceptPath(hashrelay.LegPath, func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		if legsRun.Add(1) > 3 {
			hang(w, req, next)
		} else {
			next.ServeHTTP(w, req)
		}
	}, r.keeperOf(r.bundles[0]))
	legs, want := r.file(1, 200)
	r.hash(r.Relay, legs, want)
	if legsRun.Load() <= 3 {
		t.Error("the worker was not needed after it fell silent")
	}
}

func TestAnotherGatewayGoesOnFromTheFurthestState(t *testing.T) {
	r := newRig(t, 6)
	legs, want := r.file(1, 100)
	must.Get(r.Relay.Hash(t.Context(), hashrelay.Start, legs[:len(legs)-1], func(int64) {}))
	if n, last := r.hash(r.Gateway("gateway-1").Relay, legs, want), legs[len(legs)-1].Size(); n != last {
		t.Errorf("%d bytes were hashed, and only %d were left", n, last)
	}
}

func TestAWrongStateIsOutvoted(t *testing.T) {
	r := newRig(t, 6)
	r.Gateway("gateway-1")
	must.Do(r.Cluster.Refresh(t.Context()))
	var flips atomic.Uint32
	flip := func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		answer := httptest.NewRecorder()
		next.ServeHTTP(answer, req)
		if body := answer.Body.Bytes(); bytes.Contains(body, []byte("sha\x03")) {
			n := flips.Add(1)
			body[bytes.Index(body, []byte("sha\x03"))+4+int(n%32)] ^= byte(1 + n/32%255)
		}
		w.Write(answer.Body.Bytes())
	}
	for _, faulty := range [][]*ingesttest.Stager{{r.keeperOf(r.bundles[0])}, r.Stagers} {
		interceptPath(hashrelay.LegPath, flip, faulty...)
		legs, want := r.file(1, 40)
		if must.Get(r.Relay.Hash(t.Context(), hashrelay.Start, legs, func(int64) {})).Sum() == want {
			t.Fatal("the flipped bits had no effect")
		}
		if must.Get(r.Relay.Agree(t.Context(), legs, func(int64) {})).Sum() != want {
			t.Errorf("with %d faulty stagers, two nodes agreed on a wrong sum", len(faulty))
		}
	}
}

// Otherwise every later version with the same start would be hashed three times.
func TestAWrongStateIsNotSavedForGood(t *testing.T) {
	r := newRig(t, 6)
	legs, want := r.file(1, 100)
	wrong := must.Get(r.Relay.Hash(t.Context(), hashrelay.Start, legs[1:2], func(int64) {}))
	must.Get(r.Relay.Hash(t.Context(), wrong, legs[2:], func(int64) {}))
	if state, _ := r.Relay.Resume(t.Context(), legs); state == hashrelay.Start || state.Sum() == want {
		t.Fatal("no wrong state was saved")
	}
	must.Get(r.Relay.Agree(t.Context(), legs, func(int64) {}))
	r.hash(r.Relay, legs, want)
}

func TestAGatewayAgreesWithItselfOnlyAmongNodesOfAnEarlierRelease(t *testing.T) {
	r := newRig(t, 2)
	legs, want := r.file(1, 10)
	for status, agrees := range map[int]bool{http.StatusForbidden: true, http.StatusInternalServerError: false} {
		interceptPath("/v1/hash/", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(status) }, r.Stagers...)
		state, err := r.Relay.Agree(t.Context(), legs, func(int64) {})
		if (err == nil) != agrees || agrees && state.Sum() != want {
			t.Errorf("with stagers that answer %d: %v", status, err)
		}
	}
}

// This is how a wrong guess and the manifest's check meet.
func TestChecksOfNearlyTheSameBytesFetchThemOnce(t *testing.T) {
	r := newRig(t, 1)
	b, keeper := r.bundles[0], r.keeperOf(r.bundles[0])
	for _, path := range must.Get(filepath.Glob(filepath.Join(keeper.Dir, "pieces-v1", "0*", "*"))) {
		must.Do(os.Remove(path))
	}
	var sent atomic.Int64
	var ranges sync.Map // a read that is hedged counts once
	interceptPath(piece.PiecePath, func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		time.Sleep(50 * time.Millisecond)
		next.ServeHTTP(w, req)
		if n, _ := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64); n > 0 {
			if _, again := ranges.LoadOrStore(req.URL.RequestURI()+req.Header.Get("Range"), nil); !again {
				sent.Add(n)
			}
		}
	}, r.Stagers...)
	var checks sync.WaitGroup
	for end := b.table.Chunks() - 6; end < b.table.Chunks(); end++ {
		plan := hashrelay.NewPlan(1)
		plan.Add(b.ref, b.table, 0, end)
		checks.Go(func() {
			r.hash(r.Relay, plan.Legs(), sha256.Sum256(b.data[:b.table.DecodedOffset(end)]))
		})
	}
	checks.Wait()
	if n := sent.Load(); n < int64(b.ref.BodyLen)/2 || n > 3*int64(b.ref.BodyLen) { // the keeper may get stand-ins
		t.Errorf("%d bytes were sent for six checks of a bundle of %d", n, b.ref.BodyLen)
	}
}

func TestBadCopiesAreNeverHashed(t *testing.T) {
	r := newRig(t, 1)
	b := r.bundles[0]
	var spoilt []byte // the same for every copy, so that spoiling one twice does not mend it
	spoil := func(s *ingesttest.Stager) {
		for _, path := range must.Get(filepath.Glob(filepath.Join(s.Dir, "pieces-v1", "0*", "*"))) {
			if spoilt == nil {
				spoilt = must.Get(os.ReadFile(path))
				spoilt[1<<20+xet.FrameHeaderLen] ^= 1
			}
			must.Do(os.WriteFile(path, spoilt, 0o600))
		}
	}
	legs := func(repo catalog.RepoID) []hashrelay.Leg {
		plan := hashrelay.NewPlan(repo)
		plan.Add(b.ref, b.table, 0, b.table.Chunks())
		return plan.Legs()
	}
	spoil(r.keeperOf(b))
	r.hash(r.Relay, legs(1), sha256.Sum256(b.data))

	for _, s := range r.Stagers {
		// A check keeps the good bytes that it has fetched after it has ended, so a file takes the shelf's place.
		shelf := filepath.Join(s.Dir, "kept")
		must.Do(clock.Retry(t.Context(), 10, clock.Steady(time.Millisecond), func() error {
			return errors.Join(os.RemoveAll(shelf), os.WriteFile(shelf, nil, 0o600))
		}))
		spoil(s)
	}
	if _, err := r.Relay.Hash(t.Context(), hashrelay.Start, legs(2), func(int64) {}); !errors.Is(err, bundleread.ErrUnreadable) {
		t.Errorf("with no good copy: %v", err)
	}
}

// Many files wait for memory that legs ahead of their states have taken.
func TestLittleMemoryIsNoDeadlock(t *testing.T) {
	r := newRig(t, 20)
	interceptPath("/v1/hash/", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusForbidden) }, r.Stagers...)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var files errgroup.Group
	for i := range 12 {
		legs, want := r.file(catalog.RepoID(i%3), 50)
		files.Go(func() error {
			state, err := r.Relay.Hash(ctx, hashrelay.Start, legs, func(int64) {})
			if err == nil && state.Sum() != want {
				t.Error("a wrong sum")
			}
			return err
		})
	}
	must.Do(files.Wait())
}

func TestALentBundleIsHashedFromMemoryAndThenFromStaging(t *testing.T) {
	r := newRig(t, 1)
	b, lender := r.bundles[0], r.Gateway("gateway-1")
	must.Do(r.Cluster.Refresh(t.Context()))
	var body []byte
	must.Do(r.Cache.Bytes(t.Context(), b.ref, 0, int(b.ref.BodyLen), func(part []byte) error {
		body = append(body, part...)
		return nil
	}))
	var asked atomic.Int64
	interceptPath("/v1/", func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		asked.Add(1)
		next.ServeHTTP(w, req)
	}, r.Stagers...)
	stagersAsked := func(repo catalog.RepoID) bool {
		plan := hashrelay.NewPlan(repo)
		plan.Add(b.ref, b.table, 0, b.table.Chunks())
		legs := plan.Legs()
		legs[0].Lender = lender.Cluster.Self().ID
		r.hash(r.Relay, legs, sha256.Sum256(b.data))
		return asked.Swap(0) > 0
	}
	end := lender.Hasher.Worker.Lend(b.ref, b.table, body)
	if stagersAsked(1) {
		t.Error("a stager was asked for a bundle that was lent")
	}
	end()
	clear(body)
	if !stagersAsked(2) {
		t.Error("no stager was asked after the loan")
	}
}
