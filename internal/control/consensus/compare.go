package consensus

// Replicas that applied the same log must hold the same state. A bug, or a flipped
// bit in memory, can break that without any checksum failing. So the leader
// regularly logs an order to hash one range of keys. Every replica does that at the
// same point in the log, and one that differs from a quorum is mended: see mend.go.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/clock"
	"granary/internal/rpc"
)

const (
	// CompareRange is served by the leader. It compares the range that starts at the given key, or at the first.
	CompareRange rpc.Method[[]byte, Comparison] = "/v1/raft/compare"

	fetchDigest rpc.Method[uint64, digest] = "/v1/raft/digest"

	rangeBytes   = 16 << 20 // of keys and values in one range
	compareEvery = 10 * time.Second
	digestWait   = 5 * time.Second
	// compareSince is the first version at which every replica knows directives.
	compareSince = 2
)

type digestOrder struct {
	Round uint64 // random
	From  []byte
	// Findings are those of the comparisons before this one.
	Findings findings `cbor:",omitzero"`
}

type digest struct {
	Round uint64
	Sum   [32]byte
	Next  []byte // where the next range starts, or nil after the last
}

// Comparison is the outcome for one range of keys. It lists control nodes by name.
type Comparison struct {
	Next []byte // where the next range starts, or nil after the last
	// Differ have another state than the largest group that agrees. If that group is a
	// quorum, the leader goes on to mend them.
	Agree, Differ, Silent []string

	from    []byte
	members seats
}

func (c Comparison) span() span {
	if c.Next == nil {
		return span{c.from, pastAllKeys}
	}
	return span{c.from, c.Next}
}

// isDecided reports whether those who agree are a quorum.
func (c Comparison) isDecided() bool { return len(c.Agree) >= quorum(len(c.members)) }

// outvotes reports whether a node differs from two or more that agree. They need not be a quorum, since the same bit does not flip twice.
func (c Comparison) outvotes(name string) bool {
	return len(c.Agree) >= 2 && slices.Contains(c.Differ, name)
}

// hashing is a node's work on one order.
type hashing struct {
	round  uint64
	result atomic.Pointer[digest]
}

// startDigest takes a snapshot now, and hashes it in the background. The leader waits for one round at a time, so this ends
// the hashing for any earlier one.
func (g *group) startDigest(order digestOrder) {
	if !g.current.Load() {
		return // it is replaying old entries, and nobody waits for the answer
	}
	work, taken := &hashing{round: order.Round}, make(chan struct{})
	g.node.hashing.Store(work)
	release := sync.OnceFunc(func() { close(taken) })
	g.wg.Go(func() {
		defer release()
		var d digest
		if g.store.view(func(r pebble.Reader) (err error) {
			release()
			d, err = hashRange(r, order, g.node.cfg.rangeBytes, func() bool { return g.node.hashing.Load() != work })
			return err
		}) == nil {
			work.result.Store(&d)
		}
	})
	<-taken
}

func hashRange(r pebble.Reader, order digestOrder, limit int, isUnwanted func() bool) (digest, error) {
	d, sum, size, full := digest{Round: order.Round}, sha256.New(), 0, errors.New("the range is full")
	from := slices.MaxFunc([][]byte{order.From, keyMachine}, slices.Compare)
	err := scan(r, from, nil, func(key, value []byte) error {
		if isUnwanted() {
			return context.Canceled
		} else if size >= limit {
			d.Next = slices.Clone(key)
			return full
		}
		sum.Write(binary.BigEndian.AppendUint64(nil, uint64(len(key))<<32|uint64(len(value))))
		sum.Write(key)
		sum.Write(value)
		size += len(key) + len(value)
		return nil
	})
	sum.Write(d.Next)
	if errors.Is(err, full) {
		err = nil
	}
	d.Sum = [32]byte(sum.Sum(nil))
	return d, err
}

// awaitDigest returns this node's digest for a round.
func (n *Node) awaitDigest(ctx context.Context, round uint64) (digest, error) {
	for {
		if work := n.hashing.Load(); work != nil && work.round == round && work.result.Load() != nil {
			return *work.result.Load(), nil
		}
		if err := clock.Sleep(ctx, tick/5); err != nil {
			return digest{}, err
		}
	}
}

// compareRange waits for every member's digest, or until it is late.
func (n *Node) compareRange(ctx context.Context, from []byte) (Comparison, error) {
	return n.compareRangeUntil(ctx, from, func(Comparison) bool { return false })
}

