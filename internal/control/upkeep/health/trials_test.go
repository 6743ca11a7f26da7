package health_test

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/health"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/piece"
)

// firstHost is a rig's first host, which has a real disk.
const firstHost catalog.NodeID = 4

// judged returns the first host as a new picture has it.
func judged(r *upkeeptest.Rig) *fleet.Node {
	must.Do(r.Health.Refresh())
	return r.Picture().Node(firstHost)
}

// loseUnseen deletes a shard, and has an inventory find that out.
func loseUnseen(r *upkeeptest.Rig, shard storage.Location) {
	must.Do(r.Stores[shard.Node].Delete(piece.NameAt(shard)))
	must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{judged(r).Node}))
}

// examine runs an examiner with short terms until the first host's trial meets a condition.
func examine(t *testing.T, r *upkeeptest.Rig, hostLostAfter time.Duration, until func(storage.Trial) bool) {
	t.Helper()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithTimeout(r.Ctx, time.Minute)
	defer stop()
	e := r.Examiner.WithTerms(hostLostAfter)
	running.Go(func() { e.Run(ctx) })
	for !until(judged(r).Trial) {
		if ctx.Err() != nil {
			t.Fatalf("the trial is still %+v", judged(r).Trial)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func filesOnFirstHost(r *upkeeptest.Rig) []piece.Info {
	return must.Get(r.Stores[firstHost].List(piece.Range{ToGen: math.MaxUint64})).Pieces
}

func TestHoweverALossIsFoundItsHostIsSickForEveryLeader(t *testing.T) {
	for name, find := range map[string]func(*upkeeptest.Rig, storage.Location){
		"an inventory": loseUnseen,
		"an inventory after a restart": func(r *upkeeptest.Rig, at storage.Location) {
			r.Restart(at.Node)
			loseUnseen(r, at)
		},
		"a read": func(r *upkeeptest.Rig, at storage.Location) {
			must.Do(r.Marker.RecordFindings(r.Ctx, leaderapi.Result{Bad: []storage.Location{at}}, nil))
		},
		"a placement": func(r *upkeeptest.Rig, at storage.Location) {
			must.Do(r.Marker.RecordFindings(r.Ctx, leaderapi.Result{Unkept: []storage.Location{at}}, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := upkeeptest.NewRig(t, 31, 1)
			find(r, r.Place(upkeeptest.InOrder)[0])
			r.Elect()
			must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{r.Restart(firstHost)}))
			if host := judged(r); host.State() != leaderapi.Sick || host.Target {
				t.Fatalf("the host is %s, and takes shards: %v", host.State(), host.Target)
			}
			// Backups ask only the hosts that are up what they hold, and would never mend what this one has lost.
			if m, _ := r.Picture().Roster.Member(firstHost); !m.Up || !m.Avoided {
				t.Fatalf("the roster has %+v", m)
			}
		})
	}
}

func TestAHostIsNotBlamedForWhatLostCommandsMayHaveDeleted(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	first, second := r.Place(upkeeptest.InOrder)[0], r.Place(upkeeptest.InOrder)[0]
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1}))
	loseUnseen(r, first)
	if judged(r).Sick {
		t.Fatal("the first inventory after a gap made the host sick")
	}
	for range 2 { // one round lists the host, and the next records that
		must.Do(r.Orphans.Search(r.Inventory, storage.Host))
	}
	loseUnseen(r, second)
	if !judged(r).Sick {
		t.Fatal("a later loss did not")
	}
}

// A restored catalog can have a trial whose pieces were deleted when it ended.
func TestATrialWhosePiecesWentInAGapBeginsAgain(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	loseUnseen(r, r.Place(upkeeptest.InOrder)[0])
	r.AdvanceTrials(storage.PiecesGiven)
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1}))
	first := judged(r).Trial.ID
	examine(t, r, time.Millisecond, func(trial storage.Trial) bool { return trial.ID != first })
}

func TestTheCatalogTakesNoShardFromAHostUntilItsFirstCheck(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	shard := r.Place(upkeeptest.InOrder)[0]
	open := func() uint64 {
		return must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenAttempts{Owner: 1, Gens: []uint64{shard.Gen}}))[0].Attempt
	}
	taken := func(attempt uint64) bool {
		outcome := storage.Outcome{Attempt: attempt, Gen: shard.Gen, Receipts: []storage.Receipt{{Node: firstHost, BootID: r.Boots[firstHost], Index: shard.Index}}}
		return must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{outcome}}))[0].Health.Durable()
	}
	early := open()
	loseUnseen(r, shard)
	r.AdvanceTrials(storage.PiecesGiven)
	if judged(r).Target || taken(open()) {
		t.Fatal("the host was used before it had kept anything")
	}
	r.AdvanceTrials(storage.PiecesChecked)
	if taken(early) {
		t.Fatal("a shard from before the trial was taken")
	}
	if !judged(r).Target || !taken(open()) {
		t.Fatal("a fleet of 30 is still blocked")
	}
	must.Do(r.Index.CatchUp(r.Ctx))
	if st := must.Get(r.Reporter.Describe()); st.SickHolders != 1 {
		t.Fatalf("the status has %d sick hosts with shards", st.SickHolders)
	}
}

