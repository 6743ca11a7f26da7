package rollout

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/format/progress"
	"granary/internal/rpc"
)

const tick = 500 * time.Millisecond

// machine is a simulated server. It reports as package pull does, and also knows what it really holds.
type machine struct {
	id, user string
	seat     uint64
	clock    time.Duration // how far its clock is off
	fate     string        // "" while its follower runs, or stopped, killed or frozen
	isBroken bool          // its pulls fail

	reports [2]progress.Report // of the live commit and of the prepared one
	left    [2]int             // ticks of work
	due     [2]time.Time
	losses  [2]int // in a row

	heldBy     [2]int64  // the process that has held the commit which is asked for, or zero
	firstHeard time.Time // when the hub first took a report of its present process
	lastHeard  time.Time
}

type sentReport struct {
	from   *machine
	report progress.Report
	at     time.Time
}

// world is a tag, its followers, and gateways, between which reports are lost, delayed and reordered.
type world struct {
	*gateways
	rng      *rand.Rand
	dir      string
	repo     string
	head     progress.Head
	machines []*machine
	underWay []sentReport
	filledAt time.Time
}

func (w *world) start(m *machine) {
	process := progress.Process{Seat: m.seat, Started: time.Now().Add(m.clock).UnixMicro() + 1}
	m.fate, m.firstHeard = "", time.Time{}
	for i := range m.reports {
		m.reports[i] = progress.Report{Server: m.id, Name: fmt.Sprint(m.id, "/", m.seat), Revision: "prod", Follows: true, KnowsSerials: true,
			Prepares: i == 1, Process: process}
	}
}

func (w *world) send(m *machine, i int) {
	r := &m.reports[i]
	r.Millis, r.Sent = r.Millis+1, max(r.Sent+1, r.Started, time.Now().Add(m.clock).UnixMicro())
	m.due[i] = time.Now().Add(progress.Every)
	if m.losses[i] < 2 && !r.Stopped && w.rng.IntN(4) == 0 {
		m.losses[i]++
		return
	}
	m.losses[i] = 0
	if r.State != progress.Pulling {
		m.due[i] = time.Now().Add(progress.IdleEvery)
	}
	w.underWay = append(w.underWay, sentReport{m, *r, time.Now().Add(time.Duration(w.rng.IntN(5)) * tick)})
}

// work does one tick of a follower's work. A switch comes before a preparation, unless that is of the same commit.
func (w *world) work(m *machine) {
	live, prep := &m.reports[0], &m.reports[1]
	before, wanted := m.reports, [2]string{w.head.Commit, w.head.Prepared}
	goesOn := prep.State == progress.Pulling && prep.Commit == w.head.Commit
	isSwitching := live.Commit != w.head.Commit || live.State == progress.Pulling
	if prep.Serial != 0 && !goesOn && (prep.Commit != w.head.Prepared || isSwitching && prep.State == progress.Pulling) {
		prep.State, prep.Serial = progress.Failed, 0
	}
	for i := range m.reports {
		r := &m.reports[i]
		if (r.Commit != wanted[i] || r.Serial == 0) && wanted[i] != "" && !goesOn && (i == 0 || !isSwitching) {
			r.Commit, r.Serial, r.Try, r.Millis, r.State = wanted[i], w.head.Serial, w.rng.Uint64(), 0, progress.Pulling
			m.left[i] = 1 + w.rng.IntN(100)
		} else if r.Commit == wanted[i] && r.Serial != 0 {
			r.Serial = w.head.Serial
		}
		m.left[i]--
		if r.State == progress.Pulling && m.left[i] <= 0 {
			r.State = map[bool]progress.State{false: progress.Finished, true: progress.Failed}[m.isBroken]
		}
		if r.State == progress.Finished && r.Commit == wanted[i] {
			m.heldBy[i] = r.Started
		}
		if r.State != "" && (*r != before[i] || time.Now().After(m.due[i])) {
			w.send(m, i)
		}
	}
}

