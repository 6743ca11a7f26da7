package consensus

// This file applies committed entries. Small commands that are waiting together run on one batch, which is written once.
// Each still sees just the state that those before it have left, so replicas may cut the log into writes as they like.

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	pb "go.etcd.io/raft/v3/raftpb"

	"granary/internal/rpc"
)

// No command is answered before its batch is written. So another joins the batch only if it is small, and the batch is young.
const (
	smallCommand = 4 << 10
	youngBatch   = time.Millisecond
)

// applyAll applies entries, and only then drops old ones, because Raft may read any entry until it is told that it is applied.
func (g *group) applyAll(msgs []*pb.Message) error {
	if err := g.applyEach(msgs); err != nil {
		return err
	}
	// Replaying a byte of log takes far longer than sending a byte of state, so a small state keeps a short log.
	most := g.node.cfg.keepLog
	keep := min(max(g.store.tableBytes.Load()/4, most/16), most)
	if g.skipped {
		keep, g.skipped = 1, false
	} else if g.sending.Load() > 0 {
		keep = 16 * most // the receiver will need what follows its snapshot
	}
	g.applying.Lock()
	defer g.applying.Unlock()
	return g.store.compact(keep)
}

// applyEach tells Raft of each message as soon as all its entries are applied.
func (g *group) applyEach(msgs []*pb.Message) error {
	var entries []*pb.Entry
	for _, m := range msgs {
		entries = append(entries, m.GetEntries()...)
	}
	for untold := 0; len(entries) > 0; {
		n, err := g.apply(entries, false)
		if f, failed := errors.AsType[*failure](err); failed {
			n, err = n+1, g.awaitSkip(entries[n], f)
		}
		if err != nil || g.ctx.Err() != nil {
			return err
		}
		entries, untold = entries[n:], untold+n
		whole := 0
		for ; whole < len(msgs) && len(msgs[whole].GetEntries()) <= untold; whole++ {
			untold -= len(msgs[whole].GetEntries())
		}
		g.respond(msgs[:whole]...)
		msgs = msgs[whole:]
	}
	return nil
}

// apply applies the first entry, and perhaps more, in one write, and returns how many. A *failure is that of the entry
// after those. With skip it only records that the first entry's command was refused.
func (g *group) apply(entries []*pb.Entry, skip bool) (n int, _ error) {
	g.applying.Lock()
	defer g.applying.Unlock()
	s, first := g.store, entries[0]
	if _, applied, _ := s.progress(); first.GetIndex() <= applied.Index {
		return 1, nil // a snapshot that includes it has been installed meanwhile
	} else if first.GetIndex() != applied.Index+1 {
		return 0, fmt.Errorf("log entry %d came to be applied straight after entry %d", first.GetIndex(), applied.Index)
	}
	var (
		b       = s.db.NewIndexedBatch()
		change  *pb.ConfChangeV2
		next    seats
		results = make([][]byte, 1)
		failed  error
	)
	d, directed := directiveIn(first)
	switch {
	case first.GetType() == pb.EntryConfChangeV2:
		if change, next = decodeChange(first); next != nil {
			put(b, keyRoster, next.roster())
		}
	case skip:
		results[0] = g.node.cfg.Machine.Refuse(b, first.GetData()[ticketSize:])
		put(b, numbered(prefixSkipped, first.GetIndex()), true)
	case d.Digest != nil:
		put(b, keyFindings, d.Digest.Findings)
	case isCommand(first) && !directed:
		if b, results, failed = g.runTogether(b, entries); len(results) == 0 {
			return 0, errors.Join(failed, b.Close())
		}
	}
	at := position{entries[len(results)-1].GetTerm(), entries[len(results)-1].GetIndex()}
	put(b, keyApplied, at)
	if err := s.commit(b); err != nil {
		return 0, err
	}
	s.mu.Lock()
	s.applied = at
	if next != nil {
		s.roster = next.roster()
	}
	s.mu.Unlock()

	g.do(func() {
		if change != nil && at.Index > g.conf.Index {
			g.conf.Index, g.conf.Outgoing = at.Index, g.raft.ApplyConfChange(change).GetVotersOutgoing()
			if next != nil {
				g.conf.Seats = next
			}
		}
		g.noteApplied(at)
		for i := 0; i < len(results) && !directed; i++ {
			g.answer(entries[i], results[i])
		}
	})
	g.node.applied.fire()
	if directed {
		return 1, g.obey(d)
	}
	return len(results), failed
}

// runTogether runs the first entry's command, and those that may join it. It returns their results, and a batch with all their
// writes. That has none of a command that has failed.
func (g *group) runTogether(b *pebble.Batch, entries []*pb.Entry) (_ *pebble.Batch, results [][]byte, _ error) {
	began := time.Now()
	for i, e := range entries {
		start, size, count := time.Now(), b.Len(), b.Count()
		if i > 0 && (start.Sub(began) >= g.node.cfg.youngBatch || !mayFollow(entries[i-1], e)) {
			break
		}
		result, err := g.run(b, e)
		if err != nil {
			g.node.cfg.Machine.Forget()
			earlier, writes := g.store.db.NewBatch(), slices.Clone(b.Repr()[:size])
			batchrepr.SetCount(writes, count)
			if err := errors.Join(earlier.SetRepr(writes), b.Close()); err != nil {
				return earlier, nil, err
			}
			return earlier, results, err
		}
		applySeconds.Observe(time.Since(start).Seconds())
		if g.store.version.Load() < rpc.Supported {
			if err := g.store.raiseVersion(g.node.cfg.Machine.Version(b)); err != nil {
				return b, nil, err
			}
		}
		results = append(results, result)
	}
	return b, results, nil
}

// mayFollow reports whether e is a small command, and the very next entry.
func mayFollow(last, e *pb.Entry) bool {
	_, directed := directiveIn(e)
	return isCommand(e) && !directed && len(e.GetData()) <= smallCommand && e.GetIndex() == last.GetIndex()+1
}

func (g *group) noteApplied(at position) {
	appliedIndex.Set(float64(at.Index))
	if at.Term > g.conf.Term && at.Index >= g.conf.Index {
		g.current.Store(g.conf.Seats.votes(g.id))
	}
}
