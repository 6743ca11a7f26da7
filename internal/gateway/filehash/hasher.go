// Package filehash computes the SHA-256 of uploaded files from their stored bytes.
//
// One file's SHA-256 cannot be split between cores, so the package avoids the work where it can, and otherwise
// starts it early:
//
//   - A file whose Xet hash has been verified before is not read again (spread.go).
//   - A large file is hashed at the home of its previous version. A file's home is the gateway that hashed it,
//     whose cache is likely to have its bytes still (spread.go).
//   - Hashing resumes from a state that was saved while a file with the same start was hashed (sha256.go).
//   - When a client announces its files, the chunk tables of their likely previous versions are loaded (expect.go).
//   - The stagers that keep copies of bundles are told which pages the next push will read (advise.go).
//   - A large file that was edited in place is hashed while it is still being uploaded (earlyhash.go).
//
// A saved state is used only as far as the chunks' hashes prove that the bytes are the same, so a wrong guess costs
// only time.
package filehash

import (
	"net/http"
	"runtime"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/fair"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/kept"
	"granary/internal/must"
)

const (
	// largeFile is the smallest size at which a file is hashed at the home of its previous version, and has its
	// states saved.
	largeFile = 32 << 20
	// filesAtOnce is how many files of one manifest each gateway hashes at a time.
	filesAtOnce = 32
)

// Config is what a gateway gives its Hasher.
type Config struct {
	Cluster   *remote.Client
	Cache     *cache.Cache
	Files     *fileread.Reader
	Dedup     *dedup.Finder
	Kept      *kept.Client
	CacheSize int64
	// Memory is the bytes that the Hasher may use. Half is for background work that is based on guesses, and half
	// for reading ahead of the hash.
	Memory int64
}

// Hasher is one gateway's part in hashing files.
type Hasher struct {
	Config
	scanner       *fileread.Scanner
	hashing       *semaphore.Weighted // limits how many files are hashed at once
	savedByFile   *lru.Cache[catalog.SHA256, []savedState]
	guessing      *fair.Pool // limits the background jobs
	guessMemory   *memory.Budget
	earlyHashes   earlyHashes
	hashEarlyFrom int64
	heard         sync.Map // when each other gateway last answered a probe, by name
}

// New returns a Hasher.
func New(cfg Config) *Hasher {
	quarter := max(cfg.Memory, 64<<20) / 4
	return &Hasher{
		Config:  cfg,
		scanner: fileread.NewScanner(cfg.Files, cfg.Kept, cfg.Cluster.Roster, 2*quarter),
		// More files than cores are hashed at once, since one that is not cached mostly waits.
		hashing:       semaphore.NewWeighted(int64(max(4*runtime.GOMAXPROCS(0), 2*filesAtOnce))),
		savedByFile:   must.Get(lru.New[catalog.SHA256, []savedState](maxSavedFiles)),
		guessing:      fair.NewPool(guessesAtOnce),
		guessMemory:   memory.NewBudget(quarter),
		hashEarlyFrom: defaultHashEarlyFrom,
		earlyHashes:   earlyHashes{byID: map[earlyHashID]*earlyHash{}, room: quarter * trackedPerByte},
	}
}

// Register adds the routes that other gateways call.
func (s *Hasher) Register(mux *http.ServeMux) {
	sumMethod.Handle(mux, s.sumHere)
	expectMethod.Handle(mux, s.expectHere)
	arrivedMethod.Handle(mux, s.arrivedHere)
}

// Drop forgets the saved states.
func (s *Hasher) Drop() { s.savedByFile.Purge() }
