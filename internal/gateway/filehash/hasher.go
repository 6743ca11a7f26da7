// Package filehash has the SHA-256 of uploaded files computed from their stored bytes, by package hashrelay.
//
// One file's SHA-256 cannot be split between cores, so the package avoids the work where it can, and otherwise starts it
// early:
//
//   - A file that came as patches was hashed by the stagers that checked those, and their receipts are joined (receipts.go).
//   - A file whose Xet hash has been verified before is not read again (sum.go).
//   - When a client announces its files, the chunk tables of their likely previous versions are loaded (expect.go).
//   - Files that were edited in place are hashed while the client is still reading others (early.go), on a guess at
//     their content (guess.go). A wrong guess costs only processor time.
//   - The stagers that keep copies of bundles are told which pages the next push will read (advise.go).
package filehash

import (
	"context"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/fair"
	"granary/internal/format/xet"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/must"
	"granary/internal/sha256lanes"
	"granary/internal/stager/hashrelay"
	"granary/internal/stager/kept"
	"granary/internal/upload"
)

// Relay has legs hashed, as a hashrelay.Client does.
type Relay interface {
	LocateAll(ctx context.Context, files [][]hashrelay.Leg)
	Collect(ctx context.Context, mainBases map[xet.Hash]uint64, take func(xet.Hash, hashrelay.Receipt))
	Resume(ctx context.Context, legs []hashrelay.Leg) (hashrelay.State, []hashrelay.Leg)
	Hash(ctx context.Context, from hashrelay.State, legs []hashrelay.Leg, progress func(int64)) (hashrelay.State, error)
	Agree(ctx context.Context, legs []hashrelay.Leg, progress func(int64)) (hashrelay.State, error)
}

// Config is what a gateway gives its Hasher.
type Config struct {
	Cluster *remote.Client
	Cache   *cache.Cache
	Files   *fileread.Reader
	Dedup   *dedup.Finder
	Kept    *kept.Client
	Relay   Relay
	Worker  *hashrelay.Worker // this gateway's
	// Memory is the bytes that the Hasher may use, all of which go to work that nobody waits for.
	Memory int64
	// ReceiptMemory is the bytes that it may use besides, for receipts.
	ReceiptMemory int64
}

// Hasher is one gateway's part in hashing files.
type Hasher struct {
	Config
	hashing   *fair.Pool // see filesOfAllUsers
	jobs      *fair.Pool // limits the background jobs
	jobMemory *memory.Budget
	early     earlyHashes
	headLoads *lru.Cache[headLoad, time.Time]
	shortcuts *memory.Cache[receiptKey, *sha256lanes.Shortcut]
}

const (
	jobsAtOnce = 512 // the most background jobs at once, of which one user can have half
	jobFor     = 10 * time.Minute
)

// New returns a Hasher.
func New(cfg Config) *Hasher {
	third := max(cfg.Memory, 48<<20) / 3
	return &Hasher{Config: cfg, hashing: fair.NewPool(filesOfAllUsers), jobs: fair.NewPool(jobsAtOnce), jobMemory: memory.NewBudget(third),
		shortcuts: newShortcuts(cfg.ReceiptMemory), headLoads: must.Get(lru.New[headLoad, time.Time](headLoadsKept)),
		early: earlyHashes{byFlow: map[upload.Flow][]*earlyHash{}, room: fair.NewPool(third * 3 / 2 * trackedPerByte), tables: fair.NewPool(third / 2)}}
}

// Register adds the routes that other gateways call.
func (s *Hasher) Register(mux *http.ServeMux) {
	expectMethod.Handle(mux, s.expectHere)
	arrivedMethod.Handle(mux, s.arrivedHere)
}

// openAccount gives a background job an account, whose reservations of memory fail instead of waiting.
func (s *Hasher) openAccount(ctx context.Context, user catalog.UserID) (context.Context, *memory.Account) {
	ctx, account := memory.Open(ctx, s.jobMemory, 0)
	memory.Identify(ctx, user.Share())
	return ctx, account
}

// inBackground runs a job that only makes a push quicker, or skips it if the user has too many running.
func (s *Hasher) inBackground(user catalog.UserID, job func(context.Context) error) {
	user = user.Share()
	if s.jobs.TryAcquire(uint64(user), 1) {
		go func() {
			defer s.jobs.Release(uint64(user), 1)
			ctx, cancel := context.WithTimeout(context.Background(), jobFor)
			defer cancel()
			ctx, account := s.openAccount(ctx, user)
			defer account.Close()
			_ = job(ctx)
		}()
	}
}