func (w *world) living(i int) *Board {
	return w.boards[slices.Sorted(maps.Keys(w.boards))[i%len(w.boards)]]
}

func (w *world) pass(d time.Duration) {
	for range d / tick {
		time.Sleep(tick)
		for _, m := range w.machines {
			if m.fate == "" {
				w.work(m)
			}
		}
		w.rng.Shuffle(len(w.underWay), func(i, j int) { w.underWay[i], w.underWay[j] = w.underWay[j], w.underWay[i] })
		w.underWay = slices.DeleteFunc(w.underWay, func(s sentReport) bool {
			if s.at.After(time.Now()) {
				return false
			}
			// Each machine keeps to one gateway, so one that is cut off is alone in knowing it.
			w.living(int(s.from.seat)).Record(s.from.user, s.from.user == "outsider", w.repo, w.repo, 1, s.report)
			s.from.lastHeard = time.Now()
			if s.from.firstHeard.IsZero() && s.report.Started == s.from.reports[0].Started {
				s.from.firstHeard = time.Now()
			}
			return true
		})
		w.deliver()
		for _, b := range w.boards {
			b.filled.Store(time.Now().After(w.filledAt))
			if time.Now().UnixNano()%int64(fillTime) < int64(tick) {
				b.refill(w.Context(), true)
			}
		}
	}
}

func (w *world) change(prepares bool, to string) {
	w.head.Serial += 10
	if prepares {
		w.head.Prepared = to
	} else {
		w.head.Commit, w.moved = to, w.head.Serial
	}
	if w.head.Prepared == w.head.Commit {
		w.head.Prepared = ""
	}
	for _, m := range w.machines {
		m.heldBy[1] = 0
		if !prepares {
			m.heldBy[0] = 0
		}
	}
}

func (w *world) stopGateways(some view, keepDisks bool) {
	for _, g := range some {
		if b := w.boards[g.Name]; b != nil {
			b.file = filepath.Join(w.dir, g.Name)
			if b.save() != nil || !keepDisks && os.RemoveAll(b.file) != nil {
				w.Fatal("cannot write to", b.file)
			}
		}
	}
	for _, g := range some {
		delete(w.boards, g.Name)
	}
}

// startGateways starts those that are down, of the first n.
func (w *world) startGateways(n int) {
	for i, g := range w.roster[:n] {
		if w.boards[g.Name] == nil {
			w.restart(i)
			w.boards[g.Name].restore(filepath.Join(w.dir, g.Name))
			w.filledAt = time.Now().Add(fillTime)
			for _, m := range w.machines {
				m.due = [2]time.Time{}
			}
		}
	}
}

func (w *world) restartGateways(keepDisks bool) {
	w.stopGateways(w.roster, keepDisks)
	w.startGateways(len(w.roster))
}

func (w *world) addGateways(n int) {
	for range n {
		w.roster = append(w.roster, newGateway(rpc.Peer{Name: fmt.Sprint(len(w.roster))}, 0))
	}
	w.startGateways(len(w.roster))
}

