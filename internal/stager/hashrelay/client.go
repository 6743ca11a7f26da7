package hashrelay

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/hedge"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
)

const (
	// All the files that a client is hashing share legsAtOnce legs that have been announced and are not finished. Each
	// file has at least leastAhead of them and at most mostAhead.
	legsAtOnce = 256
	leastAhead = 2
	mostAhead  = 16

	// resumeFrom is the size below which hashing is quicker than asking whether it has been done.
	resumeFrom = 8 << 20
)

// Client hashes files for one gateway.
type Client struct {
	cluster *remote.Client
	own     *Worker
	files   atomic.Int64                // how many are being hashed
	shunned hedge.Shuns[catalog.NodeID] // A node that was slow would be slow to send its bytes too.

	collecting *semaphore.Weighted // see receiptCalls
}

// NewClient returns a Client. own is this gateway's worker.
func NewClient(cluster *remote.Client, own *Worker) *Client {
	return &Client{cluster: cluster, own: own, collecting: semaphore.NewWeighted(receiptCalls)}
}

// Resume returns the furthest state that a worker has saved for a file, which is Start if there is none, and the legs
// that come after it. The state may be wrong: see the package's comment.
func (c *Client) Resume(ctx context.Context, legs []Leg) (State, []Leg) {
	if SizeOf(legs) >= resumeFrom {
		c.locate(ctx, legs)
		if made := c.furthest(ctx, legs); made.Marks > 0 {
			return made.State, legs[made.Marks:]
		}
	}
	return Start, legs
}

// Hash returns the state after consecutive legs, given the state before them. It calls progress with the size of each
// leg that is done. The result may be wrong: see the package's comment.
func (c *Client) Hash(ctx context.Context, from State, legs []Leg, progress func(int64)) (State, error) {
	return c.relay(ctx, from, legs, 1, progress)
}

// Agree returns the state after all of a file's legs. It uses no saved state, and takes a leg's result only when two
// nodes have each computed it. They save it, in place of a state that may have been wrong.
func (c *Client) Agree(ctx context.Context, legs []Leg, progress func(int64)) (State, error) {
	return c.relay(ctx, Start, legs, 2, progress)
}

// SizeOf is the number of bytes in the legs.
func SizeOf(legs []Leg) (n int64) {
	for _, l := range legs {
		n += l.Size()
	}
	return n
}

// relay runs the legs in order, and announces each some legs ahead. votes is how many nodes must give the same result.
func (c *Client) relay(ctx context.Context, from State, legs []Leg, votes int, progress func(int64)) (State, error) {
	c.locate(ctx, legs)
	c.files.Add(1)
	defer c.files.Add(-1)
	races, ctx := errgroup.WithContext(ctx)
	last := newBaton()
	last.pass(from)
	var open []*baton // the results of the legs that may not be finished, oldest first
	for _, leg := range legs {
		for ; len(open) >= min(max(legsAtOnce/int(c.files.Load()), leastAhead), mostAhead); open = open[1:] {
			select {
			case <-open[0].known:
			case <-ctx.Done():
				_ = races.Wait() // the first error is the context's cause
				return "", context.Cause(ctx)
			}
		}
		if votes > 1 {
			leg.End, leg.Corrects = Mark{}, leg.End
		}
		before, after := last, newBaton()
		races.Go(func() error {
			state, err := c.run(ctx, leg, before, votes)
			if err == nil {
				after.pass(state)
				progress(leg.Size())
			}
			return err
		})
		last, open = after, append(open, after)
	}
	err := races.Wait()
	return last.state, err
}

// LocateAll finds the keepers for all the legs of some files at once, in place of a query for each file. It includes the short
// legs, and waits for a busy leader, so it is for files that are known to have patched bundles.
func (c *Client) LocateAll(ctx context.Context, files [][]Leg) { c.locateFrom(ctx, 0, files...) }

// locate is for a file that may have none. It may save no time, so it does not wait long for the leader.
func (c *Client) locate(ctx context.Context, legs []Leg) {
	ctx, cancel := context.WithTimeout(ctx, silentFor)
	defer cancel()
	c.locateFrom(ctx, shortTerm, legs)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		hedge.LateChecker.Count(1)
	}
}

