package upkeep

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
	"granary/internal/must"
	"granary/internal/piece"
)

// firstHost is a rig's first host, which has a real disk.
const firstHost catalog.NodeID = 4

func (r *rig) host() *standing {
	must.Do(r.refresh())
	return r.picture.Load().node(firstHost)
}

// advanceTrials takes every running trial to a stage, without a test.
func (r *rig) advanceTrials(to storage.TrialStage) {
	for _, n := range r.picture.Load().nodes {
		for stage := n.Trial.Stage + 1; n.Trial.Running() && stage <= to; stage++ {
			must.Get(remote.Do(r.ctx, r.Cluster, storage.AdvanceTrial{Host: n.ID, Trial: n.Trial.ID, To: stage}))
		}
	}
	must.Do(r.refresh())
}

// loseUnseen deletes a shard, and has an inventory find that out.
func (r *rig) loseUnseen(shard storage.Location) {
	must.Do(r.disks[shard.Node].Delete(piece.NameAt(shard)))
	must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{r.host().Node}))
}

// examine runs an examiner with short terms until the first host's trial passes a test.
func (r *rig) examine(t *testing.T, hostLostAfter time.Duration, until func(storage.Trial) bool) {
	t.Helper()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithTimeout(r.ctx, time.Minute)
	defer stop()
	e := newExaminer(r.leader)
	e.hostLostAfter = hostLostAfter
	running.Go(func() { e.run(ctx) })
	for !until(r.host().Trial) {
		if ctx.Err() != nil {
			t.Fatalf("the trial is still %+v", r.host().Trial)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func (r *rig) filesOnFirstHost() []piece.Info {
	return must.Get(r.disks[firstHost].List(piece.Range{ToGen: math.MaxUint64})).Pieces
}

func TestHoweverALossIsFoundItsHostIsSickForEveryLeader(t *testing.T) {
	for name, find := range map[string]func(*rig, storage.Location){
		"an inventory": (*rig).loseUnseen,
		"an inventory after a restart": func(r *rig, at storage.Location) {
			r.restart(at.Node)
			r.loseUnseen(at)
		},
		"a read": func(r *rig, at storage.Location) {
			must.Do(r.recordFindings(r.ctx, leaderapi.Result{Bad: []storage.Location{at}}, nil))
		},
		"a placement": func(r *rig, at storage.Location) {
			must.Do(r.recordFindings(r.ctx, leaderapi.Result{Unkept: []storage.Location{at}}, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 31, 1)
			find(r, r.place(inOrder)[0])
			r.leader = newLeader(r.ctx, r.Config)
			must.Do(r.refresh())
			must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{r.restart(firstHost)}))
			if host := r.host(); host.state() != leaderapi.Sick || host.target {
				t.Fatalf("the host is %s, and takes shards: %v", host.state(), host.target)
			}
			// Backups ask only the hosts that are up what they hold, and would never mend what this one has lost.
			if m, _ := r.picture.Load().roster.Member(firstHost); !m.Up || !m.Avoided {
				t.Fatalf("the roster has %+v", m)
			}
		})
	}
}

func TestAHostIsNotBlamedForWhatLostCommandsMayHaveDeleted(t *testing.T) {
	r := newRig(t, 30, 1)
	first, second := r.place(inOrder)[0], r.place(inOrder)[0]
	must.Get(remote.Do(r.ctx, r.Cluster, storage.LeaveGap{Era: 1}))
	r.loseUnseen(first)
	if r.host().sick {
		t.Fatal("the first inventory after a gap made the host sick")
	}
	for range 2 { // one round lists the host, and the next records that
		must.Do(r.searchForOrphans(storage.Host))
	}
	r.loseUnseen(second)
	if !r.host().sick {
		t.Fatal("a later loss did not")
	}
}

// A restored catalog can have a trial whose pieces were deleted when it ended.
func TestATrialWhosePiecesWentInAGapBeginsAgain(t *testing.T) {
	r := newRig(t, 30, 1)
	r.loseUnseen(r.place(inOrder)[0])
	r.advanceTrials(storage.PiecesGiven)
	must.Get(remote.Do(r.ctx, r.Cluster, storage.LeaveGap{Era: 1}))
	first := r.host().Trial.ID
	r.examine(t, time.Millisecond, func(trial storage.Trial) bool { return trial.ID != first })
}

func TestTheCatalogTakesNoShardFromAHostUntilItsFirstCheck(t *testing.T) {
	r := newRig(t, 30, 1)
	shard := r.place(inOrder)[0]
	open := func() uint64 {
		return must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenAttempts{Owner: 1, Gens: []uint64{shard.Gen}}))[0].Attempt
	}
	taken := func(attempt uint64) bool {
		outcome := storage.Outcome{Attempt: attempt, Gen: shard.Gen, Receipts: []storage.Receipt{{Node: firstHost, BootID: r.boots[firstHost], Index: shard.Index}}}
		return must.Get(remote.Do(r.ctx, r.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{outcome}}))[0].Health.Durable()
	}
	early := open()
	r.loseUnseen(shard)
	r.advanceTrials(storage.PiecesGiven)
	if r.host().target || taken(open()) {
		t.Fatal("the host was used before it had kept anything")
	}
	r.advanceTrials(storage.PiecesChecked)
	if taken(early) {
		t.Fatal("a shard from before the trial was taken")
	}
	if !r.host().target || !taken(open()) {
		t.Fatal("a fleet of 30 is still blocked")
	}
	must.Do(r.keepIndex())
	if st := must.Get(r.describe()); st.SickHolders != 1 {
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
		w := newWatch(c.hosts, c.domains)
		w.pass(1)
		for i := range c.sick {
			w.records[i*max(c.domains, 1)].Trial = storage.Trial{ID: 1, Stage: storage.PiecesChecked, Lapses: 1}
		}
		p := w.look(w.records, catalog.Meta{Version: catalog.V3, LastNode: catalog.NodeID(len(w.records)), DomainCap: w.cap}, w.now)
		if p.node(1).target != c.used {
			t.Errorf("%s: a sick host is used: %v", name, !c.used)
		}
	}
}

