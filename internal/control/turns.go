package control

import (
	"context"
	"runtime"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/fair"
)

// The leader cannot tell beforehand what a request will cost. So it tries each with
// a small allowance of work, and with a larger one if the catalog says that this
// was too little. A try that runs out changes nothing.
const (
	smallAllowance  catalog.Work = 1 << 11 // a few milliseconds: nearly every request
	mediumAllowance catalog.Work = 1 << 15 // the commit of a 140 GB file, or a step of a copy
	// payerAllowance bounds the small and medium allowances of one payer's commands in the log.
	payerAllowance = 2 * mediumAllowance

	// proposeWithin bounds a proposal, so that no turn is held for ever.
	proposeWithin = time.Minute
	maxRest       = 3 * time.Second
)

// turns shares the leader's time between payers: the users to whom requests are charged. A payer who sends many
// requests at once, each within its budget, delays only its own.
//
// Commands are applied in the order of the log, so what matters is how much work one
// payer can have in the log ahead of somebody else's command: payerAllowance, and one
// large command. Large commands of all payers take turns, and leave as much time
// between them as they use. Queries run side by side, and all but the small share half the cores.
type turns struct {
	largeCommands *fair.Pool
	queries       *fair.Pool

	mu     sync.Mutex
	payers map[uint64]*fair.Pool // one for each user that has sent this node a command
}

func newTurns() *turns {
	return &turns{largeCommands: fair.NewPool(1), queries: fair.NewPool(int64(max(runtime.GOMAXPROCS(0)/2, 2))), payers: map[uint64]*fair.Pool{}}
}

// runner runs a request with an allowance. Zero is the whole budget.
type runner func(context.Context, catalog.Work) (catalog.Reply, error)

func overAllowance(reply catalog.Reply) bool {
	return reply.Err != nil && reply.Err.Code == catalog.OverAllowance
}

// command proposes a command in its turn. The hub's own commands come in bounded steps, and never wait.
func (t *turns) command(ctx context.Context, req catalog.Request, propose runner) (catalog.Reply, error) {
	payer := req.Payer()
	if payer == 0 {
		return propose(ctx, 0)
	}
	inLog := t.poolOf(payer)
	for _, allowance := range []catalog.Work{smallAllowance, mediumAllowance} {
		if req.LeastWork() >= allowance {
			continue
		}
		if err := inLog.Acquire(ctx, payer, int64(allowance)); err != nil {
			return catalog.Reply{}, err
		}
		reply, err := untilApplied(ctx, allowance, propose)
		if inLog.Release(payer, int64(allowance)); !overAllowance(reply) {
			return reply, err
		}
	}
	if err := t.largeCommands.Acquire(ctx, payer, 1); err != nil {
		return catalog.Reply{}, err
	}
	began := time.Now()
	defer func() {
		time.AfterFunc(min(time.Since(began), maxRest), func() { t.largeCommands.Release(payer, 1) })
	}()
	return untilApplied(ctx, 0, propose)
}

// untilApplied proposes a command, unless its caller has left already. It goes on waiting if the caller leaves
// later, because the command is in the log all the same and must count against its payer.
func untilApplied(ctx context.Context, allowance catalog.Work, propose runner) (catalog.Reply, error) {
	if err := ctx.Err(); err != nil {
		return catalog.Reply{}, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), proposeWithin)
	defer cancel()
	return propose(ctx, allowance)
}

func (t *turns) poolOf(payer uint64) *fair.Pool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.payers[payer] == nil {
		t.payers[payer] = fair.NewPool(2 * int64(payerAllowance)) // an owner can have half of a pool
	}
	return t.payers[payer]
}

// query answers a small query at once, and any other in its turn.
func (t *turns) query(ctx context.Context, req catalog.Request, answer runner) (catalog.Reply, error) {
	if reply, err := answer(ctx, smallAllowance); !overAllowance(reply) {
		return reply, err
	}
	if payer := req.Payer(); payer != 0 {
		if err := t.queries.Acquire(ctx, payer, 1); err != nil {
			return catalog.Reply{}, err
		}
		defer t.queries.Release(payer, 1)
	}
	return answer(ctx, 0)
}
