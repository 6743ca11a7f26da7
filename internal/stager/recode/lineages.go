package recode

// This file asks the leader about previous versions. A bundle announces its question when it arrives, and the first one that needs its
// answer asks for all that are waiting. So a backlog costs few calls, and a bundle that comes alone waits for no other.
//
// A step's bundles come in much the same order as the last step's did. So those that this stager has stored one after another form a
// cohort, and the first of their successors asks for all. The others then make no call, and wait for none.

import (
	"context"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/upload"
)

// mostQuestions is how many bundles share a call.
const mostQuestions = 32

const (
	// A cohort takes bundles for cohortWithin, and its answer is used for cohortAnswerFor. A backlog makes answers as old, and
	// the command that records a patch judges its carriers again.
	cohortWithin, cohortAnswerFor = 2 * time.Second, 5 * time.Second
	mostFlows                     = 1 << 10
)

// lineages gathers questions.
type lineages struct {
	read func(context.Context, []xet.Hash) ([]storage.Described, error) // as storage.GetLineage

	mu      sync.Mutex
	unasked []*question // the oldest first
	open    *lru.Cache[upload.Flow, *cohort]
	cohorts *lru.Cache[xet.Hash, *cohort] // of the bundles whose successors have yet to come
}

func newLineages(read func(context.Context, []xet.Hash) ([]storage.Described, error)) *lineages {
	return &lineages{read: read, open: must.Get(lru.New[upload.Flow, *cohort](mostFlows)), cohorts: must.Get(lru.New[xet.Hash, *cohort](mostRemembered))}
}

// cohort is guarded by lineages.mu. It is asked about only once, so at worst the leader describes a bundle twice.
type cohort struct {
	hashes  []xet.Hash // the members and their intermediates
	members int
	begun   time.Time
	call    *lineageCall
	isOver  bool // its answer has grown old
}

type question struct {
	of     *lineages
	hashes []xet.Hash
	cohort *cohort      // if that covers the hashes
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

// expect notes that the flow's next step will ask about a bundle that has just been stored, and its intermediates.
func (ls *lineages) expect(flow upload.Flow, hash xet.Hash, intermediates []xet.Hash) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	c, ok := ls.open.Get(flow)
	if !ok || c.members == mostQuestions || c.call != nil || time.Since(c.begun) > cohortWithin {
		c = &cohort{begun: time.Now()}
		ls.open.Add(flow, c)
	}
	c.hashes, c.members = append(append(c.hashes, hash), intermediates...), c.members+1
	ls.cohorts.Add(hash, c)
}

// shareWithCohort lets the question have an answer from up to cohortAnswerFor before it is asked. That happens once for each
// bundle, so a second try gets a new answer.
func (q *question) shareWithCohort() {
	ls := q.of
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, hash := range q.hashes {
		if c, ok := ls.cohorts.Peek(hash); ok && !slices.ContainsFunc(q.hashes, func(h xet.Hash) bool { return !slices.Contains(c.hashes, h) }) {
			q.cohort = c
			ls.cohorts.Remove(hash)
			return
		}
	}
}

// withdraw does nothing once the question has been asked.
func (q *question) withdraw() {
	q.of.mu.Lock()
	defer q.of.mu.Unlock()
	q.of.unasked = slices.DeleteFunc(q.of.unasked, func(other *question) bool { return other == q })
}

// answer describes the bundles and their carriers, as they were at some time after the question was announced, unless
// shareWithCohort was called. The result is shared, and has other bundles too.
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
	if c := q.cohort; c != nil && !c.isOver {
		if c.call == nil {
			c.call = ls.start(c.hashes)
			time.AfterFunc(cohortAnswerFor, func() { ls.forget(c) })
		}
		q.call, ls.unasked = c.call, slices.DeleteFunc(ls.unasked, func(other *question) bool { return other == q })
		return q.call
	}
	end := min(slices.Index(ls.unasked, q)+mostQuestions, len(ls.unasked))
	first := max(end-mostQuestions, 0)
	var hashes []xet.Hash
	for _, other := range ls.unasked[first:end] {
		hashes = append(hashes, other.hashes...)
	}
	call := ls.start(hashes)
	for _, other := range ls.unasked[first:end] {
		other.call = call
	}
	ls.unasked = slices.Delete(ls.unasked, first, end)
	return call
}

func (ls *lineages) start(hashes []xet.Hash) *lineageCall {
	call := &lineageCall{done: make(chan struct{})}
	go func() {
		defer close(call.done)
		ctx, cancel := context.WithTimeout(context.Background(), leaderapi.PackWithin)
		defer cancel()
		described, err := ls.read(ctx, hashes)
		call.lineage, call.err = storage.LineageOf(described), err
	}()
	return call
}

// forget ends the use of a cohort's answer, and frees it.
func (ls *lineages) forget(c *cohort) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	c.hashes, c.call, c.isOver = nil, nil, true
}
