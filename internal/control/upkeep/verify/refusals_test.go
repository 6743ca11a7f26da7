package verify_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/repair"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/control/upkeep/verify"
	"granary/internal/must"
	"granary/internal/piece"
)

// auditBy has three stagers audit a bundle, starting with the first, and returns the result that the auditor gets. Each
// stager fails to read as many of the first shards as silent says.
func auditBy(t *testing.T, r *upkeeptest.Rig, shards []storage.Location, silent [3]int) (found leaderapi.Result) {
	ctx, stop := context.WithTimeout(r.Ctx, 2*time.Minute)
	var stagers sync.WaitGroup
	defer stagers.Wait()
	defer stop()
	r.Tenure.Began = time.Time{}
	var g storage.Generation
	r.Control.View(func(v *catalog.View) { g, _ = storage.GenerationByID(v, shards[0].Gen) })
	task := dispatch.NewCheck(r.Picture(), &g, leaderapi.Audit, shards, dispatch.Rebuilt)
	task.Avoid(2)
	task.Avoid(3)
	var polled sync.WaitGroup
	for i, unread := range silent {
		id := catalog.NodeID(i + 1)
		polled.Add(1)
		arrived := sync.OnceFunc(polled.Done)
		stagers.Go(func() {
			defer arrived()
			for ; ctx.Err() == nil; arrived() {
				jobs, _ := r.Dispatcher.Poll(ctx, leaderapi.Poll{Stager: id, Memory: 1 << 30})
				for _, job := range jobs {
					result := leaderapi.Result{Stager: id, ID: job.ID}
					for _, at := range job.Check {
						if int(at.Index) < unread {
							result.Silent = append(result.Silent, at)
						} else {
							result.Good = append(result.Good, at)
						}
					}
					if storage.Shards-unread < storage.ShardsNeeded {
						result.Error = "too few shards can be read"
					}
					if _, err := r.Dispatcher.Done(r.Ctx, result); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	polled.Wait()
	r.Dispatcher.RunAll(ctx, []*dispatch.Task{task}, 0, func(_ *dispatch.Task, r leaderapi.Result) { found = r })
	return found
}

// stopAfterOneByte answers a read of a piece with its first byte, and drops the connection if more was asked for.
func stopAfterOneByte(w http.ResponseWriter, req *http.Request) bool {
	var first, last int
	if _, err := fmt.Sscanf(req.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil || req.Method != http.MethodGet || first == last {
		return false
	}
	w.Header().Set("Content-Length", strconv.Itoa(last-first+1))
	w.WriteHeader(http.StatusPartialContent)
	_, _ = w.Write([]byte{0})
	_ = http.NewResponseController(w).Flush()
	panic(http.ErrAbortHandler)
}

func TestWhoIsBlamedForShardsThatAnAuditCannotRead(t *testing.T) {
	for name, c := range map[string]struct {
		silent          [3]int // by stager
		refusing        int    // how many hosts refuse the leader too
		stopping        int    // how many give it only the first byte
		marked, unknown int
		unread          int // how many more the census leaves out
	}{
		"one stager lacks a few hosts":         {silent: [3]int{8, 0, 0}},
		"two stagers lack them":                {silent: [3]int{8, 8, 0}},
		"one stager lacks most hosts":          {silent: [3]int{23, 0, 0}},
		"every stager lacks most hosts":        {silent: [3]int{23, 23, 23}, unknown: 23},
		"a host gives only the start":          {silent: [3]int{1, 1, 1}, marked: 1},
		"many hosts refuse":                    {silent: [3]int{11, 11, 11}, refusing: 11, marked: 11},
		"most hosts refuse":                    {silent: [3]int{21, 21, 21}, refusing: 21, marked: 21},
		"many hosts give only the start":       {silent: [3]int{11, 11, 11}, stopping: 11, marked: 11},
		"most hosts give only the start":       {silent: [3]int{23, 23, 23}, stopping: 21, marked: 21, unknown: 2},
		"the leader gets no whole shard":       {silent: [3]int{23, 23, 23}, stopping: 30, unknown: 23, unread: 23},
		"some refuse, and a stager lacks more": {silent: [3]int{23, 11, 11}, refusing: 11, marked: 11},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := upkeeptest.NewRig(t, 30, 30)
			shards := r.Place(upkeeptest.InOrder)
			for _, at := range shards[:c.refusing] {
				r.Intercept(t, at.Node, func(w http.ResponseWriter, req *http.Request) bool {
					refuses := strings.HasPrefix(req.URL.Path, piece.PiecePath)
					if refuses {
						w.WriteHeader(http.StatusServiceUnavailable)
					}
					return refuses
				})
			}
			for _, at := range shards[:c.stopping] {
				r.Intercept(t, at.Node, stopAfterOneByte)
			}
			must.Do(r.Health.ProbeAll(r.Ctx))
			found := auditBy(t, r, shards, c.silent)
			if missing := r.Missing(); !slices.Equal(missing, shards[:c.marked]) {
				t.Errorf("%d shards are marked, want %d", len(missing), c.marked)
			}
			if len(found.Bad) != c.marked || len(found.Refused) != c.marked || len(found.Silent) != c.unknown || len(found.Good) != storage.Shards-c.marked-c.unknown {
				t.Errorf("the audit found %d good, %d bad and %d silent", len(found.Good), len(found.Bad), len(found.Silent))
			}
			if within := withinReach(r); within != storage.Shards-c.marked-c.unread {
				t.Errorf("the census has %d shards within reach", within)
			}
		})
	}
}

// withinReach is how many shards the status counts for the rig's one bundle.
func withinReach(r *upkeeptest.Rig) int {
	r.Surveyor = repair.NewSurveyor(r.Tenure, r.Picture, r.Index, r.Dispatcher, r.Marker) // the last one may be resting
	must.Get(r.Surveyor.Recount(r.Ctx))
	st := must.Get(r.Reporter.Describe())
	return slices.Index(st.ShardsLeft[:], 1)
}

func TestShardsThatNobodyCanReadAreOutOfReachUntilTheyAreRead(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 30)
	shards := r.Place(upkeeptest.InOrder)
	for _, at := range shards {
		r.Intercept(t, at.Node, stopAfterOneByte)
	}
	must.Do(r.Health.ProbeAll(r.Ctx))
	auditBy(t, r, shards, [3]int{30, 30, 30})
	if within, marked := withinReach(r), len(r.Missing()); within != 0 || marked != 0 {
		t.Fatalf("%d shards are within reach, and %d are marked", within, marked)
	}
	stop := r.RunStager(t, func(storage.Location) bool { return false })
	must.Do(r.Auditor.RetryUnread())
	stop()
	if within := withinReach(r); within != storage.Shards {
		t.Fatalf("once they have been read, %d shards are within reach", within)
	}
}

func TestANewLeaderKnowsWhichShardsNobodyCouldRead(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 30)
	shards := r.Place(upkeeptest.InOrder)
	for _, at := range shards {
		r.Intercept(t, at.Node, stopAfterOneByte)
	}
	must.Do(r.Health.ProbeAll(r.Ctx))
	auditBy(t, r, shards, [3]int{30, 30, 30})
	next := verify.NewMarker(r.Tenure, r.Health)
	if known := next.Unread()[shards[0].Gen]; len(known) != len(shards) {
		t.Fatalf("it knows of %d", len(known))
	}
	must.Do(next.RecordFindings(r.Ctx, leaderapi.Result{Good: shards}, nil))
	must.Do(next.StoreAgendas())
	if left := verify.NewMarker(r.Tenure, r.Health).Unread(); len(left) != 0 {
		t.Fatalf("after they were read, the next leader still has %v", left)
	}
}
