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

// The work in this file prepares for an upload that is still in progress, and is based on guesses. It may be
// skipped or fail unnoticed, since whoever needs the bytes later reads them then.

const (
	guessesAtOnce = 512 // the most background jobs at once, of which one user can have half
	guessFor      = 10 * time.Minute
	tellWithin    = 5 * time.Second
)

// guess runs job in the background, or skips it if the user has too many running. The job's reservations of memory
// fail instead of waiting.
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

// tell calls m on a gateway, and ignores the result. If that gateway is this one or is down, it calls the function
// here instead.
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

// Expect prepares for a push of files of these sizes, which the client is about to cut into chunks. In the background
// it loads the chunk tables of the repository's head, which dedup answers will need. It also guesses which files the
// push will replace, has the leader top up their bundles, and tells their homes, which may start early hashes. It loads
// none of those files' bytes, since any of them may turn out to be unchanged.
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

// predecessors guesses which files of the head an upload replaces. For each size in the upload, it picks the newest
// file of that size. If that leaves some of the upload's bytes unmatched, as when a checkpoint is split
// differently, it also picks the newest of the other files, up to about that many bytes.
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
		if l := f.Version.Layout; f.SameSize && l.Size() >= s.hashEarlyFrom {
			s.hashEarly(earlyHashID{e.Flow, f.Version.SHA256}, l)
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

// Announce says that an upload has sent a bundle. It tells the homes of the head's large files, whose early hashes may
// be able to use it.
func (s *Hasher) Announce(to upload.Target, ref bundle.Ref) {
	s.guess(to.User, func(ctx context.Context) error {
		head, err := s.Dedup.Head(ctx, to)
		if err != nil {
			return err
		}
		var homes []catalog.NodeID
		for _, f := range head {
			if f.Size >= s.hashEarlyFrom && !slices.Contains(homes, f.Home) {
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
	s.earlyHashes.tell(a)
	return struct{}{}, nil
}
