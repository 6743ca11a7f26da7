package kept

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/hedge"
	"granary/internal/rpc"
)

var readBytes = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_kept_read_bytes_total",
	Help: "Bytes asked of kept copies, by result: hit, miss, corrupt, or failed if the stager gave no answer."}, []string{"result"})

// ErrMiss means that the keeper lacks some of the bytes, or has failed lately and so was not asked.
var ErrMiss = errors.New("no kept copy has those bytes")

const (
	// A read gives up once silentFor has gone by in which none of this client's reads has received a byte from the
	// keeper. A keeper that is merely busy is thus waited for, since the hosts would be slower still.
	silentFor = 400 * time.Millisecond
	// slowest is the lowest speed, in bytes a second, that a transfer may have after its first second.
	slowest = 4 << 20
	// probeEvery is how often a keeper that has failed is asked whether it is back.
	probeEvery = 250 * time.Millisecond
)

// Client reads and fills kept copies. No caller needs it to succeed, since the bytes can always be read from the hosts.
type Client struct {
	rpc     *rpc.Client
	roster  func() *remote.Roster
	keepers sync.Map      // rpc.Peer to *keeper
	slack   time.Duration // added to the short time limits, by tests that are not about them
}

// NewClient returns a client for the stagers in the roster.
func NewClient(client *rpc.Client, roster func() *remote.Roster) *Client {
	return &Client{rpc: client, roster: roster}
}

// keeper is what a client has seen of one stager.
type keeper struct {
	rpc.Peer
	mu      sync.Mutex
	heard   time.Time // when it last sent anything
	failed  bool      // a call has failed, so it is not asked again until it answers a probe
	probeAt time.Time
	verdict chan struct{} // closed once the first probe after its latest failure has ended
}

func (k *keeper) hear() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.heard = time.Now()
}

func (k *keeper) silence() time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	return time.Since(k.heard)
}

// awaitVerdict waits for the first probe after a failure, which takes silentFor at most. It is worth the wait: a
// reader that finds no keeper reads a whole bundle from the hosts, which is too much to pay for one late answer.
func (k *keeper) awaitVerdict() {
	k.mu.Lock()
	verdict := k.verdict
	k.mu.Unlock()
	if verdict != nil {
		<-verdict
	}
}

// watch returns a context for a read of n bytes, which ends if the keeper is silent or too slow.
func (c *Client) watch(ctx context.Context, k *keeper, n int) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, c.patience(n))
	go func() {
		defer cancel()
		for left := silentFor + c.slack; left > 0 && clock.Sleep(ctx, left) == nil; {
			left = silentFor - k.silence()
		}
	}()
	return ctx, cancel
}

func (c *Client) patience(n int) time.Duration {
	return c.slack + time.Second + time.Duration(n)*time.Second/slowest
}

// keeperOf returns the generation's keeper, or nil if it is not to be asked.
func (c *Client) keeperOf(gen uint64) *keeper {
	m, ok := Keeper(c.roster(), gen)
	if !ok {
		return nil
	}
	return c.ifWell(m)
}

// ifWell returns what the client has seen of a stager, or nil if that is not to be asked.
func (c *Client) ifWell(m remote.Member) *keeper {
	known, _ := c.keepers.LoadOrStore(m.Peer(), &keeper{Peer: m.Peer()})
	k := known.(*keeper)
	k.awaitVerdict()
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.failed {
		return k
	}
	if now := time.Now(); now.After(k.probeAt) {
		k.probeAt = now.Add(probeEvery)
		go c.probe(k)
	}
	return nil
}

// probe sends a keeper empty advice, and puts it back in use if it answers.
func (c *Client) probe(k *keeper) {
	ctx, cancel := context.WithTimeout(context.Background(), silentFor+c.slack)
	defer cancel()
	if _, err := adviseMethod.Call(ctx, c.rpc, k.Peer, nil); err == nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.failed = false
	}
}

// settle takes note of how a call to a keeper ended. If it failed, and the caller's context had not ended, the
// keeper is taken out of use and probed at once.
func (c *Client) settle(ctx context.Context, k *keeper, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil || ctx.Err() != nil || k.failed {
		return
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		hedge.LateKeptCopy.Count(1)
	}
	verdict := make(chan struct{})
	k.failed, k.verdict, k.probeAt = true, verdict, time.Now().Add(probeEvery)
	go func() {
		defer close(verdict)
		c.probe(k)
	}()
}

// PagesOf returns the pages of ref's body that its keeper has.
func (c *Client) PagesOf(ctx context.Context, ref bundle.Ref) Pages {
	return c.pagesOn(ctx, c.keeperOf(ref.Gen), ref)
}

// Holders asks every stager that is up, and returns those that have the stored bytes of ref from off to end. A copy stays where
// it is when the generation gets another keeper, as it may when a stager is added, drained or avoided.
func (c *Client) Holders(ctx context.Context, ref bundle.Ref, off, end int) (holders []remote.Member) {
	wanted, stagers := Pages{}.With(off, min(end, int(ref.BodyLen))), c.roster().WithRole(storage.Stager)
	for i, has := range rpc.Each(stagers, func(m remote.Member) bool {
		if !m.Up {
			return false
		}
		pages := c.pagesOn(ctx, c.ifWell(m), ref)
		return pages.Count() > 0 && wanted.Minus(pages).Count() == 0
	}) {
		if has {
			holders = append(holders, stagers[i])
		}
	}
	return holders
}

