package consensus

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/must"
	"granary/internal/rpc"
)

func TestNoChangeOfMembersLeavesCommitsOnTwoDisks(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(m *testMember, bad bool){
		"full": func(m *testMember, bad bool) { m.used.Store(map[bool]uint64{true: diskSize - 1<<20}[bad]) },
		"hung": func(m *testMember, bad bool) { m.hung.Store(bad) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 5)
			leader := c.leader()
			others := slices.DeleteFunc([]int{0, 1, 2, 3, 4}, func(i int) bool { return i == leader })
			for _, i := range others[:2] {
				spoil(c.members[i], true)
				defer spoil(c.members[i], false)
				c.eventually("the node to see its disk", func() bool { return name != "full" || c.node(i).Status().Waiting == diskFullAdvice })
			}
			c.set("k", "v")
			for _, change := range []Change{{Remove: true}, {New: rpc.Peer{Name: "control-9", URL: c.addMachine().URL}}} {
				c.eventually("a refusal", func() bool {
					leader := c.leader()
					change.Old = c.peers[others[2+slices.IndexFunc(others[2:], func(i int) bool { return i != leader })]].Name
					err := c.reconfigure(change)
					if err == nil {
						t.Fatalf("%+v was made", change)
					}
					return strings.Contains(err.Error(), "only 2 voters would have the latest commits")
				})
			}
		})
	}
}

func TestAcceptingALossKeepsANewAddress(t *testing.T) {
	n, moved := &Node{}, rpc.Peer{Name: "control-0", URL: "https://new:1"}
	n.declarations.Store(&declarations{})
	n.declare(Change{Old: moved.Name, New: moved})
	n.declare(Change{Old: moved.Name, AcceptLoss: true})
	if d := n.declarations.Load(); d.gone[moved.Name] != moved || !d.acceptLoss {
		t.Errorf("the declarations are %+v", d)
	}
}

func TestAReplacedMachineDoesNotTakeItsSuccessorsSeat(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.kill(2)
	moved := rpc.Peer{Name: c.peers[2].Name, URL: c.addMachine().URL}
	c.eventually("the replacement", func() bool { return c.reconfigure(Change{Old: moved.Name, New: moved}) == nil })
	c.start(2)
	c.eventually("a refusal", func() bool { return strings.Contains(c.node(2).Status().Waiting, "If it was replaced, stop it") })
	c.onLeader("the seats", func(_ context.Context, n *Node) error {
		_, err := n.asLeader(func(g *group, _ *tenure) error {
			if s := g.conf.Seats[2]; s.Learner != 0 {
				t.Errorf("the seat is %+v", s)
			}
			return nil
		})
		return err
	})
}

// The successor has the only copy of a commit. The key file of one node still has the old address.
func TestAReplacedMachineDoesNotAnswerForItsSuccessor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.kill(4)
	moved := c.addMachineNamed(c.peers[4].Name)
	edited := append(c.peers[:4:4], moved)
	c.eventually("the replacement", func() bool { return c.reconfigure(Change{Old: moved.Name, New: moved}) == nil })
	c.boot(5, false, edited)
	c.settle()
	c.kill(2, 3)
	c.set("k", "v")
	c.kill(5)
	c.wipe(0, 1)
	c.start(0, 1, 2, 3, 4)
	c.expectWait(4, "If it was replaced, stop it")
	c.expectWait(0, "no answer from control-4.")
	c.boot(5, false, edited)
	c.expect("k", "v")
}

func TestOnlyTheMemberAtItsAddressGivesASeat(t *testing.T) {
	at := rpc.Peer{Name: "control-0", URL: "https://new:1"}
	r := report{ID: 7, Conf: &config{Seats: seats{{Peer: at, Voter: 7}}}}
	if !r.isFromSeatAt(at) || r.isFromSeatAt(rpc.Peer{Name: at.Name, URL: "https://old:1"}) {
		t.Error("the address was not heeded")
	}
}

func TestAReplacementOutlivesAnOrdinaryElection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.kill(0, 1)
	c.isolate(2, true)
	c.expectWait(3, "must hear from all 5")
	c.expectWait(4, "must hear from all 5")
	spare := c.addMachine()
	_, err := c.node(3).reconfigure(t.Context(), Change{Old: "control-0", New: spare})
	if err != nil {
		t.Fatal(err)
	}
	c.isolate(2, false)
	c.boot(5, false, append(c.peers[1:5:5], spare))
	c.settle()
}

func TestACorrectedReplacementCounts(t *testing.T) {
	t.Parallel()
	typo, right := rpc.Peer{Name: "control-5", URL: "https://typo:1"}, rpc.Peer{Name: "control-5", URL: "https://right:1"}
	roster, n := []rpc.Peer{{Name: "control-0", URL: "https://old:1"}}, &Node{}
	n.store.Store(unopenedStore())
	n.disk = &patientFS{}
	n.declarations.Store(&declarations{})
	members := func() []rpc.Peer { return rollCall{roster: roster, declarations: *n.declarations.Load()}.members() }
	for _, change := range []Change{{Old: "control-0", New: typo}, {Old: typo.Name, New: right}} {
		n.explain(rollCall{roster: members()}, "")
		must.Get(n.reconfigure(t.Context(), change))
	}
	if got := members(); got[0] != right {
		t.Errorf("a roll call would ask %v", got)
	}
	for _, want := range []rpc.Peer{typo, right} {
		due := n.replacements.due()
		if len(due) != 1 || due[0].New != want {
			t.Fatalf("a leader would be given %+v, want only %v", due, want)
		}
		n.replacements.remove(due[0])
	}
}

func TestEveryNodeMovesAtOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.set("k", "v")
	c.kill(0, 1, 2)
	for i, p := range c.peers {
		c.peers[i] = c.addMachineNamed(p.Name)
		c.members[3+i].fs = c.members[i].fs
	}
	c.start(3, 4, 5)
	for i, p := range c.peers {
		c.expectWait(3+i, fmt.Sprintf("granary control replace %s %[1]s=ADDR", p.Name))
		change := Change{Old: p.Name, New: p}
		if i < len(c.peers)-1 {
			c.declare(change)
		} else if err := c.reconfigure(change); err != nil {
			t.Fatal(err)
		}
	}
	c.expect("k", "v")
	c.expect("loss", "")
	c.settle()
}

func TestAReplacementSucceedsOnlyOnceItIsCommitted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.kill(0, 1, 2, 3, 4)
	c.start(0, 1, 2)
	change := Change{Old: "control-4", New: c.addMachine()}
	c.eventually("the change to be noted", func() bool {
		err := c.reconfigureWithin(change, 0)
		if err == nil {
			t.Fatal("it succeeded while the election waits for control-3")
		}
		return errors.Is(err, ErrNotInForce) && strings.Contains(err.Error(), "no answer from control-3.")
	})

	c.kill(0, 1, 2)
	c.start(0, 1, 2, 3)
	c.eventually("the change to be made", func() bool { return c.reconfigure(change) == nil })
	c.kill(0, 1, 2, 3)
	c.start(0, 1, 2, 3)
	c.expectWait(0, "no answer from control-5.")
}

// The leader has lost the lead during a first try. The list of members, which is a follower's, is from before that.
func TestARemovalThatAnEarlierTryMadeSucceeds(t *testing.T) {
	t.Parallel()
	secret, mux := rpc.NewSecret(), http.NewServeMux()
	server := httptest.NewServer(secret.Identity("control-0").Guard(mux))
	defer server.Close()
	client, self := rpc.NewClient(secret, "operator"), rpc.Peer{Name: "control-0", URL: server.URL}
	defer client.Close()
	ReadStatus.Handle(mux, func(context.Context, struct{}) (Status, error) {
		return Status{Self: self.Name, Members: []Member{{self, StateLeader}, {rpc.Peer{Name: "control-1"}, StateVoter}}}, nil
	})
	var tries atomic.Int64
	reconfigure.Handle(mux, func(_ context.Context, change Change) (none struct{}, err error) {
		if tries.Add(1)%2 == 1 {
			return none, errAskAgain
		}
		_, err = change.edit(seats{{Peer: self}})
		return none, err
	})
	for name, member := range map[string]bool{"control-1": true, "control-7": false} {
		if err := Reconfigure(t.Context(), client, []rpc.Peer{self}, Change{Old: name, Remove: true}, 0); (err == nil) != member {
			t.Errorf("removing %s gave %v", name, err)
		}
	}
}

// The removal waits in the log behind two slow commands, and meanwhile the other voters' disks fill up.
func TestAProposedRemovalIsNotRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	leader, gate := c.leader(), make(chan struct{})
	n := c.node(leader)
	var calls sync.WaitGroup
	defer calls.Wait()
	open := sync.OnceFunc(func() { close(gate) })
	defer open()
	outcome := make(chan error, 3)
	awaitLeader := func(what string, ok func(*group, *tenure) bool) {
		c.eventually(what, func() (done bool) {
			if _, err := n.asLeader(func(g *group, ten *tenure) error { done = ok(g, ten); return nil }); err != nil || len(outcome) > 0 {
				t.Skip("a busy machine has moved the lead, or silenced voters, before " + what)
			}
			return done
		})
	}

	c.members[leader].gate.Store(&gate)
	for range 2 {
		calls.Go(func() {
			if _, err := n.Propose(t.Context(), []byte("gate=1")); err != nil {
				outcome <- err
			}
		})
	}
	awaitLeader("the slow commands", func(_ *group, ten *tenure) bool { return len(ten.proposals) == 2 })
	calls.Go(func() {
		_, err := n.reconfigure(t.Context(), Change{Old: c.peers[(leader+1)%5].Name, Remove: true})
		outcome <- err
	})
	awaitLeader("the removal", func(_ *group, ten *tenure) bool { return ten.changing })
	for i, m := range c.members {
		if i != leader {
			m.used.Store(diskSize - 400<<20) // full, with room for what is under way
		}
	}
	awaitLeader("the full disks", func(g *group, _ *tenure) bool { return g.outOfRoom() })
	c.eventually("the first slow command", func() bool {
		select {
		case gate <- struct{}{}:
			return true
		default:
			return len(outcome) > 0
		}
	})
	time.Sleep(silence) // for the leader to look at the change again
	open()
	if err := <-outcome; rpc.Status(err) == http.StatusConflict {
		t.Errorf("the removal is in the log, and the answer is %v", err)
	}
}
