// Package pushedblocks keeps the blocks that `granary push` has sent lately, so that servers can be given the trainer's own
// patch, and no gateway has to read both versions and code it again.
//
// A bundle's blocks are kept in the memory of one gateway that rendezvous hashing chooses, and the others borrow them. What a gateway
// borrows never displaces what it keeps, so the size of a step may grow with the number of gateways. The gateway that would take the
// keeper's place is lent them at once, so they outlast the loss of either.
//
// Blocks may be gone at any time. They are kept for the repository that they were pushed to, so only its
// writers can supply them. A server checks what they give by the file's SHA-256.
package pushedblocks

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/rendezvous"
	"granary/internal/rpc"
)

const (
	// maxBodyLen leaves out dense patches, a few of which would displace a whole step.
	maxBodyLen = 4 << 20
	// callTime bounds the time that one use spends on other gateways.
	callTime     = 2 * time.Second
	passedAtOnce = 32
	mostHolders  = 2

	keepMethod rpc.Method[entry, bool] = "/v1/gateway/keep-pushed"
	findMethod rpc.Method[key, []byte] = "/v1/gateway/find-pushed"
)

type key struct {
	Repo     catalog.RepoID
	Bundle   xet.Hash
	HeadOnly bool
}

type entry struct {
	Key     key
	Body    []byte
	IsSpare bool // it is held as if it were borrowed
}

// Store is one gateway's part in keeping blocks.
type Store struct {
	cluster  *remote.Client
	reader   *fileread.Reader
	kept     *memory.Cache[key, []byte]
	borrowed *memory.Cache[key, []byte]     // an empty body means that no gateway has it
	parsed   *memory.Cache[key, parsedBody] // since a bundle may have hundreds of files, each with a plan and a piece
	passing  chan struct{}
}

// New returns a Store that keeps up to size bytes.
func New(cluster *remote.Client, reader *fileread.Reader, size int64) *Store {
	sizeOf := func(_ key, body []byte) int64 { return int64(cap(body)) }
	parsed := memory.NewCache(size/8, func(_ key, p parsedBody) int64 { return p.size }) // Most of this is bodies that the others have too.
	return &Store{cluster, reader, memory.NewCache(size-size/4, sizeOf), memory.NewCache(size/4, sizeOf), parsed, make(chan struct{}, passedAtOnce)}
}

// Register adds the routes that other gateways call.
func (s *Store) Register(mux *http.ServeMux) {
	keepMethod.Handle(mux, func(_ context.Context, e entry) (bool, error) {
		s.take(e)
		return true, nil
	})
	findMethod.Handle(mux, func(_ context.Context, k key) ([]byte, error) { return s.here(k), nil })
}

// here returns nothing unless this gateway has the whole body.
func (s *Store) here(k key) []byte {
	whole := key{Repo: k.Repo, Bundle: k.Bundle}
	body, isKept := s.kept.LookUp(whole)
	if !isKept {
		body, _ = s.borrowed.LookUp(whole)
	}
	if k.HeadOnly && len(body) > 0 {
		return pushed.Head(body)
	}
	return body
}

// Keep takes a body of package pushed that the hub has accepted. It does not wait, and does nothing if s is nil.
func (s *Store) Keep(repo catalog.RepoID, bundle xet.Hash, body []byte) {
	if s == nil || len(body) > maxBodyLen {
		return
	}
	k, holders := key{Repo: repo, Bundle: bundle}, s.holders(bundle)
	s.take(entry{k, body, !s.isSelf(holders[0])})
	for i, holder := range holders {
		if !s.isSelf(holder) {
			s.pass(holder, entry{k, body, i > 0})
		}
	}
}

func (s *Store) take(e entry) {
	if e.IsSpare {
		s.borrowed.Keep(e.Key, e.Body)
	} else {
		s.kept.Keep(e.Key, e.Body)
	}
}

func (s *Store) pass(to rpc.Peer, e entry) {
	select {
	case s.passing <- struct{}{}:
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), callTime)
			defer cancel()
			_, _ = keepMethod.Call(ctx, s.cluster.RPC, to, e) // Without them, other gateways code the patch.
			<-s.passing
		}()
	default:
	}
}

func (s *Store) isSelf(gateway rpc.Peer) bool { return gateway.Name == s.cluster.Self().Name }

// holders returns the gateway that keeps a bundle's blocks, and then any that would take its place.
func (s *Store) holders(bundle xet.Hash) []rpc.Peer {
	gateways := []rpc.Peer{{Name: s.cluster.Self().Name}}
	for _, g := range s.cluster.Roster().WithRole(storage.Gateway) {
		if g.Up && !s.isSelf(g.Peer()) {
			gateways = append(gateways, g.Peer())
		}
	}
	rendezvous.Rank(gateways, 0, func(g rpc.Peer) uint64 { return rendezvous.ScoreName(g.Name, bundle) })
	return gateways[:min(len(gateways), mostHolders)]
}

