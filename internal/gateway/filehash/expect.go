package filehash

import (
	"context"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/upload"
	"granary/internal/parallel"
	"granary/internal/rpc"
)

// The work in this file rests on guesses about an upload in progress. It may be skipped or fail
// unnoticed, since whoever needs the bytes later reads them then.
const (
	guessesAtOnce = 512 // one user can have half of them
	guessFor      = 10 * time.Minute
	tellWithin    = 5 * time.Second
)

// guess runs job in the background, unless the user has too many running. It does not wait for memory.
func (s *Hasher) guess(user catalog.UserID, job func(context.Context) error) {
	user = user.Share()
	if s.guessing.TryAcquire(uint64(user), 1) {
		go func() {
			defer s.guessing.Release(uint64(user), 1)
			ctx, cancel := context.WithTimeout(context.Background(), guessFor)
			defer cancel()
			ctx, account := memory.Open(ctx, s.guessMemory, 0)
			defer account.Close()
			memory.Identify(ctx, user)
			_ = job(ctx)
		}()
	}
}

// tell calls m on a gateway, and ignores the result. If that gateway is this one or is down, it
// calls here instead.
func tell[Req any](ctx context.Context, s *Hasher, gateway catalog.NodeID, m rpc.Method[Req, struct{}], here func(context.Context, Req) (struct{}, error), req Req) {
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	if peer, ok := s.peer(gateway); ok {
		_, _ = m.Call(ctx, s.Cluster.RPC, peer, req)
	} else {
		_, _ = here(ctx, req)
	}
}

// expectation names the files that an upload is likely to replace.
type expectation struct {
	Flow  upload.Flow
	Files []expected
}

type expected struct {
	Version  fileVersion
	SameSize bool
}

const expectMethod rpc.Method[expectation, struct{}] = "/v1/files/expect"

// Expect notes that a client is about to chunk files of these sizes. Meanwhile the hub loads the
// head's chunk tables, for dedup answers. It also tells the home of each likely previous version.
// It loads none of their bytes, since any of the files may turn out to be unchanged.
func (s *Hasher) Expect(to upload.Target, sizes []int64) {
	if len(sizes) == 0 {
		return
	}
	s.guess(to.User, func(ctx context.Context) error {
		head, err := s.Dedup.Head(ctx, to)
		if err != nil {
			return err
		}
		previous := predecessors(head, sizes)
		var refs []bundle.Ref
		for _, f := range previous {
			refs = append(refs, f.Refs...)
		}
		s.Dedup.WillReuse(ctx, to.User, refs)
		if err := s.Dedup.LoadTables(ctx, previous); err != nil {
			return err
		}
		byHome := map[catalog.NodeID][]expected{}
		for _, f := range previous {
			l, err := s.Files.Layout(ctx, f)
			if err != nil {
				return err
			}
			byHome[f.Home] = append(byHome[f.Home], expected{fileVersion{f.SHA256, l}, slices.Contains(sizes, f.Size)})
		}
		var telling sync.WaitGroup
		defer telling.Wait()
		for home, files := range byHome {
			telling.Go(func() { tell(ctx, s, home, expectMethod, s.expectHere, expectation{to.Flow(), files}) })
		}
		return s.Dedup.LoadTables(ctx, head)
	})
}

// predecessors guesses which of the head's files an upload replaces. For each size it picks the
// newest file that has it. If bytes are left over, as when a checkpoint is split differently, it
// picks the newest of the other files.
func predecessors(head []files.Located, sizes []int64) (picked []files.Located) {
	wanted, left := map[int64]int{}, int64(0)
	for _, size := range sizes {
		wanted[size]++
		left += min(size, upload.MaxFileSize)
	}
	var others []files.Located
	for _, f := range head {
		wanted[f.Size]--
		if wanted[f.Size] >= 0 {
			picked, left = append(picked, f), left-f.Size
		} else {
			others = append(others, f)
		}
	}
	for _, f := range others {
		if left >= f.Size/2 && left > 0 {
			picked, left = append(picked, f), left-f.Size
		}
	}
	return picked
}

func (s *Hasher) expectHere(_ context.Context, e expectation) (struct{}, error) {
	for _, f := range e.Files {
		if l := f.Version.Layout; f.SameSize && l.Size() >= s.followFrom {
			s.follow(followerID{e.Flow, f.Version.SHA256}, l)
		}
	}
	return struct{}{}, nil
}

// arrival says that an upload has sent a bundle.
type arrival struct {
	Flow upload.Flow
	Ref  bundle.Ref
}

const arrivedMethod rpc.Method[arrival, struct{}] = "/v1/files/arrived"

// Announce tells the homes of the head's largest files that an upload has sent a bundle, for their
// followers.
func (s *Hasher) Announce(to upload.Target, ref bundle.Ref) {
	s.guess(to.User, func(ctx context.Context) error {
		head, err := s.Dedup.Head(ctx, to)
		if err != nil {
			return err
		}
		var homes []catalog.NodeID
		for _, f := range head {
			if f.Size >= s.followFrom && !slices.Contains(homes, f.Home) {
				homes = append(homes, f.Home)
			}
		}
		return parallel.For(ctx, len(homes), filesAtOnce, func(ctx context.Context, i int) error {
			tell(ctx, s, homes[i], arrivedMethod, s.arrivedHere, arrival{to.Flow(), ref})
			return nil
		})
	})
}

func (s *Hasher) arrivedHere(_ context.Context, a arrival) (struct{}, error) {
	s.followers.tell(a)
	return struct{}{}, nil
}