func (c *Client) pagesOn(ctx context.Context, k *keeper, ref bundle.Ref) Pages {
	if k == nil {
		return Pages{}
	}
	asking, cancel := c.watch(ctx, k, 0)
	defer cancel()
	pages, err := pagesMethod.Call(asking, c.rpc, k.Peer, ref)
	c.settle(ctx, k, err)
	return pages
}

// Read calls consume with a stream of n stored bytes of ref, from off on, which its keeper sends. consume must check them, and
// return an error that wraps bundle.ErrCorrupt if they are wrong.
func (c *Client) Read(ctx context.Context, ref bundle.Ref, off, n int, consume func(io.Reader) error) error {
	return c.read(ctx, c.keeperOf(ref.Gen), ref, off, n, consume)
}

// ReadFrom is Read from one of the Holders.
func (c *Client) ReadFrom(ctx context.Context, holder remote.Member, ref bundle.Ref, off, n int, consume func(io.Reader) error) error {
	return c.read(ctx, c.ifWell(holder), ref, off, n, consume)
}

func (c *Client) read(ctx context.Context, k *keeper, ref bundle.Ref, off, n int, consume func(io.Reader) error) error {
	result := "failed"
	defer func() { readBytes.WithLabelValues(result).Add(float64(n)) }()
	if k == nil {
		return ErrMiss
	}
	err := c.get(ctx, k, transfer{ref.Gen, off, n, int(ref.BodyLen), int(ref.TableLen)}, consume)
	switch {
	case err == nil:
		result = "hit"
	case rpc.Status(err) == http.StatusGone:
		result, err = "miss", ErrMiss
	case errors.Is(err, bundle.ErrCorrupt):
		result = "corrupt"
	default:
		c.settle(ctx, k, err)
	}
	return err
}

func (c *Client) get(ctx context.Context, k *keeper, t transfer, consume func(io.Reader) error) error {
	ctx, cancel := c.watch(ctx, k, t.n)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, t.url(k.Peer), nil)
	if err != nil {
		return err
	}
	resp, err := c.rpc.Do(k.Peer, req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if err := consume(heardFrom{resp.Body, k}); err != nil {
		return fmt.Errorf("%s: %w", k.Name, err)
	}
	return nil
}

type heardFrom struct {
	io.Reader
	keeper *keeper
}

func (h heardFrom) Read(p []byte) (int, error) {
	n, err := h.Reader.Read(p)
	if n > 0 {
		h.keeper.hear()
	}
	return n, err
}

// Fill offers the keeper checked frames of ref's body. It stops at the first refusal.
func (c *Client) Fill(ctx context.Context, ref bundle.Ref, table bundle.Table, off int, body []byte) {
	for at, part := range cutAtMultiples(maxFill, off, body) {
		k := c.keeperOf(ref.Gen)
		if k == nil {
			return
		}
		err := c.put(ctx, k, transfer{ref.Gen, at, len(part), int(ref.BodyLen), len(table)}, part, table)
		if rpc.Status(err) != http.StatusInsufficientStorage {
			c.settle(ctx, k, err)
		}
		if err != nil {
			return
		}
	}
}

// put sends one part. It returns only when nothing reads part and table any more, since the caller may reuse them.
func (c *Client) put(ctx context.Context, k *keeper, t transfer, part, table []byte) error {
	ctx, cancel := context.WithTimeout(ctx, c.patience(t.n))
	defer cancel()
	resp, err := c.rpc.Lend(ctx, k.Peer, http.MethodPut, t.url(k.Peer), part, table)
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

// Replace tells the keepers that compaction has replaced generation old with fresh. No push will read old again,
// although it stays on the hosts for a while. If old had a kept copy, fresh should get one too.
func (c *Client) Replace(ctx context.Context, old, fresh bundle.Ref) {
	advice := []Advice{{Gen: old.Gen, Spare: AllPages}}
	if c.PagesOf(ctx, old) != (Pages{}) {
		advice = append(advice, Advice{Gen: fresh.Gen, Wanted: AllPages})
	}
	c.Advise(ctx, advice)
}

// Advise sends each piece of advice to its generation's keeper.
func (c *Client) Advise(ctx context.Context, advice []Advice) {
	byKeeper := map[*keeper][]Advice{}
	for _, a := range advice {
		if k := c.keeperOf(a.Gen); k != nil {
			byKeeper[k] = append(byKeeper[k], a)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, transferWithin)
	defer cancel()
	rpc.Each(slices.Collect(maps.Keys(byKeeper)), func(k *keeper) error {
		_, err := adviseMethod.Call(ctx, c.rpc, k.Peer, byKeeper[k])
		return err
	})
}
