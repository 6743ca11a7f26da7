package consensus

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"granary/internal/rpc"
)

var (
	histories    = flag.Int("histories", 100, "how many histories of the rejoin model to run")
	firstHistory = flag.Uint64("history", 0, "the seed of the first")
)

// model is five nodes, the messages between them, and all that was ever committed.
type model struct {
	rng       *rand.Rand
	bug       string
	restores  bool // a backup may be restored into a folder that was emptied
	peers     []rpc.Peer
	nodes     []*modelNode
	network   []modelMessage
	committed []*pb.Entry
	frozen    [5]bool // takes no step, and its messages wait

	ids, proposals       uint64
	rollCalls, snapshots int
}

func newModel(seed uint64, bug string) *model {
	m := &model{rng: rand.New(rand.NewPCG(seed, 0)), bug: bug}
	for i := range m.frozen {
		m.peers = append(m.peers, rpc.Peer{Name: fmt.Sprint("control-", i), URL: "model"})
		m.nodes = append(m.nodes, &modelNode{model: m, peer: m.peers[i], founding: true})
		m.nodes[i].wait()
	}
	return m
}

func (m *model) post(msg modelMessage) {
	const most = 200
	m.network = append(m.network, msg)
	if len(m.network) > most {
		m.take()
	}
}

func (m *model) take() modelMessage {
	i := m.rng.IntN(len(m.network))
	msg := m.network[i]
	m.network = slices.Delete(m.network, i, i+1)
	return msg
}

// commit checks the one thing that matters: no index is ever applied with two contents.
func (m *model) commit(e *pb.Entry) {
	if int(e.GetIndex()) > len(m.committed)+1 {
		panic(fmt.Sprintf("entry %d does not follow the %d that were committed", e.GetIndex(), len(m.committed)))
	} else if int(e.GetIndex()) > len(m.committed) {
		m.committed = append(m.committed, e)
	} else if first := m.committed[e.GetIndex()-1]; first.GetTerm() != e.GetTerm() || !bytes.Equal(first.GetData(), e.GetData()) {
		panic(fmt.Sprintf("entry %d was committed in term %d, and again in term %d", e.GetIndex(), first.GetTerm(), e.GetTerm()))
	}
}

func (m *model) oneIn(n int) bool { return m.rng.IntN(n) == 0 }

// step lets one node, or the network, do one thing.
func (m *model) step(calm bool) {
	if len(m.network) > 0 && m.oneIn(2) {
		msg := m.take()
		if m.frozen[msg.to] || !calm && m.oneIn(50) { // held, or delivered twice
			m.post(msg)
		}
		if !m.frozen[msg.to] && (calm || !m.oneIn(20)) {
			n := m.nodes[msg.to]
			n.receive(msg)
			n.flush()
		}
		return
	}
	i := m.rng.IntN(len(m.nodes))
	n := m.nodes[i]
	switch {
	case m.frozen[i] || n.id == 0:
	case n.raft == nil:
		n.askOne()
	case len(n.appends) > 0 && m.oneIn(2):
		n.appendOne()
	case len(n.applies) > 0 && m.oneIn(2):
		n.applyOne()
	case n.raft.BasicStatus().RaftState == raft.StateLeader:
		m.lead(n)
	case m.oneIn(20):
		n.watch(m.oneIn(100))
	case m.oneIn(20) && (!calm && m.oneIn(20) || !slices.ContainsFunc(m.nodes, m.leading)):
		_ = n.raft.ForgetLeader()
		_ = n.raft.Campaign()
	}
	n.flush()
}

func (m *model) leading(n *modelNode) bool {
	return n.raft != nil && n.raft.BasicStatus().RaftState == raft.StateLeader && !m.frozen[slices.Index(m.nodes, n)]
}

func (m *model) lead(n *modelNode) {
	switch {
	case m.oneIn(4):
		n.raft.Tick()
		if n.leads != 0 {
			n.tendMembers()
		}
	case n.leads != 0 && m.oneIn(8):
		m.proposals++
		_ = n.raft.Propose(fmt.Append(nil, m.proposals))
	}
}

// fault does harm within the promise: at most two disks are old or empty at once.
func (m *model) fault() {
	i := m.rng.IntN(len(m.nodes))
	n := m.nodes[i]
	switch m.rng.IntN(10) {
	case 0, 1:
		m.frozen[i] = true
	case 2:
		m.frozen = [5]bool{}
	case 3:
		if n.raft != nil && n.incoming == nil {
			n.disk.base = n.disk.applied
		}
	case 4:
		if n.raft != nil { // giving up an id is meant to be safe at any time
			n.wait()
		}
	case 5, 6:
		m.crash(n)
	case 7:
		for _, n := range m.nodes {
			if m.oneIn(2) || i == 0 {
				m.crash(n)
			}
		}
	default:
		m.revive(m.oneIn(2))
	}
	n.copies = append(n.copies, n.synced)
}