func (w *world) disturb() {
	m := w.machines[w.rng.IntN(len(w.machines))]
	switch w.rng.IntN(14) {
	case 0:
		m.fate = "killed"
	case 1:
		if m.fate == "" {
			m.fate = "frozen"
		}
	case 2:
		if m.fate == "" && m.reports[0].State != "" {
			m.fate, m.reports[0].Stopped = "stopped", true
			w.send(m, 0)
		}
	case 3:
		m.isBroken = true
	case 4, 5, 6:
		w.start(m)
	case 7:
		w.repo += "2"
	case 8:
		if w.cutOff == "" && len(w.boards) > 1 {
			w.cutOff = fmt.Sprint(w.rng.IntN(len(w.boards)))
		}
	case 9:
		if w.cutOff == "" { // Rows that wait for delivery are not saved.
			w.pass(2 * redeliverAfter)
			w.restartGateways(w.rng.IntN(4) > 0)
		}
	case 10:
		w.machines = append(w.machines, &machine{id: m.id, user: "fleet", seat: w.rng.Uint64N(1 << 30), clock: time.Duration(w.rng.IntN(7)-3) * time.Hour})
		w.start(w.machines[len(w.machines)-1])
	case 11: // The same user's other servers follow a training run.
		for step := range maxReleases + 5 {
			w.boards["0"].Record("fleet", false, "lab/run", "lab/run", 2, following(said("sampler", step, 100*step, progress.Finished, 100)).Report)
			time.Sleep(time.Millisecond)
		}
	case 12: // A follower starts and freezes while one gateway is away, and the others die before that is back.
		if w.cutOff == "" && len(w.boards) > 1 {
			w.pass(2 * redeliverAfter)
			w.stopGateways(w.roster[:1], true)
			m = &machine{id: fmt.Sprint("new ", len(w.machines)), user: "fleet", seat: w.rng.Uint64N(1 << 30)}
			w.machines = append(w.machines, m)
			w.start(m)
			w.pass(4 * progress.Every)
			m.fate = "frozen"
			w.pass(5 * tick)
			w.stopGateways(w.roster, true)
			w.startGateways(1)
		}
	case 13:
		if w.cutOff == "" && len(w.roster) == 1 {
			w.addGateways(4)
		}
	}
}

// await is `granary release --wait`.
func (w *world) await(prepares bool, timeout time.Duration, meanwhile func()) (TagStatus, error) {
	wait := Wait{Commit: w.head.Commit, Prepares: prepares, Timeout: timeout}
	if prepares {
		wait.Commit = w.head.Prepared
	}
	for began := time.Now(); ; w.pass(2 * tick) {
		status := w.living(w.rng.IntN(len(w.boards))).Tag(w.Context(), w.repo, 1, "prod", w.head, MostNamed)
		if wait.IsOver(status, time.Since(began)) {
			return status, wait.Verdict(status)
		}
		meanwhile()
	}
}

func (w *world) other(than ...string) string {
	for {
		if c := commit(w.rng.IntN(4)); !slices.Contains(than, c) {
			return c
		}
	}
}

func inWorlds(t *testing.T, n int, test func(*world)) {
	for seed := range uint64(n) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				w := &world{gateways: newGateways(t, []int{1, 2, 3, 5}[seed%4]), rng: rand.New(rand.NewPCG(seed, 70)), dir: dir, repo: "lab/chat"}
				w.knowsDead = true
				w.machines = []*machine{{id: "a", user: "fleet", seat: 1}, {id: "b", user: "fleet", seat: 2}, {id: "c", user: "outsider", isBroken: true}}
				w.change(false, commit(0))
				for _, m := range w.machines {
					w.start(m)
				}
				w.pass(20 * time.Second)
				test(w)
			})
		})
	}
}

func TestAWaitSucceedsOnlyIfEveryServerHasTakenTheCommit(t *testing.T) {
	successes := 0
	inWorlds(t, 40, func(w *world) {
		for range 10 {
			w.disturb()
			w.pass(time.Duration(w.rng.IntN(30)) * tick)
			i := w.rng.IntN(2)
			if w.head.Prepared == "" || i == 0 || w.rng.IntN(2) == 0 {
				w.change(i == 1, w.other(w.head.Commit, []string{"", w.head.Prepared}[i]))
			}
			status, err := w.await(i == 1, time.Minute, func() {
				if w.rng.IntN(40) == 0 {
					w.disturb()
				}
			})
			for _, m := range w.machines {
				// No hub can know of a process whose first report has only just arrived, or never did.
				isKnown := !m.firstHeard.IsZero() && time.Since(m.firstHeard) > lateAfter
				isListed := isKnown && m.user == "fleet" && m.fate != "stopped" && time.Since(m.lastHeard) < goneAfter
				if err == nil && isListed && m.heldBy[i] != m.reports[0].Started {
					w.Fatalf("the wait succeeded with %+v, although this server lacks the commit: %+v", status, m)
				}
			}
			if err == nil {
				successes++
			}
			if w.rng.IntN(2) == 0 {
				w.cutOff = ""
				w.startGateways(len(w.roster))
				for _, m := range w.machines {
					m.isBroken = m.user == "outsider"
					w.start(m)
				}
			}
		}
	})
	if successes < 100 {
		t.Errorf("only %d waits succeeded, so few were checked", successes)
	}
}

