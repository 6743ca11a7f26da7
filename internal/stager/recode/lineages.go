package recode

// This file asks the leader about previous versions. A bundle announces its question when it arrives, and the first one that needs its
// answer asks for all that are waiting. So a backlog costs few calls, and a bundle that comes alone waits for no other.

import (
	"context"
	"slices"
	"sync"

	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
)

// mostQuestions is how many bundles share a call.
const mostQuestions = 32

// lineages gathers questions.
type lineages struct {
	read func(context.Context, []xet.Hash) ([]storage.Described, error) // as storage.GetLineage

	mu      sync.Mutex
	unasked []*question // the oldest first
}

type question struct {
	of     *lineages
	hashes []xet.Hash
	call   *lineageCall // is guarded by of.mu
}

type lineageCall struct {
	done    chan struct{} // is closed once the fields below are set
	lineage storage.Lineage
	err     error
}

// announce returns a question about some bundles, which must be answered or withdrawn.
func (ls *lineages) announce(hashes []xet.Hash) *question {
	q := &question{of: ls, hashes: hashes}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.unasked = append(ls.unasked, q)
	return q
}

// withdraw does nothing once the question has been asked.
func (q *question) withdraw() {
	q.of.mu.Lock()
	defer q.of.mu.Unlock()
	q.of.unasked = slices.DeleteFunc(q.of.unasked, func(other *question) bool { return other == q })
}

// answer describes the bundles and their carriers, as they were at some time after the question was announced. The result is
// shared, and has other bundles too.
func (q *question) answer(ctx context.Context) (storage.Lineage, error) {
	call := q.ask()
	select {
	case <-call.done:
		return call.lineage, call.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ask makes a call for the question and those nearest behind it, unless one has been made for it.
func (q *question) ask() *lineageCall {
	ls := q.of
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if q.call != nil {
		return q.call
	}
	call, end := &lineageCall{done: make(chan struct{})}, min(slices.Index(ls.unasked, q)+mostQuestions, len(ls.unasked))
	first := max(end-mostQuestions, 0)
	var hashes []xet.Hash
	for _, other := range ls.unasked[first:end] {
		other.call, hashes = call, append(hashes, other.hashes...)
	}
	ls.unasked = slices.Delete(ls.unasked, first, end)
	go func() {
		defer close(call.done)
		ctx, cancel := context.WithTimeout(context.Background(), leaderapi.PackWithin)
		defer cancel()
		described, err := ls.read(ctx, hashes)
		call.lineage, call.err = storage.LineageOf(described), err
	}()
	return call
}
