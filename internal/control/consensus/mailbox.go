package consensus

import (
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"
)

// maxBatch is where a batch of messages stops growing, in bytes of entries.
const maxBatch = 4 << 20

// mailbox is a queue that never blocks its sender. Raft's flow control bounds the mailboxes for the local disk,
// and group.send bounds those for the network.
type mailbox struct {
	ready chan struct{}
	mu    sync.Mutex
	msgs  []*pb.Message
}

func newMailbox() mailbox { return mailbox{ready: make(chan struct{}, 1)} }

func (b *mailbox) push(m *pb.Message) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.msgs = append(b.msgs, m)
	b.wake()
}

func (b *mailbox) wake() {
	select {
	case b.ready <- struct{}{}:
	default:
	}
}

func (b *mailbox) len() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.msgs)
}

// take removes messages from the front until their entries pass limit bytes.
func (b *mailbox) take(limit int) []*pb.Message {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := 0
	for ; n < len(b.msgs) && limit > 0; n++ {
		for _, e := range b.msgs[n].GetEntries() {
			limit -= len(e.GetData())
		}
	}
	taken, rest := b.msgs[:n], b.msgs[n:]
	b.msgs = append([]*pb.Message(nil), rest...)
	if len(rest) > 0 {
		b.wake()
	}
	return taken
}

// signal wakes everyone who is waiting, each time it fires.
type signal struct {
	mu sync.Mutex
	ch chan struct{}
}

func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch == nil {
		s.ch = make(chan struct{})
	}
	return s.ch
}

func (s *signal) fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ch != nil {
		close(s.ch)
		s.ch = nil
	}
}