func TestAWaitSucceedsIfEveryServerIsSound(t *testing.T) {
	inWorlds(t, 20, func(w *world) {
		for range 8 {
			prepares := w.rng.IntN(2) == 0
			if w.rng.IntN(2) == 0 { // The release comes while followers prepare it, or another.
				w.change(true, w.other(w.head.Commit, w.head.Prepared))
				w.pass(time.Duration(w.rng.IntN(20)) * tick)
			}
			w.change(prepares, w.other(w.head.Commit))
			status, err := w.await(prepares, time.Hour, func() {
				switch w.rng.IntN(120) {
				case 0:
					w.repo += "2"
				case 1:
					w.start(w.machines[w.rng.IntN(2)])
					w.pass(4 * progress.Every) // Its reports may be lost, and two such gaps in a row would be silence.
				case 2:
					w.restartGateways(true)
				case 3:
					if prepares {
						w.change(false, w.other(w.head.Commit, w.head.Prepared))
					}
				}
			})
			if err != nil || status.Live.Followers != 2 || status.OutsidersLive.Followers != 1 {
				w.Fatalf("%v, with %+v", err, status)
			}
		}
	})
}

func TestGatewaysThatLoseTheirReportsAreUnsureUntilASilentFollowerWouldBeGone(t *testing.T) {
	inWorlds(t, 8, func(w *world) {
		keepDisks := w.rng.IntN(2) == 0
		w.machines[0].fate = "frozen"
		w.restartGateways(keepDisks)
		w.change(false, commit(1))
		began := time.Now()
		status, err := w.await(false, time.Hour, func() {})
		if took := time.Since(began); (err != nil) != keepDisks || (took >= goneAfter) == keepDisks || status.Partial {
			w.Errorf("with their disks (%t), the wait took %v and ended with %v", keepDisks, took, err)
		}
	})
}

// releasesPromptly checks that a release is waited for as long as the servers need, and not until a silent one would be gone.
func (w *world) releasesPromptly(when string) {
	w.change(false, w.other(w.head.Commit))
	if status, err := w.await(false, time.Minute, func() {}); err != nil || status.Live.Followers != 2 {
		w.Fatalf("%s: %v, with %+v", when, err, status)
	}
}

func TestNewGatewaysHoldUpNoRelease(t *testing.T) {
	inWorlds(t, 8, func(w *world) {
		w.restartGateways(true)
		w.pass(time.Duration(w.rng.IntN(2)) * time.Minute) // The old ones may still be unsure when the new ones first ask them.
		w.addGateways(6)
		w.releasesPromptly("with six more")
	})
}

func TestNewGatewaysDoNotMakeUpForLostReports(t *testing.T) {
	inWorlds(t, 4, func(w *world) {
		w.machines[0].fate = "frozen"
		w.restartGateways(false)
		w.addGateways(1 + w.rng.IntN(6))
		w.change(false, commit(1))
		if status, err := w.await(false, time.Minute, func() {}); err == nil {
			w.Errorf("the wait succeeded with %+v", status)
		}
	})
}

func TestAGatewayThatWasDownBeforeOrIsRemovedHoldsUpNoRelease(t *testing.T) {
	inWorlds(t, 1, func(w *world) {
		w.addGateways(3)
		w.pass(time.Minute)
		w.stopGateways(w.roster[3:], true)
		w.pass(time.Minute)
		w.stopGateways(w.roster, true)
		w.startGateways(3)
		w.releasesPromptly("with one that was down before the restart")

		w.stopGateways(w.roster, true)
		w.startGateways(1)
		w.pass(time.Minute)
		w.roster = w.roster[:1]
		w.releasesPromptly("with three removed")
	})
}

