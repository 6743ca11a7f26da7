// Package pushedblocks keeps the blocks that `granary push` has sent lately, so that servers can be given the trainer's own
// patch, and no gateway has to read both versions and code it again.
//
// A bundle's blocks are kept in the memory of the gateway that took them, and of one that rendezvous hashing chooses, which
// the others ask. They may be gone at any time. They are kept for the repository that they were pushed to, so only its
// writers can supply them. A server checks what they give by the file's SHA-256.
package pushedblocks

import (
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
	passedAtOnce = 16

	keepMethod rpc.Method[entry, bool] = "/v1/gateway/keep-pushed"
	findMethod rpc.Method[key, []byte] = "/v1/gateway/find-pushed"
)

type key struct {
	Repo   catalog.RepoID
	Bundle xet.Hash
}

type entry struct {
	Key  key
	Body []byte
}

// Store is one gateway's part in keeping blocks.
type Store struct {
	cluster *remote.Client
	reader  *fileread.Reader
	bodies  *memory.Cache[key, []byte] // an empty one means that no gateway has it
	passing chan struct{}
}

// New returns a Store that keeps up to size bytes.
func New(cluster *remote.Client, reader *fileread.Reader, size int64) *Store {
	return &Store{cluster, reader, memory.NewCache(size, func(_ key, body []byte) int64 { return int64(cap(body)) }), make(chan struct{}, passedAtOnce)}
}

// Register adds the routes that other gateways call.
func (s *Store) Register(mux *http.ServeMux) {
	keepMethod.Handle(mux, func(_ context.Context, e entry) (bool, error) {
		s.bodies.Keep(e.Key, e.Body)
		return true, nil
	})
	findMethod.Handle(mux, func(_ context.Context, k key) ([]byte, error) {
		body, _ := s.bodies.LookUp(k)
		return body, nil
	})
}

// Keep takes a body of package pushed that the hub has accepted. It does not wait, and does nothing if s is nil.
func (s *Store) Keep(repo catalog.RepoID, bundle xet.Hash, body []byte) {
	if s == nil || len(body) > maxBodyLen {
		return
	}
	s.bodies.Keep(key{repo, bundle}, body)
	keeper, isOther := s.keeper(bundle)
	if !isOther {
		return
	}
	select {
	case s.passing <- struct{}{}:
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), callTime)
			defer cancel()
			_, _ = keepMethod.Call(ctx, s.cluster.RPC, keeper, entry{key{repo, bundle}, body}) // Without them, other gateways code the patch.
			<-s.passing
		}()
	default:
	}
}

func (s *Store) keeper(bundle xet.Hash) (keeper rpc.Peer, isOther bool) {
	best := rendezvous.ScoreName(s.cluster.Self().Name, bundle)
	for _, g := range s.cluster.Roster().WithRole(storage.Gateway) {
		if score := rendezvous.ScoreName(g.Peer().Name, bundle); g.Up && score > best {
			best, keeper, isOther = score, g.Peer(), true
		}
	}
	return keeper, isOther
}

// find returns no blocks after any failure.
func (s *Store) find(ctx context.Context, k key) pushed.Bundle {
	body, _ := s.bodies.Get(ctx, k, func(ctx context.Context) ([]byte, error) {
		if keeper, isOther := s.keeper(k.Bundle); isOther {
			return findMethod.Call(ctx, s.cluster.RPC, keeper, k)
		}
		return nil, nil
	})
	blocks, _ := pushed.Parse(body, k.Bundle)
	return blocks
}

// Each visits the kept blocks that lie within bytes [from, to) of a repository's file, in order. The request has the block's
// offsets in that file, which come from the file's terms and not from the sender. A block is left out unless one term has all
// its chunks, so it reveals nothing but this file and the request's bases. The caller must check access to those.
func (s *Store) Each(ctx context.Context, repo catalog.RepoID, f files.Located, from, to int64, visit func(r patch.Request, coded []byte) error) error {
	finding, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	var last key
	var blocks pushed.Bundle
	return s.reader.EachPart(ctx, f, from, to, func(part fileread.Layout, end int64) error {
		for _, t := range part.Terms {
			start := end
			end += int64(t.Size)
			if end <= from || start >= to {
				continue
			}
			if k := (key{repo, f.Bundles[t.Bundle]}); k != last {
				last, blocks = k, s.find(finding, k)
			}
			for _, b := range inTerm(blocks, t, start) {
				if b.Request[0].Offset < from || b.Request[len(b.Request)-1].End() > to {
					continue
				}
				if err := visit(b.Request, b.Coded); err != nil {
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
