package pushedblocks

// This file keeps track of the early pieces of pushes that are under way: see early.go in package pullpatch.
//
// The gateway that has stored such a bundle tells all the others. Nothing is repeated or saved, since a follower that misses a
// notice gets the same bytes after the commit.

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/pushed"
	"granary/internal/format/refname"
	"granary/internal/format/xet"
	"granary/internal/rpc"
	"granary/internal/stager/feed"
)

const (
	noticesMethod rpc.Method[[]Notice, struct{}] = "/v8/gateway/early"

	// Notices are gathered for gatherFor, and may then take sendWithin to reach another gateway.
	gatherFor, sendWithin = 20 * time.Millisecond, 2 * time.Second
	// attemptsKept is for each branch. With more than one, a dead job's last bundles do not make its attempt the latest again.
	attemptsKept = 4
)

// Notice says that some blocks of a record are an early piece. It is never modified.
type Notice struct {
	Branch, Attempt string
	Record          feed.Key
	First, Count    int           // of the record's blocks
	Request         patch.Request // their pullpatch.Pairing
}

// Base is the SHA-256 of the file that the piece patches.
func (n Notice) Base() string { return n.Request.Bases()[0] }

func (n Notice) memory() int64 { return int64(512 + len(n.Branch) + 128*len(n.Request)) }

type slot struct {
	base   string
	number int64
}

func slotOf(r patch.Request) slot { return slot{r.Bases()[0], r[0].Offset / pullpatch.EarlySlotLen} }

type attempt struct {
	branch, name string
	notices      []Notice // is only appended to
	bySlot       map[slot]int
	memory       int64
	lastHeard    time.Time
}

// Notices is what one gateway has heard of attempts.
type Notices struct {
	cluster *remote.Client

	mu       sync.Mutex
	room     int64
	attempts map[catalog.RepoID][]*attempt // the oldest first
	changed  [256]chan struct{}            // by repository; closed and cleared at each notice
	unsent   []Notice
}

func newNotices(cluster *remote.Client, room int64) *Notices {
	return &Notices{cluster: cluster, room: room, attempts: map[catalog.RepoID][]*attempt{}}
}

// Register adds the route that other gateways call.
func (all *Notices) Register(mux *http.ServeMux) {
	noticesMethod.Handle(mux, func(_ context.Context, heard []Notice) (none struct{}, _ error) {
		all.add(slices.DeleteFunc(heard, func(n Notice) bool { return len(n.Request.Bases()) != 1 }))
		return none, nil
	})
}

// Post tells every gateway of a bundle that has been stored. The caller has checked that its sender may write to the branch.
func (all *Notices) Post(branch, attempt string, record feed.Key, b pushed.Bundle) {
	if !all.cluster.Has(catalog.StagersKeepTheFeed) {
		return
	}
	notices := noticesOf(Notice{Branch: branchName(branch), Attempt: pullpatch.AttemptName(branchName(branch), attempt), Record: record}, b)
	all.add(notices)
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.unsent) == 0 {
		time.AfterFunc(gatherFor, all.send)
	}
	all.unsent = append(all.unsent, notices...)
}

// branchName gives a branch's short and full name one spelling.
func branchName(revision string) string { return strings.TrimPrefix(revision, refname.BranchPrefix) }

// noticesOf returns a notice for each series of blocks that patch one file's bytes where they lie.
func noticesOf(common Notice, b pushed.Bundle) (notices []Notice) {
	moves := func(s patch.Segment) bool { return s.Base != "" && s.BaseOffset != s.Offset }
	for first := 0; first < len(b); {
		n := common
		n.First = first
		for _, block := range b[first:] {
			longer := patch.Request(pullpatch.Pairing(slices.Concat(n.Request, block.Request)))
			if block.File != b[first].File || slices.ContainsFunc(block.Request, moves) || len(longer.Bases()) > 1 ||
				!longer.FitsPiece() || !patch.Plan(longer).Valid() {
				break
			}
			n.Request, n.Count = longer, n.Count+1
		}
		if len(n.Request.Bases()) == 1 {
			notices = append(notices, n)
		}
		first += max(n.Count, 1)
	}
	return notices
}

func (all *Notices) send() {
	all.mu.Lock()
	notices := all.unsent
	all.unsent = nil
	all.mu.Unlock()
	for _, m := range all.cluster.Roster().WithRole(storage.Gateway) {
		if m.Up && m.Name != all.cluster.Self().Name && len(notices) > 0 {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), sendWithin)
				defer cancel()
				_, _ = noticesMethod.Call(ctx, all.cluster.RPC, m.Peer(), notices)
			}()
		}
	}
}