func TestADomainOfHostsThatKeepNothingLoosensTheCap(t *testing.T) {
	r := newRig(t, 40, 0)
	var hosts []storage.Node
	var lost []storage.Location
	for i, n := range r.picture.Load().reachable(storage.Host) {
		n.Domain = string(rune('a' + i%4))
		hosts = append(hosts, n)
		if n.Domain == "a" {
			lost = append(lost, storage.Location{Node: n.ID, Gen: 1, Attempt: 1})
		}
	}
	must.Get(remote.Do(r.ctx, r.Cluster, storage.AddNodes{Nodes: hosts}))
	must.Do(r.blame(r.ctx, lost))
	if p := r.picture.Load(); p.hosts != 30 || p.room(&storage.Generation{}) != storage.Shards {
		t.Fatalf("%d hosts can take %d shards", p.hosts, p.room(&storage.Generation{}))
	}
}

func TestLapsesAddUpByMishapAndAreForgivenSlowly(t *testing.T) {
	r := newRig(t, 30, 1)
	old := []storage.Location{r.place(inOrder)[0], r.place(inOrder)[0], r.place(inOrder)[0], r.place(inOrder)[0]}
	expect := func(lapses int, after string) {
		t.Helper()
		if got := r.host().Trial; got.Lapses != lapses || !got.Running() {
			t.Fatalf("after %s the trial is %+v", after, got)
		}
	}
	r.loseUnseen(old[0])
	r.advanceTrials(storage.PiecesChecked)
	r.loseUnseen(old[1])
	expect(1, "two losses from before it")
	r.loseUnseen(r.place(inOrder)[0])
	expect(2, "the loss of a shard that was given during it")
	r.advanceTrials(storage.TrialOver)
	r.loseUnseen(old[2])
	expect(3, "a loss soon after it")
	r.advanceTrials(storage.TrialOver)
	time.Sleep(10 * time.Millisecond)
	must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenTrials{Lost: old[3:], ForgiveEvery: time.Millisecond}))
	expect(1, "a loss long after it")

	terms := trialTerms{time.Hour}
	if got := []time.Duration{terms.firstCheck(1), terms.length(1), terms.length(2), terms.firstCheck(12), terms.length(12)}; !slices.Equal(got,
		[]time.Duration{5 * time.Minute, 2 * time.Hour, 8 * time.Hour, time.Hour, 512 * time.Hour}) {
		t.Fatalf("the terms are %v", got)
	}
}

func TestAHostThatKeepsItsTestPiecesIsTrustedAgain(t *testing.T) {
	r := newRig(t, 31, 1)
	r.loseUnseen(r.place(inOrder)[0])
	r.examine(t, time.Hour, func(trial storage.Trial) bool { return trial.Stage == storage.PiecesGiven })
	must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{r.host().Node}))
	if files := r.filesOnFirstHost(); len(files) != storage.Shards {
		t.Fatalf("an inventory left %d test pieces", len(files))
	}

	// The next leader goes on from there.
	const hostLostAfter = 200 * time.Millisecond
	given := r.host().Trial.Since
	r.leader = newLeader(r.ctx, r.Config)
	must.Do(r.refresh())
	r.examine(t, hostLostAfter, func(trial storage.Trial) bool { return !trial.Running() && len(r.filesOnFirstHost()) == 0 })
	if host := r.host(); host.state() != leaderapi.Up || !host.target || host.Trial.Lapses != 1 || host.Trial.Since.Sub(given) < 2*hostLostAfter {
		t.Fatalf("the host is %s after %+v, which began at %v", host.state(), host.Trial, given)
	}
}

func TestLosingOneTestPieceBeginsALongerTrial(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 10) },
		"zeroed":    func(path string) error { return os.WriteFile(path, make([]byte, testPieceLen), 0o600) },
	} {
		for _, stage := range []storage.TrialStage{storage.PiecesGiven, storage.PiecesChecked} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t, 30, 1)
				r.loseUnseen(r.place(inOrder)[0])
				r.examine(t, time.Hour, func(trial storage.Trial) bool { return trial.Stage == storage.PiecesGiven })
				r.advanceTrials(stage)
				last := piece.NameAt(testPieces(r.host().Node)[storage.Shards-1]).String()
				must.Do(harm(must.Get(filepath.Glob(filepath.Join(r.dirs[firstHost], "*", "*", last)))[0]))
				r.examine(t, time.Millisecond, func(trial storage.Trial) bool { return trial.Lapses == 2 })
			})
		}
	}
}
