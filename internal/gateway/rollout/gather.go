package rollout

// This file asks every gateway to sum up its share of the servers.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/rpc"
)

const (
	// A gateway that does not answer a question within answerTime is left out for skipFor.
	answerTime = time.Second
	skipFor    = 10 * time.Second
)

// question asks a gateway about the servers for which it comes first.
type question struct {
	Among    []uint64 // the ids of the gateways that are asked
	KeptBy   uint64   // asks instead for all the rows that the gateway with this id is to keep
	Followed bool     // asks for the revisions that have followers
	Releases bool     // asks for each user's releases, given Heads
	Tags     bool     // asks for the followers of each of Heads
	Named    int      // is how many stragglers of each tag to name
	Heads    []revisionHead
	// OutsidersApart asks for the followers of outsiders in fleets of their own. A gateway that does not ask would overlook those.
	OutsidersApart bool
	// NewsOf asks only for the count of a repository's news, once it differs from Seen.
	NewsOf catalog.RepoID `cbor:",omitzero"`
	Seen   uint64         `cbor:",omitzero"`
}

// answer has what a question asked for.
type answer struct {
	Filling  bool   // the gateway has just started
	Unsure   bool   // it may have lost reports when it started: see doubts.go
	IsNew    bool   // it has never run before, so it has lost none. Only an answer to KeptBy says so
	IsLate   bool   // followers' reports have waited too long for one of their keepers
	View     uint64 // the digest of the gateways among which it has shared out its rows
	Rows     []*row
	Followed []followedBy
	Releases []*tally
	Tags     []TagStatus // one for each head
	News     uint64      `cbor:",omitzero"`
}

func (b *Board) serve(ctx context.Context, q question) answer {
	if q.NewsOf != 0 {
		return answer{News: b.awaitOwnNews(ctx, q.NewsOf, q.Seen)}
	}
	return b.answer(q)
}

func (b *Board) answer(q question) answer {
	b.mu.Lock()
	self := xxhash.Sum64String(b.self)
	share := b.table.only(func(r *row) bool {
		if q.KeptBy != 0 {
			return isAmongFirst(numKeepers, q.Among, q.KeptBy, r.server())
		}
		return isAmongFirst(1, q.Among, self, r.server())
	})
	a, now := answer{Filling: !b.filled.Load(), Unsure: b.isUnsure(), IsLate: q.Tags && b.isLate(q.Heads), View: b.view.digest()}, clock.Now()
	b.mu.Unlock()
	if q.KeptBy != 0 {
		a.Rows, a.IsNew = slices.Collect(share.all), b.isNew()
	}
	if q.Followed {
		a.Followed = share.followed()
	}
	if q.Releases {
		current := heads{}
		for _, h := range q.Heads {
			current[h.Revision] = h.Head.Commit
		}
		a.Releases = share.tallies(now, current)
	}
	for i := 0; q.Tags && i < len(q.Heads); i++ {
		a.Tags = append(a.Tags, share.tagStatus(q.Heads[i], q.Named, q.OutsidersApart, now.UnixMilli()))
	}
	return a
}

// gather joins the answers of all gateways. It leaves out those that fail or have just started, and the next keepers then
// count their servers. doubt says why some servers may have been missed, or is empty.
func (b *Board) gather(ctx context.Context, q question) (all answer, doubt string) {
	b.refill(ctx, false)
	up := b.up()
	asked := slices.DeleteFunc(slices.Clone(up), b.hasJustFailed)
	heard := map[string]*answer{}
	for {
		q.Among = asked.ids()
		var answered, filled view
		answers := b.askEach(ctx, asked, q)
		for i, a := range answers {
			heard[asked[i].Name] = a
			if a != nil {
				answered = append(answered, asked[i])
			}
			if a != nil && a.isWhole() {
				filled = append(filled, asked[i])
			}
		}
		useful := filled
		if areTooMany(len(up)-len(filled), len(up)) {
			useful = answered
		}
		if len(useful) == len(asked) {
			return join(answers, q.Named), b.doubt(up, heard)
		}
		if asked = useful; len(asked) == 0 { // Those that had every report have just stopped answering.
			asked = view{newGateway(rpc.Peer{Name: b.self}, 0)}
		}
	}
}

func (b *Board) hasJustFailed(g gateway) bool {
	at, ok := b.failed.Load(g.Name)
	return ok && time.Since(at.(time.Time)) < skipFor
}

// askEach returns nil for each gateway that fails.
func (b *Board) askEach(ctx context.Context, asked view, q question) []*answer {
	try, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	answers := make([]*answer, len(asked))
	var asking sync.WaitGroup
	for i, g := range asked {
		asking.Go(func() {
			if g.Name == b.self {
				answers[i] = new(b.answer(q))
			} else if a, err := b.ask(try, g.Peer, q); err == nil {
				answers[i] = &a
			} else if ctx.Err() == nil && try.Err() != nil { // One that fails at once costs nothing to ask again.
				b.failed.Store(g.Name, time.Now())
			}
		})
	}
	asking.Wait()
	return answers
}

func join(answers []*answer, named int) answer {
	all := *answers[0]
	for _, a := range answers[1:] {
		all.Followed, all.Releases = append(all.Followed, a.Followed...), append(all.Releases, a.Releases...)
		for i, tag := range a.Tags {
			all.Tags[i].join(tag)
		}
	}
	for i := range all.Tags {
		all.Tags[i].keepWorst(named)
	}
	return all
}