// compareRangeUntil stops waiting as soon as the digests so far are enough. Such a comparison adds nothing to the findings.
func (n *Node) compareRangeUntil(ctx context.Context, from []byte, enough func(Comparison) bool) (Comparison, error) {
	n.comparing.Lock()
	defer n.comparing.Unlock()
	order := digestOrder{Round: rand.Uint64(), From: from}
	var members seats
	asked, err := n.asLeader(func(g *group, ten *tenure) error {
		switch {
		case n.Version() < compareSince:
			return refuse("control nodes can be compared once the upgrade is finished")
		case g.outOfRoom():
			return ErrDiskFull
		}
		members, order.Findings = g.conf.Seats, ten.findings
		return g.direct(directive{Digest: &order})
	})
	if err != nil {
		return Comparison{}, err
	}

	c := n.gatherDigests(ctx, members, order.Round, enough)
	c.from = from
	if len(c.Agree) == 0 {
		return c, rpc.Errorf(http.StatusServiceUnavailable, "no control node hashed its state in time")
	} else if enough(c) {
		return c, nil
	}
	_, err = n.asLeader(func(_ *group, ten *tenure) error {
		if ten != asked {
			return ErrNotLeader
		}
		ten.findings = ten.findings.after(c)
		return nil
	})
	return c, err
}

func (n *Node) gatherDigests(ctx context.Context, members seats, round uint64, enough func(Comparison) bool) (c Comparison) {
	ctx, cancel := context.WithTimeout(ctx, digestWait)
	defer cancel()
	type answer struct {
		member int
		digest digest
	}
	answers, digests := make(chan answer, len(members)), make([]digest, len(members))
	for i, p := range members.roster() {
		go func() { d, _ := fetchDigest.Call(ctx, n.cfg.RPC, p, round); answers <- answer{i, d} }()
	}
	for range members {
		a := <-answers
		digests[a.member] = a.digest
		c = compare(members, digests)
		if enough(c) {
			break
		}
	}
	return c
}

// compareOnRequest serves CompareRange.
func (n *Node) compareOnRequest(ctx context.Context, from []byte) (Comparison, error) {
	c, err := n.compareRange(ctx, from)
	n.pursue(c)
	return c, err
}

// pursue has keepComparing turn at once to a range in which a comparison found a difference.
func (n *Node) pursue(c Comparison) {
	if len(c.Differ) > 0 {
		select {
		case n.disputed <- struct{}{}:
		default:
		}
	}
}

// compare sorts members by their digests. A member that gave none has the zero digest.
func compare(members seats, digests []digest) (c Comparison) {
	var most digest
	votes := map[[32]byte]int{}
	for _, d := range digests {
		if d.Round != 0 {
			votes[d.Sum]++
			if votes[d.Sum] > votes[most.Sum] {
				most = d
			}
		}
	}
	for i, p := range members.roster() {
		switch {
		case digests[i].Round == 0:
			c.Silent = append(c.Silent, p.Name)
		case digests[i].Sum == most.Sum:
			c.Agree = append(c.Agree, p.Name)
		default:
			c.Differ = append(c.Differ, p.Name)
		}
	}
	c.Next, c.members = most.Next, members
	return c
}

// keepComparing goes round the state, a range at a time. It stays on a range for as long as some replica differs on it.
func (n *Node) keepComparing(ctx context.Context) {
	defer replicasDiffer.Set(0)
	for offeredLead := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-n.disputed:
		case <-time.After(n.cfg.compareEvery):
		}
		c, err := n.compareNext(ctx)
		if err != nil {
			continue
		}
		replicasDiffer.Set(float64(len(c.Differ)))
		if len(c.Differ) == 0 {
			continue
		}
		slog.Error("control nodes hold different states", "agree", c.Agree, "differ", c.Differ)
		// A leader that differs gives wrong answers, so it does not wait for donors to be found.
		if !offeredLead && c.outvotes(n.cfg.Self) && n.HandOver(c.Agree) {
			offeredLead = true
		} else if err := n.mendOne(ctx, c); err != nil && ctx.Err() == nil {
			slog.Error("no control node can be mended", "err", err)
		}
	}
}

// compareNext compares the disputed ranges and then the routine's next, until it finds a difference.
func (n *Node) compareNext(ctx context.Context) (c Comparison, err error) {
	found := n.findings()
	for _, from := range append(found.disputedFrom(), found.Routine) {
		if c, err = n.compareRange(ctx, from); err != nil || len(c.Differ) > 0 {
			break
		}
	}
	return c, err
}