func (all *Notices) add(notices []Notice) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, n := range notices {
		a, repo := all.attemptOf(n), n.Record.Repo
		if _, isTaken := a.bySlot[slotOf(n.Request)]; isTaken {
			continue
		}
		a.bySlot[slotOf(n.Request)], a.notices = len(a.notices), append(a.notices, n)
		a.memory, all.room, a.lastHeard = a.memory+n.memory(), all.room-n.memory(), time.Now()
		if changed := all.changedFor(repo); *changed != nil {
			close(*changed)
			*changed = nil
		}
		for all.room < 0 {
			all.forgetQuietest()
		}
	}
}

func (all *Notices) changedFor(repo catalog.RepoID) *chan struct{} {
	return &all.changed[int(repo)%len(all.changed)]
}

// attemptOf begins the notice's attempt if that is new.
func (all *Notices) attemptOf(n Notice) *attempt {
	repo := n.Record.Repo
	var ofBranch []*attempt
	for _, a := range all.attempts[repo] {
		if a.name == n.Attempt {
			return a
		} else if a.branch == n.Branch {
			ofBranch = append(ofBranch, a)
		}
	}
	if len(ofBranch) == attemptsKept {
		all.forget(repo, ofBranch[0])
	}
	a := &attempt{branch: n.Branch, name: n.Attempt, bySlot: map[slot]int{}}
	all.attempts[repo] = append(all.attempts[repo], a)
	return a
}

func (all *Notices) forgetQuietest() {
	var quietest *attempt
	var itsRepo catalog.RepoID
	for repo, attempts := range all.attempts {
		for _, a := range attempts {
			if quietest == nil || a.lastHeard.Before(quietest.lastHeard) {
				quietest, itsRepo = a, repo
			}
		}
	}
	all.forget(itsRepo, quietest)
}

func (all *Notices) forget(repo catalog.RepoID, unwanted *attempt) {
	all.room += unwanted.memory
	all.attempts[repo] = slices.DeleteFunc(all.attempts[repo], func(a *attempt) bool { return a == unwanted })
	if len(all.attempts[repo]) == 0 {
		delete(all.attempts, repo)
	}
}

// Latest returns the notices of the attempt at a branch that began last, in the order in which they came. The channel is closed once
// there may be more.
func (all *Notices) Latest(repo catalog.RepoID, branch string) (_ []Notice, changed <-chan struct{}) {
	all.mu.Lock()
	defer all.mu.Unlock()
	next := all.changedFor(repo)
	if *next == nil {
		*next = make(chan struct{})
	}
	for _, a := range slices.Backward(all.attempts[repo]) {
		if a.branch == branchName(branch) && time.Since(a.lastHeard) < pullpatch.AttemptLife {
			return a.notices, *next
		}
	}
	return nil, *next
}

// Confirm says which of a repository's attempts have sent nothing for a base but some of these bundles.
func (all *Notices) Confirm(repo catalog.RepoID, bundles []xet.Hash) pullpatch.Confirmed {
	isCommitted, confirmed := map[xet.Hash]bool{}, pullpatch.Confirmed{}
	for _, hash := range bundles {
		isCommitted[hash] = true
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, a := range all.attempts[repo] {
		hasOthers := map[string]bool{}
		for s, i := range a.bySlot {
			hasOthers[s.base] = hasOthers[s.base] || !isCommitted[a.notices[i].Record.Bundle]
		}
		for base, has := range hasOthers {
			if !has {
				confirmed[a.name] = append(confirmed[a.name], pullpatch.ShortName(base))
			}
		}
	}
	return confirmed
}

// Find returns the notice of a piece. Another gateway may have told the caller of it, so it waits a moment.
func (all *Notices) Find(ctx context.Context, repo catalog.RepoID, piece pullpatch.Named) (_ Notice, found bool) {
	ctx, cancel := context.WithTimeout(ctx, 10*gatherFor)
	defer cancel()
	for len(piece.Request.Bases()) == 1 {
		_, changed := all.Latest(repo, "")
		if n, ok := all.inSlot(repo, piece.File, slotOf(piece.Request)); ok {
			return n, slices.Equal(n.Request, piece.Request)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return Notice{}, false
		}
	}
	return Notice{}, false
}

func (all *Notices) inSlot(repo catalog.RepoID, attempt string, s slot) (Notice, bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, a := range all.attempts[repo] {
		if i, ok := a.bySlot[s]; ok && a.name == attempt && time.Since(a.lastHeard) < pullpatch.AttemptLife {
			return a.notices[i], true
		}
	}
	return Notice{}, false
}
