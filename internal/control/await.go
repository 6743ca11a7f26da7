package control

// This file holds a query's answer until a command of its topic has changed it.

import (
	"bytes"
	"context"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
)

// topics has the queries that are being held, by their topic.
type topics struct {
	mu      sync.Mutex
	waiting map[any]map[chan struct{}]bool
}

// follow returns a channel that has an element after each command of the topic.
func (t *topics) follow(topic any) (news chan struct{}, stop func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waiting == nil {
		t.waiting = map[any]map[chan struct{}]bool{}
	}
	if t.waiting[topic] == nil {
		t.waiting[topic] = map[chan struct{}]bool{}
	}
	news = make(chan struct{}, 1)
	t.waiting[topic][news] = true
	return news, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.waiting[topic], news)
		if len(t.waiting[topic]) == 0 {
			delete(t.waiting, topic)
		}
	}
}

// tell follows a command that may have been applied.
func (t *topics) tell(command any) {
	if c, ok := command.(catalog.Topical); ok {
		t.mu.Lock()
		defer t.mu.Unlock()
		for news := range t.waiting[c.Topic()] {
			select {
			case news <- struct{}{}:
			default:
			}
		}
	}
}

func (n *Node) await(ctx context.Context, in remote.Awaiting) (catalog.Reply, error) {
	q, ok := in.Query.Decoded().(catalog.Topical)
	if !ok {
		return n.peek(ctx, in.Query)
	}
	if s := n.Raft.Status(); s.Leader != s.Self { // only the leader hears of commands
		return catalog.Reply{}, remote.ErrNotLeader
	}
	news, stop := n.topics.follow(q.Topic())
	defer stop()
	held, cancel := context.WithTimeout(ctx, remote.AwaitHeld)
	defer cancel()
	for {
		reply, err := n.peekIn(ctx, n.viewAsLeader, in.Query)
		if err != nil || !bytes.Equal(reply.Value, in.Known) {
			return reply, err
		}
		select {
		case <-news:
		case <-held.Done():
			return reply, nil
		}
	}
}
