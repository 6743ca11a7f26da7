package consensus

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestAWriteEndsBeforeAnEntryThatCannotJoinIt(t *testing.T) {
	command := func(index uint64, text string) *pb.Entry {
		return &pb.Entry{Term: new(uint64(1)), Index: &index, Data: append(make([]byte, ticketSize), text...)}
	}
	order := emptyEntry(1, 3)
	order.Data = append(append(order.Data, directiveTicket...), encode(directive{Digest: &digestOrder{}})...)
	for name, third := range map[string]*pb.Entry{"failing": command(3, "poison=1"), "out of turn": command(4, "poison=1"), "directive": order} {
		g, m := groupWithLog(t), &testMember{}
		m.broken.Store(name == "failing")
		g.node.cfg = Config{Machine: newRegisters(t, m), youngBatch: time.Hour}
		n, err := g.apply([]*pb.Entry{command(1, "k=1"), command(2, "k=2"), third, command(third.GetIndex()+1, "k=3")}, false)
		if _, failed := errors.AsType[*failure](err); failed != m.broken.Load() {
			t.Errorf("%s: the error is %v", name, err)
		}
		var stored position
		if err := get(g.store.db, keyApplied, &stored); err != nil || n != 2 || stored.Index != 2 || lookup(g.store.db, "k") != "2" || lookup(g.store.db, "poison") != "" {
			t.Errorf("%s: %d entries are applied, up to %+v, and k is %q", name, n, stored, lookup(g.store.db, "k"))
		}
	}
}

func TestCommandsThatAreProposedTogetherGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.node(c.leader())
	var all sync.WaitGroup
	for key := range 50 {
		all.Go(func() {
			for round, last := 0, ""; round < 10; round++ {
				value := fmt.Sprint(key, "/", round)
				old, err := leader.Propose(t.Context(), fmt.Append(nil, key, "=", value))
				if errors.Is(err, ErrNotLeader) || errors.Is(err, ErrBusy) {
					return
				} else if err != nil || string(old) != last {
					t.Errorf("%s replaced %q, with error %v", value, old, err)
				}
				last = value
			}
		})
	}
	all.Wait()
	c.settle()
}