// borrow asks the other holders in turn. A keeper that has restarted answers, but has nothing.
func (s *Store) borrow(ctx context.Context, k key) (_ []byte, failure error) {
	others := slices.DeleteFunc(s.holders(k.Bundle), s.isSelf)
	for _, holder := range others {
		asking, cancel := context.WithTimeout(ctx, callTime/time.Duration(len(others)))
		body, err := findMethod.Call(asking, s.cluster.RPC, holder, k)
		cancel()
		if err == nil && len(body) > 0 {
			return body, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}

// find returns a bundle's blocks, and for a head also their coded length over that of their data. It returns none after any failure.
func (s *Store) find(ctx context.Context, k key) (_ pushed.Bundle, share float64) {
	body := s.here(k)
	if len(body) == 0 {
		body, _ = s.borrowed.Get(ctx, k, func(ctx context.Context) ([]byte, error) { return s.borrow(ctx, k) })
	}
	if len(body) == 0 {
		return nil, 0
	}
	found, _ := s.parsed.Get(ctx, k, func(context.Context) (parsedBody, error) { return parse(k, body) })
	return found.blocks, found.share
}

// parsedBody is what find returns, and about the memory that it holds.
type parsedBody struct {
	blocks pushed.Bundle
	share  float64
	size   int64
}

func parse(k key, body []byte) (p parsedBody, err error) {
	var codedLens []int64
	if k.HeadOnly {
		p.blocks, codedLens, err = pushed.ParseHead(body, k.Bundle)
	} else {
		p.blocks, err = pushed.Parse(body, k.Bundle)
	}
	var coded, data int64
	for _, n := range codedLens {
		coded += n
	}
	p.size = int64(cap(body))
	for _, b := range p.blocks {
		const perItem = 128
		data, p.size = data+int64(b.Request.Len()), p.size+perItem*int64(2+len(b.Request)+len(b.Chunks)+len(b.Waypoints))
	}
	p.share = float64(coded) / float64(data)
	return p, err
}

// Each visits the kept blocks that lie within bytes [from, to) of a repository's file, in order. The request has the block's
// offsets in that file, which come from the file's terms and not from the sender. A block is left out unless one term has all
// its chunks, so it reveals nothing but this file and the request's bases. The caller must check access to those.
func (s *Store) Each(ctx context.Context, repo catalog.RepoID, f files.Located, from, to int64, visit func(pushed.Block) error) error {
	return s.each(ctx, key{Repo: repo}, f, from, to, func(b pushed.Block, _ float64) error { return visit(b) })
}

// Outline is like Each for the whole file, but moves no coded bytes between gateways. share is about what the block has shrunk to.
func (s *Store) Outline(ctx context.Context, repo catalog.RepoID, f files.Located, visit func(r patch.Request, share float64) error) error {
	return s.each(ctx, key{Repo: repo, HeadOnly: true}, f, 0, f.Size, func(b pushed.Block, share float64) error { return visit(b.Request, share) })
}

// each takes a key that lacks its bundle.
func (s *Store) each(ctx context.Context, k key, f files.Located, from, to int64, visit func(b pushed.Block, share float64) error) error {
	finding, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	var share float64
	var blocks pushed.Bundle
	return s.reader.EachPart(ctx, f, from, to, func(part fileread.Layout, end int64) error {
		for _, t := range part.Terms {
			start := end
			end += int64(t.Size)
			if end <= from || start >= to {
				continue
			}
			if k.Bundle != f.Bundles[t.Bundle] {
				k.Bundle = f.Bundles[t.Bundle]
				blocks, share = s.find(finding, k)
			}
			for _, b := range inTerm(blocks, t, start) {
				if b.Request[0].Offset < from || b.Request[len(b.Request)-1].End() > to {
					continue
				}
				if err := visit(b, share); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// inTerm returns the blocks that lie wholly in a term, with their offsets in a file that has the term at this offset.
func inTerm(blocks pushed.Bundle, t files.Term, at int64) (within pushed.Bundle) {
	var next uint32
	for _, b := range blocks {
		first, shift := next, at-b.Request[0].Offset
		for _, c := range b.Chunks {
			if next >= t.Start {
				at += int64(c.Size)
			}
			next++
		}
		if first >= t.Start && next <= t.End && len(b.Coded) <= patch.MaxWireLen(b.Request.Len()) {
			b.Request = slices.Clone(b.Request)
			for i := range b.Request {
				b.Request[i].Offset += shift
			}
			within = append(within, b)
		}
	}
	return within
}