func TestASickHostIsUsedOnlyIfTheOthersCannotTakeABundle(t *testing.T) {
	for name, c := range map[string]struct {
		hosts, domains, sick int
		used                 bool
	}{
		"thirty others":      {hosts: 31, sick: 1},
		"twenty-nine others": {hosts: 31, sick: 2, used: true},
		"a full domain":      {hosts: 40, domains: 4, sick: 5, used: true},
	} {
		w := upkeeptest.NewWatch(c.hosts, c.domains)
		w.Run(1)
		for i := range c.sick {
			w.Records[i*max(c.domains, 1)].Trial = storage.Trial{ID: 1, Stage: storage.PiecesChecked, Lapses: 1}
		}
		p := w.Picture()
		if p.Node(1).Target != c.used {
			t.Errorf("%s: a sick host is used: %v", name, !c.used)
		}
	}
}

func TestADomainOfHostsThatKeepNothingLoosensTheCap(t *testing.T) {
	r := upkeeptest.NewRig(t, 40, 0)
	var hosts []storage.Node
	var lost []storage.Location
	for i, n := range r.Picture().Reachable(storage.Host) {
		n.Domain = string(rune('a' + i%4))
		hosts = append(hosts, n)
		if n.Domain == "a" {
			lost = append(lost, storage.Location{Node: n.ID, Gen: 1, Attempt: 1})
		}
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.AddNodes{Nodes: hosts}))
	must.Get(r.Health.Blame(r.Ctx, lost))
	if p := r.Picture(); p.TargetHosts != 30 || p.Room(&storage.Generation{}) != storage.Shards {
		t.Fatalf("%d hosts can take %d shards", p.TargetHosts, p.Room(&storage.Generation{}))
	}
}

func TestLapsesAddUpByMishapAndAreForgivenSlowly(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	old := []storage.Location{r.Place(upkeeptest.InOrder)[0], r.Place(upkeeptest.InOrder)[0], r.Place(upkeeptest.InOrder)[0], r.Place(upkeeptest.InOrder)[0]}
	expect := func(lapses int, after string) {
		t.Helper()
		if got := judged(r).Trial; got.Lapses != lapses || !got.Running() {
			t.Fatalf("after %s the trial is %+v", after, got)
		}
	}
	loseUnseen(r, old[0])
	r.AdvanceTrials(storage.PiecesChecked)
	loseUnseen(r, old[1])
	expect(1, "two losses from before it")
	loseUnseen(r, r.Place(upkeeptest.InOrder)[0])
	expect(2, "the loss of a shard that was given during it")
	r.AdvanceTrials(storage.TrialOver)
	loseUnseen(r, old[2])
	expect(3, "a loss soon after it")
	r.AdvanceTrials(storage.TrialOver)
	time.Sleep(10 * time.Millisecond)
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenTrials{Lost: old[3:], ForgiveEvery: time.Millisecond}))
	expect(1, "a loss long after it")

	terms := health.TermsFor(time.Hour)
	if got := []time.Duration{terms.FirstCheck(1), terms.Length(1), terms.Length(2), terms.FirstCheck(12), terms.Length(12)}; !slices.Equal(got,
		[]time.Duration{5 * time.Minute, 2 * time.Hour, 8 * time.Hour, time.Hour, 512 * time.Hour}) {
		t.Fatalf("the terms are %v", got)
	}
}

func TestAHostThatKeepsItsTestPiecesIsTrustedAgain(t *testing.T) {
	r := upkeeptest.NewRig(t, 31, 1)
	loseUnseen(r, r.Place(upkeeptest.InOrder)[0])
	examine(t, r, time.Hour, func(trial storage.Trial) bool { return trial.Stage == storage.PiecesGiven })
	must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{judged(r).Node}))
	if files := filesOnFirstHost(r); len(files) != storage.Shards {
		t.Fatalf("an inventory left %d test pieces", len(files))
	}

	// The next leader goes on from there.
	const hostLostAfter = 200 * time.Millisecond
	given := judged(r).Trial.Since
	r.Elect()
	examine(t, r, hostLostAfter, func(trial storage.Trial) bool { return !trial.Running() && len(filesOnFirstHost(r)) == 0 })
	if host := judged(r); host.State() != leaderapi.Up || !host.Target || host.Trial.Lapses != 1 || host.Trial.Since.Sub(given) < 2*hostLostAfter {
		t.Fatalf("the host is %s after %+v, which began at %v", host.State(), host.Trial, given)
	}
}

func TestLosingOneTestPieceBeginsALongerTrial(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 10) },
		"zeroed":    func(path string) error { return os.WriteFile(path, make([]byte, health.TestPieceLen), 0o600) },
	} {
		for _, stage := range []storage.TrialStage{storage.PiecesGiven, storage.PiecesChecked} {
			t.Run(name, func(t *testing.T) {
				r := upkeeptest.NewRig(t, 30, 1)
				loseUnseen(r, r.Place(upkeeptest.InOrder)[0])
				examine(t, r, time.Hour, func(trial storage.Trial) bool { return trial.Stage == storage.PiecesGiven })
				r.AdvanceTrials(stage)
				last := piece.NameAt(health.TestPieces(judged(r).Node)[storage.Shards-1]).String()
				must.Do(harm(must.Get(filepath.Glob(filepath.Join(r.Dirs[firstHost], "*", "*", last)))[0]))
				examine(t, r, time.Millisecond, func(trial storage.Trial) bool { return trial.Lapses == 2 })
			})
		}
	}
}