func (m *model) crash(n *modelNode) {
	n.stop()
	n.founding = false
	if m.oneIn(2) {
		n.disk = n.synced
	}
	harmed := 0
	for _, other := range m.nodes {
		if other.harmed && other != n {
			harmed++
		}
	}
	if harmed < 2 && m.oneIn(2) {
		n.disk, n.harmed = modelDisk{}, true
		if len(n.copies) > 0 && m.oneIn(2) {
			n.disk = n.copies[m.rng.IntN(len(n.copies))]
		} else if m.restores && m.oneIn(2) {
			n.disk = restoredDisk
		}
	}
	n.synced = n.disk
}

func (m *model) revive(all bool) {
	for _, n := range m.nodes {
		if n.id == 0 && (all || m.oneIn(2)) {
			n.mustHold = uint64(len(m.committed))
			n.wait()
		}
	}
}

// recover requires every node to vote again, and a new command to commit, once the faults stop.
func (m *model) recover() {
	m.frozen = [5]bool{}
	m.revive(true)
	goal := uint64(len(m.committed)) + 5
	for steps := 0; slices.ContainsFunc(m.nodes, func(n *modelNode) bool { return !n.current || n.disk.applied < goal }); steps++ {
		m.step(true)
		if steps == 300_000 {
			panic("the nodes do not recover")
		}
		if steps == 5000 {
			m.emptyRestoredFolders()
		}
	}
}

// emptyRestoredFolders does what the operator is told to.
func (m *model) emptyRestoredFolders() {
	for _, n := range m.nodes {
		if n.disk.last() == restoredDisk.last() {
			n.disk, n.synced = modelDisk{}, modelDisk{}
			n.wait()
		}
	}
}

// runHistory returns what went wrong, if anything.
func runHistory(seed uint64, bug string) (*model, any) { return newModel(seed, bug).run() }

func (m *model) run() (_ *model, violation any) {
	defer func() { violation = recover() }()
	m.recover()
	for range 4 {
		gap := 10 << m.rng.IntN(6)
		for range 5000 {
			m.step(false)
			if m.oneIn(gap) {
				m.fault()
			}
		}
		m.recover()
	}
	return m, nil
}

func TestRejoinModelNeverForgetsACommit(t *testing.T) {
	t.Parallel()
	var entries, ids, rollCalls, snapshots int
	for seed := *firstHistory; seed < *firstHistory+uint64(*histories); seed++ {
		m, violation := runHistory(seed, "")
		if violation != nil {
			t.Fatalf("-history %d: %v", seed, violation)
		}
		entries, ids, rollCalls, snapshots = entries+len(m.committed), ids+int(m.ids), rollCalls+m.rollCalls, snapshots+m.snapshots
	}
	t.Logf("%d entries, %d ids, %d roll calls and %d snapshots", entries, ids, rollCalls, snapshots)
}

// In this history one node starts in an era that nobody else joins, while the next roll call seats the same id.
func TestNodeLeavesAnEraThatNobodyJoined(t *testing.T) {
	if _, violation := runHistory(1213, ""); violation != nil {
		t.Fatal(violation)
	}
}

func TestRejoinModelCatchesWeakerProtocols(t *testing.T) {
	for _, bug := range []string{"vote for an older log", "elect after hearing from four", "take the old seat back"} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(5000) {
				if _, violation := runHistory(seed, bug); violation != nil {
					t.Logf("-history %d: %v", seed, violation)
					return
				}
			}
			t.Fatal("not caught")
		})
	}
}

func TestRejoinModelKeepsCommitsBesideARestoredFolder(t *testing.T) {
	t.Parallel()
	firstViolation := func(bug string) any {
		for seed := *firstHistory; seed < *firstHistory+uint64(*histories); seed++ {
			m := newModel(seed, bug)
			m.restores = true
			if _, violation := m.run(); violation != nil {
				return fmt.Sprintf("-history %d: %v", seed, violation)
			}
		}
		return nil
	}
	if violation := firstViolation(""); violation != nil {
		t.Fatal(violation)
	}
	if firstViolation("a restored log is the newest") == nil {
		t.Fatal("the model does not notice when a restored log wins")
	}
}