// locateFrom sends the legs of patched bundles to the keepers of their bases, if they have at least leastSize bytes.
func (c *Client) locateFrom(ctx context.Context, leastSize int64, files ...[]Leg) {
	const perQuery = 256
	near := map[uint64]uint64{}
	for _, legs := range files {
		for _, leg := range legs {
			if leg.near == 0 && leg.Size() >= leastSize {
				near[leg.Refs[0].Gen] = leg.Refs[0].Gen
			}
		}
	}
	for gens := range slices.Chunk(slices.Collect(maps.Keys(near)), perQuery) {
		found, _ := remote.Peek(ctx, c.cluster, storage.GetGenerations{Gens: gens})
		for _, g := range found {
			near[g.Ref.Gen] = bundleread.Nearest(g)
		}
	}
	for _, legs := range files {
		for i, leg := range legs {
			legs[i].near = cmp.Or(leg.near, near[leg.Refs[0].Gen])
		}
	}
}

// furthest asks the workers that would run the legs for the furthest state that they have saved.
func (c *Client) furthest(ctx context.Context, legs []Leg) (best progressMade) {
	type question struct {
		node  remote.Member
		marks []Mark
		legs  []int // for each mark, how many legs lie up to it
	}
	questions, first := map[catalog.NodeID]*question{}, map[uint64]*question{}
	for i, leg := range legs {
		if !leg.needsWorker() {
			continue
		}
		q := first[leg.Refs[0].Gen]
		if q == nil {
			nodes, _ := c.rank(leg)
			if q = questions[nodes[0].ID]; q == nil {
				q = &question{node: nodes[0]}
			}
			questions[q.node.ID], first[leg.Refs[0].Gen] = q, q
		}
		q.marks, q.legs = append(q.marks, leg.End), append(q.legs, i+1)
	}
	asking, cancel := context.WithTimeout(ctx, silentFor)
	defer cancel()
	for _, made := range rpc.Each(slices.Collect(maps.Values(questions)), func(q *question) (made progressMade) {
		var err error
		if c.isSelf(q.node) {
			made = c.own.furthest(q.marks)
		} else if made, err = furthestMethod.Call(asking, c.cluster.RPC, q.node.Peer(), q.marks); err != nil && ctx.Err() == nil {
			c.shun(q.node, asking.Err() != nil)
		}
		if err != nil || made.Marks < 1 || made.Marks > len(q.legs) || made.State == "" {
			return progressMade{}
		}
		return progressMade{q.legs[made.Marks-1], made.State}
	}) {
		if made.Marks > best.Marks {
			best = made
		}
	}
	return best
}

// stagersFirst is how many stagers are asked to run a leg before this gateway runs it.
const stagersFirst = 3

// rank lists the nodes that can run a leg, best first. The stagers come in the order in which they would become the
// keeper of its bundle, so that what a stand-in fetches is in the right place if the keeper stays away. Shunned nodes
// come last. It also reports whether the keeper was shunned for being slow.
func (c *Client) rank(leg Leg) (nodes []remote.Member, keeperIsSlow bool) {
	roster := c.cluster.Roster()
	nodes = kept.Successors(roster, cmp.Or(leg.near, leg.Refs[0].Gen))
	keeperIsSlow = len(nodes) > 0 && c.shunned.Of(nodes[0].ID).Slow
	nodes = append(nodes, slices.DeleteFunc(roster.WithRole(storage.Gateway), func(m remote.Member) bool { return !m.Up || m.CutFrom != 0 || c.isSelf(m) })...)
	var well, shunned []remote.Member
	before := 0 // how many stagers are well
	for _, m := range nodes {
		if c.shunned.Has(m.ID) {
			shunned = append(shunned, m)
			continue
		}
		well = append(well, m)
		if m.Role == storage.Stager {
			before++
		}
	}
	well = slices.Insert(well, min(before, stagersFirst), remote.Member{Node: c.cluster.Self()})
	return append(well, shunned...), keeperIsSlow
}

func (c *Client) isSelf(m remote.Member) bool { return m.ID == c.cluster.Self().ID }

func (c *Client) shun(m remote.Member, slow bool) {
	if slow {
		hedge.LateChecker.Count(1)
	}
	c.shunned.Add(m.ID, slow)
}
