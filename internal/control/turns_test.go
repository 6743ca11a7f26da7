package control

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/must"
)

// slowLog applies commands one at a time, at a microsecond for each unit of work.
type slowLog chan func()

func newSlowLog(t *testing.T) slowLog {
	log := make(slowLog, 10_000)
	go func() {
		for apply := range log {
			apply()
		}
	}()
	t.Cleanup(func() { close(log) })
	return log
}

func (log slowLog) costing(work catalog.Work) runner {
	return func(ctx context.Context, allowance catalog.Work) (catalog.Reply, error) {
		var reply catalog.Reply
		done, applied := work, make(chan struct{})
		if allowance != 0 && allowance < work {
			done, reply.Err = allowance, &catalog.Error{Code: catalog.OverAllowance}
		}
		log <- func() { time.Sleep(time.Duration(done) * time.Microsecond); close(applied) }
		select {
		case <-applied:
			return reply, nil
		case <-ctx.Done():
			return catalog.Reply{}, ctx.Err()
		}
	}
}

func commitBy(user catalog.UserID) catalog.Entry {
	return catalog.Entry{Request: catalog.NewRequest(committing.MakeCommit{User: user})}
}

// The clock here is simulated, so the times count work and are the same in every run.
func TestAFloodOfCommandsDelaysOnlyItsSender(t *testing.T) {
	for name, c := range map[string]struct {
		each, ahead catalog.Work
		hangsUp     bool
	}{
		"small":                 {each: smallAllowance, ahead: payerAllowance},
		"medium":                {each: mediumAllowance, ahead: payerAllowance},
		"large":                 {each: catalog.CommandBudget, ahead: catalog.CommandBudget + payerAllowance},
		"medium, and abandoned": {each: mediumAllowance, ahead: payerAllowance, hangsUp: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				turns, log := newTurns(), newSlowLog(t)
				var flood sync.WaitGroup
				for i := range 200 {
					flood.Go(func() {
						ctx, cancel := context.WithCancel(t.Context())
						defer cancel()
						if c.hangsUp {
							time.Sleep(time.Duration(i) * 5 * time.Millisecond)
							time.AfterFunc(4*time.Millisecond, cancel)
						}
						if reply, err := turns.command(ctx, commitBy(1), log.costing(c.each)); !c.hangsUp && (err != nil || reply.Err != nil) {
							t.Errorf("the flood got %v, %v", reply.Err, err)
						}
					})
				}
				for range 100 {
					time.Sleep(10 * time.Millisecond)
					start := time.Now()
					_, err := turns.command(t.Context(), commitBy(2), log.costing(1))
					if waited := catalog.Work(time.Since(start)/time.Microsecond) - 1; err != nil || waited > c.ahead {
						t.Errorf("another user waited for %d units of work, and got %v", waited, err)
					}
				}
				flood.Wait()
			})
		})
	}
}

func TestACommitOfManyFilesIsProposedOnce(t *testing.T) {
	for count, want := range map[int]catalog.Work{16: smallAllowance, 256: mediumAllowance} {
		commit := committing.MakeCommit{User: 1, Changes: make([]trees.Change, count)}
		var tried []catalog.Work
		_, err := newTurns().command(t.Context(), catalog.Entry{Request: catalog.NewRequest(commit)}, func(_ context.Context, allowance catalog.Work) (catalog.Reply, error) {
			tried = append(tried, allowance)
			return catalog.Reply{}, nil
		})
		if err != nil || len(tried) != 1 || tried[0] != want {
			t.Errorf("%d files were tried with %v, and got %v", count, tried, err)
		}
	}
}

func TestAnOvertakenCommandKeepsItsTurnForAWhile(t *testing.T) {
	for _, needs := range []catalog.Work{mediumAllowance, catalog.CommandBudget} {
		synctest.Test(t, func(t *testing.T) {
			turns, log := newTurns(), newSlowLog(t)
			var all sync.WaitGroup
			for i := range 50 {
				all.Go(func() {
					e := commitBy(1)
					e.Fence.Arrived = uint64(i + 1)
					for range 3 {
						looked := time.Now()
						// The repository is so busy that any wait gets a command overtaken.
						reply, err := turns.command(t.Context(), e, func(ctx context.Context, allowance catalog.Work) (catalog.Reply, error) {
							if allowance != smallAllowance && (allowance == 0 || needs == allowance) && time.Since(looked) > 0 {
								return catalog.Reply{Err: &catalog.Error{Code: catalog.Overtaken}}, nil
							}
							return log.costing(needs)(ctx, allowance)
						})
						if hangsUp := i%10 == 0; hangsUp || err == nil && reply.Err == nil {
							return
						}
					}
					t.Errorf("command %d of %d units is always overtaken", i, needs)
				})
			}
			all.Wait()
		})
	}
}

func TestAFloodOfQueriesLeavesCoresForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, running := newTurns(), make(chan catalog.RepoID, 2000)
		ask := func(repo catalog.RepoID) {
			_, _ = turns.query(t.Context(), catalog.NewRequest(browsing.Diff{Repo: repo}), func(ctx context.Context, allowance catalog.Work) (catalog.Reply, error) {
				if allowance != 0 {
					return catalog.Reply{Err: &catalog.Error{Code: catalog.OverAllowance}}, nil
				}
				running <- repo
				<-ctx.Done()
				return catalog.Reply{}, nil
			})
		}
		for range 1000 {
			go ask(1)
		}
		synctest.Wait()
		flood := len(running)
		go ask(2)
		synctest.Wait()
		if int64(flood) != turns.queries.Share() || len(running) != flood+1 {
			t.Errorf("%d of the flood run, and %d others", flood, len(running)-flood)
		}
	})
}

func TestABurstOfTheHubsOwnCommandsHardlyDelaysACommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 200
		turns, log := newTurns(), newSlowLog(t)
		var burst sync.WaitGroup
		defer burst.Wait()
		for range 1000 {
			burst.Go(func() { must.Get(turns.command(t.Context(), commitBy(0), log.costing(each))) })
		}
		synctest.Wait()
		began := time.Now()
		must.Get(turns.command(t.Context(), commitBy(1), log.costing(each)))
		if ahead := time.Since(began)/(each*time.Microsecond) - 1; ahead > ownInLog {
			t.Errorf("%d commands went first", ahead)
		}
	})
}