func TestAPreparationLeavesADeadFollowerFinishedWithTheLiveCommit(t *testing.T) {
	inWorlds(t, 1, func(w *world) {
		w.pass(time.Minute)
		w.machines[0].fate = "killed"
		w.change(true, commit(1))
		status, _ := w.await(true, time.Hour, func() {})
		if live, prepared := status.Live.Counts(), status.Prepared.Counts(); live != "2 of 2 finished" || prepared != "1 of 2 finished, 1 not begun" {
			w.Errorf("live: %s; prepared: %s", live, prepared)
		}
	})
}

func TestOutsidersDecideOnlyIfATagHasNoOtherFollowers(t *testing.T) {
	inWorlds(t, 4, func(w *world) {
		w.machines = w.machines[2:]
		w.pass(progress.IdleEvery)
		if status, _ := w.await(false, time.Hour, func() {}); status.Live.Followers != 2 || status.OutsidersLive.Followers != 1 {
			w.Errorf("before the others are gone, the status is %+v", status)
		}
		for _, want := range []string{"0 of 1 finished, 1 failed, 2 more gone", "0 of 1 finished, 1 failed"} {
			time.Sleep(goneAfter + time.Second)
			w.pass(4 * progress.Every)
			if status, err := w.await(false, time.Hour, func() {}); err == nil || status.Live.Counts() != want {
				w.Errorf("want %s, got %+v and %v", want, status, err)
			}
			time.Sleep(keepFollowerFor)
			for _, b := range w.boards {
				b.table.expire(time.Now())
			}
		}
	})
}

// freezeNew starts a follower, and freezes it once the gateways that run have heard of it.
func (w *world) freezeNew() {
	m := &machine{id: "new", user: "fleet", seat: 3}
	w.machines = append(w.machines, m)
	w.start(m)
	w.pass(4 * progress.Every)
	m.fate = "frozen"
	w.pass(5 * tick)
}

func TestAGatewayThatIsUnsureKeepsItsFollowersAndItsDoubtThroughARestart(t *testing.T) {
	inWorlds(t, 1, func(w *world) {
		w.restartGateways(true)
		w.pass(time.Minute)
		w.stopGateways(w.roster, true)
		w.roster = append(w.roster, newGateway(rpc.Peer{Name: "1"}, 0))
		startSecond := func() {
			w.restart(1)
			w.boards["1"].restore(filepath.Join(w.dir, "1"))
		}
		startSecond()
		w.freezeNew()
		w.stopGateways(w.roster, true)
		startSecond()
		w.pass(2 * allReportWithin)
		if status := w.living(0).Tag(w.Context(), w.repo, 1, "prod", w.head, 0); !status.Partial {
			w.Errorf("while the first is down, the status is %+v", status)
		}
		w.startGateways(2)
		w.change(false, commit(1))
		if status, _ := w.await(false, time.Hour, func() {}); status.Partial || status.Live.Counts() != "2 of 3 finished, 1 not begun" {
			w.Errorf("with both, the status is %+v", status)
		}
	})
}

func TestANewGatewayIsUnsureWhileAnotherThatCountsAsUpHasNotAnswered(t *testing.T) {
	inWorlds(t, 1, func(w *world) {
		w.freezeNew()
		w.cutOff = "0"
		w.addGateways(1)
		w.pass(2 * fillTime)
		w.stopGateways(w.roster[:1], true)
		w.change(false, commit(1))
		if status, err := w.await(false, time.Minute, func() {}); err == nil {
			w.Errorf("the wait succeeded with %+v", status)
		}
	})
}

func TestTheGatewaysOfANewClusterHoldUpNoRelease(t *testing.T) {
	inWorlds(t, 4, func(w *world) {
		n := len(w.roster)
		w.boards, w.roster = map[string]*Board{}, nil
		w.addGateways(n)
		w.releasesPromptly("in a new cluster")
	})
}

