package control

import (
	"context"
	"hash/maphash"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/fair"
)

// The leader cannot tell beforehand what a request will cost. So it tries each with
// a small allowance of work, and with a larger one if the catalog says that this
// was too little. A try that runs out changes nothing.
const (
	smallAllowance  catalog.Work = 1 << 11 // a few milliseconds: nearly every request
	mediumAllowance catalog.Work = 1 << 15 // the commit of a 140 GB file, or a step of a copy
	// listWork estimates the work of a command whose arguments are a list of files or bundles, as a multiple of its
	// Request.LeastWork.
	listWork = 128
	// payerAllowance bounds the small and medium allowances of one payer's commands in the log.
	payerAllowance = 2 * mediumAllowance
	// ownInLog bounds the hub's own commands in the log. Hundreds may come at once, as when many compactions or repairs end.
	ownInLog = 64

	// proposeWithin bounds a proposal, so that every turn ends.
	proposeWithin = time.Minute
	maxRest       = 3 * time.Second
	// keepFor is how long a command keeps its turn after catalog.Fence has refused it, so that its gateway can propose
	// it again.
	keepFor = time.Second
)

// turns shares the leader's time between payers: the users to whom requests are charged. A payer who sends many
// requests at once, each within its budget, delays only its own.
//
// Commands are applied in the order of the log, so what matters is how much work one payer can have in the log ahead of
// somebody else's command: payerAllowance, and one large command. Large commands of all payers run one at a time, each
// followed by a pause as long as it took, up to maxRest. Queries run side by side, and all but the small ones share half
// the cores.
//
// While a command waits for its turn, a newer request may run first, and catalog.Fence then refuses the command. Its
// gateway checks that the client is still connected, and proposes it again. The command keeps its turn meanwhile. If it
// had to queue again it would be refused again, and if it has set Fence.Reserve, newer requests would wait all that
// time.
type turns struct {
	own           *semaphore.Weighted
	largeCommands *fair.Pool
	queries       *fair.Pool

	mu     sync.Mutex
	payers map[uint64]*fair.Pool // one for each user that has sent this node a command
	kept   map[proposal]*turn
}

// A turn lets one command into the log.
type turn struct {
	size    int // an index in allowances
	release func(used time.Duration)
}

// allowances are tried in this order. Zero is the whole budget.
var allowances = []catalog.Work{smallAllowance, mediumAllowance, 0}

// proposal identifies a request. It is the same each time that a gateway proposes that request.
type proposal struct{ arrived, args uint64 }

var proposalSeed = maphash.MakeSeed()

func newTurns() *turns {
	return &turns{
		own:           semaphore.NewWeighted(ownInLog),
		largeCommands: fair.NewPool(1), queries: fair.NewPool(int64(max(runtime.GOMAXPROCS(0)/2, 2))),
		payers: map[uint64]*fair.Pool{}, kept: map[proposal]*turn{},
	}
}

// runner runs a request with an allowance. Zero is the whole budget.
type runner func(context.Context, catalog.Work) (catalog.Reply, error)

func overAllowance(reply catalog.Reply) bool {
	return reply.Err != nil && reply.Err.Code == catalog.OverAllowance
}

// command proposes a command in its turn, and again with a larger allowance whenever it runs out. A command without a
// payer is the hub's own work, which comes in bounded steps and waits for no payer.
func (t *turns) command(ctx context.Context, e catalog.Entry, propose runner) (reply catalog.Reply, err error) {
	payer := e.Payer()
	if payer == 0 {
		if err := t.own.Acquire(ctx, 1); err != nil {
			return reply, err
		}
		defer t.own.Release(1)
		return propose(ctx, 0)
	}
	id := proposal{e.Fence.Arrived, maphash.Bytes(proposalSeed, e.Args)}
	now := t.takeKept(id, nil)
	for size := firstSize(e); ; size, now = now.size+1, nil {
		if now == nil {
			for allowances[size] != 0 && e.LeastWork() >= allowances[size] {
				size++
			}
			if now, err = t.await(ctx, payer, size); err != nil {
				return catalog.Reply{}, err
			}
		}
		began := time.Now()
		reply, err = untilApplied(ctx, allowances[now.size], propose)
		if reply.Err != nil && reply.Err.Code.AtFence() && t.keep(id, now) {
			return reply, err
		}
		now.release(time.Since(began))
		if !overAllowance(reply) {
			return reply, err
		}
	}
}

// firstSize skips the small allowance for a command with a long list. A try that runs out
// costs a round through the log, and work that every replica then undoes.
func firstSize(e catalog.Entry) int {
	if listWork*e.LeastWork() >= smallAllowance {
		return 1
	}
	return 0
}

// await waits for a turn of the given size.
func (t *turns) await(ctx context.Context, payer uint64, size int) (*turn, error) {
	if allowance := int64(allowances[size]); allowance != 0 {
		inLog := t.poolOf(payer)
		return &turn{size, func(time.Duration) { inLog.Release(payer, allowance) }}, inLog.Acquire(ctx, payer, allowance)
	}
	return &turn{size, func(used time.Duration) {
		time.AfterFunc(min(used, maxRest), func() { t.largeCommands.Release(payer, 1) })
	}}, t.largeCommands.Acquire(ctx, payer, 1)
}

// keep sets a turn aside until the same proposal comes again, or keepFor is over. It reports false if an equal proposal
// has a kept turn already.
func (t *turns) keep(id proposal, current *turn) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.kept[id] != nil {
		return false
	}
	kept := new(*current) // a copy, so that this timer cannot release the turn after it has been kept a second time
	t.kept[id] = kept
	time.AfterFunc(keepFor, func() {
		if t.takeKept(id, kept) != nil {
			kept.release(0)
		}
	})
	return true
}

// takeKept returns the proposal's kept turn, or nil. If only is set, it takes no other.
func (t *turns) takeKept(id proposal, only *turn) *turn {
	t.mu.Lock()
	defer t.mu.Unlock()
	kept := t.kept[id]
	if only != nil && kept != only {
		return nil
	}
	delete(t.kept, id)
	return kept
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
		t.payers[payer] = fair.NewPool(2 * int64(payerAllowance)) // a fair.Pool gives one owner at most half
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
