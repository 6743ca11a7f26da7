package remote

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/rpc"
)

// Claim is a control node's view of the group.
type Claim struct {
	Leading  bool
	Term     uint64
	Controls []rpc.Peer
}

// ClaimRequest tells a control node what it cannot see for itself: whether its answers arrive.
type ClaimRequest struct {
	// Unanswered is how long the sender's calls to this node have been failing. It is zero if the last one was answered,
	// and from a release that does not say.
	Unanswered time.Duration `cbor:",omitzero"`
}

// ClaimMethod is served by every control node.
const ClaimMethod rpc.Method[ClaimRequest, Claim] = "/v1/catalog/claim"

// ErrUnavailable wraps the error of a call that found no leader in time.
var ErrUnavailable = errors.New("the control nodes are not answering")

const (
	searchEvery = 50 * time.Millisecond  // how often to look for the leader while calls are failing
	doubtAfter  = 250 * time.Millisecond // how long a call goes unanswered before the client asks whether the leader has changed
	firstTry    = 4 * time.Second        // the time limit of a call's first try, which doubles each time it runs out
)

// leaders tracks which control node leads. It is only a hint: a node that has
// been deposed cannot commit or confirm anything.
type leaders struct {
	rpc       *rpc.Client
	lastHeard atomic.Pointer[time.Time]

	mu       sync.Mutex
	known    []rpc.Peer // all that were ever heard of
	members  []rpc.Peer // as the leader last listed them
	leader   rpc.Peer
	term     uint64
	changed  chan struct{} // closed when leader changes
	searched time.Time
	asking   map[rpc.Peer]bool
	silent   map[rpc.Peer]time.Time // when a node first failed to give its Claim, if it has answered no call since
}

func newLeaders(client *rpc.Client, controls []rpc.Peer) *leaders {
	return &leaders{rpc: client, known: slices.Clone(controls), members: controls,
		changed: make(chan struct{}), asking: map[rpc.Peer]bool{}, silent: map[rpc.Peer]time.Time{}}
}

func (l *leaders) heard() { l.lastHeard.Store(new(time.Now())) }

func (l *leaders) heardLately() bool {
	at := l.lastHeard.Load()
	return at != nil && time.Since(*at) < 2*time.Second
}

func (l *leaders) current() (rpc.Peer, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.leader, l.changed
}

// search asks every control node whether it leads, without waiting for the answers.
func (l *leaders) search() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.searched) < searchEvery {
		return
	}
	l.searched = time.Now()
	for _, peer := range l.known {
		if !l.asking[peer] {
			l.asking[peer] = true
			go l.ask(peer, l.request(peer))
		}
	}
}

// request needs l.mu.
func (l *leaders) request(peer rpc.Peer) ClaimRequest {
	if since, silent := l.silent[peer]; silent {
		return ClaimRequest{Unanswered: time.Since(since)}
	}
	return ClaimRequest{}
}

func (l *leaders) answeredBy(peer rpc.Peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.silent, peer)
}

func (l *leaders) ask(peer rpc.Peer, request ClaimRequest) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	claim, err := ClaimMethod.Call(ctx, l.rpc, peer, request)
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.asking, peer)
	if err == nil {
		delete(l.silent, peer)
	} else if _, silent := l.silent[peer]; !silent {
		l.silent[peer] = time.Now()
	}
	if peer == l.leader {
		l.term = 0
	}
	l.learn(claim.Controls) // a new leader may be known to us only through a follower
	if err != nil || !claim.Leading || claim.Term < l.term {
		return
	}
	l.term, l.members = claim.Term, claim.Controls
	if peer != l.leader {
		l.leader = peer
		close(l.changed)
		l.changed = make(chan struct{})
	}
}

// learn needs l.mu.
func (l *leaders) learn(controls []rpc.Peer) {
	for _, p := range controls {
		if !slices.Contains(l.known, p) {
			l.known = append(l.known, p)
		}
	}
}

// AlsoAsk adds control nodes to those among which the client looks for the leader.
func (c *Client) AlsoAsk(controls []rpc.Peer) {
	c.leaders.mu.Lock()
	defer c.leaders.mu.Unlock()
	c.leaders.learn(controls)
}

// Leader is the control node that was last seen to lead.
func (c *Client) Leader() rpc.Peer {
	leader, _ := c.leaders.current()
	return leader
}

// Controls lists the control nodes as the leader last did.
func (c *Client) Controls() []rpc.Peer {
	c.leaders.mu.Lock()
	defer c.leaders.mu.Unlock()
	return c.leaders.members
}

// Call calls the leader, again and again until one answers or ctx ends, so the
// method must be safe to repeat and should answer within two seconds.
func Call[Req, Resp any](ctx context.Context, c *Client, m rpc.Method[Req, Resp], in Req) (Resp, error) {
	return call(ctx, c, m, in, firstTry, 0)
}

// CallHeld is Call for a method whose answer the leader holds back for up to the given time while it has nothing to say.
// Silence for that long is no reason to look for another leader.
func CallHeld[Req, Resp any](ctx context.Context, c *Client, m rpc.Method[Req, Resp], in Req, held time.Duration) (Resp, error) {
	return call(ctx, c, m, in, firstTry, held)
}

// CallLong is Call for a method that may take as long as it likes. It also sends the token of WithToken.
func CallLong[Req, Resp any](ctx context.Context, c *Client, m rpc.Method[Req, Resp], in Req) (Resp, error) {
	if token, ok := ctx.Value(tokenKey{}).(accounts.TokenHash); ok {
		ctx = rpc.WithUserToken(ctx, token)
	}
	return call(ctx, c, m, in, 1000*time.Hour, 0)
}

func call[Req, Resp any](ctx context.Context, c *Client, m rpc.Method[Req, Resp], in Req, limit, held time.Duration) (out Resp, err error) {
	for err = errors.New("no leader"); ; {
		leader, changed := c.leaders.current()
		if leader.URL != "" {
			try, stop := c.leaders.watch(ctx, changed, limit, held)
			out, err = m.Call(try, c.RPC, leader, in)
			if errors.Is(try.Err(), context.DeadlineExceeded) && limit < time.Minute {
				limit *= 2
			}
			stop()
			if err == nil {
				c.leaders.answeredBy(leader)
			}
			if s := rpc.Status(err); err == nil || s != 0 && s != http.StatusMisdirectedRequest && s != http.StatusServiceUnavailable {
				return out, err
			}
		}
		c.leaders.search()
		select {
		case <-changed:
		case <-time.After(searchEvery):
		case <-c.closed:
			return out, fmt.Errorf("this node is stopping (%v): %w", err.Error(), context.Canceled)
		case <-ctx.Done():
			return out, fmt.Errorf("%w (%v): %w", ErrUnavailable, err.Error(), ctx.Err())
		}
	}
}

// watch returns the context of one try. It ends early if another node takes
// over, since a leader that is paused or cut off never says so itself.
func (l *leaders) watch(ctx context.Context, changed <-chan struct{}, limit, held time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	doubt := time.AfterFunc(doubtAfter, func() {
		for began := time.Now(); ; {
			if time.Since(began) >= held {
				l.search()
			}
			select {
			case <-changed:
				cancel()
				return
			case <-ctx.Done():
				return
			case <-time.After(doubtAfter):
			}
		}
	})
	return ctx, func() { doubt.Stop(); cancel() }
}