func TestAQuorumCountsAllWhoMayLackTheCommit(t *testing.T) {
	for _, c := range []struct {
		quorum              string
		finished, followers int
		status              TagStatus
		isMet               bool
	}{
		{"3", 3, 9, TagStatus{}, true}, {"3", 2, 2, TagStatus{}, false}, {"3", 3, 3, TagStatus{Partial: true}, true},
		{"90%", 9, 10, TagStatus{}, true}, {"90%", 8, 9, TagStatus{}, false}, {"99.9%", 999, 1000, TagStatus{}, true}, {"1%", 0, 0, TagStatus{}, false},
		{"90%", 10, 10, TagStatus{Partial: true}, false},
		{"90%", 9, 9, TagStatus{Partial: true, Missing: 1}, true}, {"90%", 9, 9, TagStatus{Partial: true, Missing: 2}, false},
	} {
		wait, s := Wait{Commit: "new", Timeout: time.Hour}, c.status
		s.Live = Fleet{Commit: "new", Followers: c.followers, States: map[progress.State]int{progress.Finished: c.finished, progress.Pulling: c.followers - c.finished}}
		if err := wait.MinReady.UnmarshalText([]byte(c.quorum)); err != nil {
			t.Fatal(err)
		} else if err := wait.Verdict(s); wait.IsOver(s, 0) != c.isMet || (err == nil) != c.isMet {
			t.Errorf("%+v: %v", c, err)
		}
	}
	for _, text := range []string{"", "0", "-1", "0%", "101%", "NaN%", "%", "0.9", "all"} {
		if new(Quorum).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q is taken for a quorum", text)
		}
	}
}

func TestANewTagWithNoFollowersMeetsNoQuorum(t *testing.T) {
	for quorum, passes := range map[Quorum]bool{{}: true, {count: 1}: false, {percent: 90}: false} {
		wait := Wait{Commit: "new", IsNewTag: true, Timeout: time.Hour, MinReady: quorum}
		s := TagStatus{Live: Fleet{Commit: "new"}}
		if err := wait.Verdict(s); (err == nil) != passes || wait.IsOver(s, 0) != passes || !wait.IsOver(s, time.Minute) {
			t.Errorf("%+v: %v", quorum, err)
		}
	}
}

func TestOnlyTheFirstWaitGivesADeadServerItsTimeToBegin(t *testing.T) {
	inWorlds(t, 4, func(w *world) {
		w.machines[0].fate = "killed"
		w.change(false, commit(1))
		_, _ = w.await(false, time.Hour, func() {})
		began := time.Now()
		if _, err := w.await(false, time.Hour, func() {}); err == nil || time.Since(began) > 2*appearWithin {
			w.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestAWaitHearsOfAReportAtAnyGatewayAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gs := newGateways(t, 5)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		for _, b := range gs.boards {
			running.Go(func() { b.deliverNews(ctx, &running) })
		}
		waiter, head := gs.boards["0"], progress.Head{Commit: commit(0), Serial: 1}
		for i := range 20 {
			cursor, began := "", time.Now()
			for time.Since(began) < holdFor { // It catches up, and is then held.
				cursor = waiter.AwaitNews(ctx, 1, cursor)
			}
			time.AfterFunc(holdFor/2, func() {
				gs.boards[fmt.Sprint(i%5)].Record("fleet", false, "lab/chat", "lab/chat", 1,
					progress.Report{Server: fmt.Sprint(i), Revision: "prod", Follows: true, Commit: head.Commit, Serial: 1, State: progress.Finished})
			})
			for began = time.Now(); waiter.Tag(ctx, "lab/chat", 1, "prod", head, 0).Live.Finished() <= i && time.Since(began) < holdFor; {
				cursor = waiter.AwaitNews(ctx, 1, cursor)
			}
			if took := time.Since(began); took != holdFor/2 {
				t.Errorf("report %d came after %v, and was heard after %v", i, holdFor/2, took)
			}
		}
		stop()
		running.Wait()
	})
}
