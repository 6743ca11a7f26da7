package pullapi

// This file has the two routes of patches. They check access, cache and sign. What they send is made in pushed.go and coding.go.

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/trees"
	"granary/internal/fair"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/gateway/answers"
	"granary/internal/gateway/api"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/pushedblocks"
	"granary/internal/parallel"
	"granary/internal/rpc"
	"granary/internal/stager/catchup"
)

const (
	// patchTime bounds the time to make one plan or piece. The work goes on if the caller who started it leaves, since
	// others may be waiting for the same.
	patchTime = 30 * time.Second
	maxAskLen = 1 << 20
	// lookupsAtOnce is high because a file that is new to this gateway waits for the leader.
	lookupsAtOnce = 32
	// signingPurpose names the keys that sign pieces.
	signingPurpose = "pieces of patches"
)

var errPatchBusy = &api.Error{Status: http.StatusServiceUnavailable, RetryAfter: time.Second, Message: "the gateway cannot make this patch now"}

// patcher makes plans and pieces, and caches them.
type patcher struct {
	reader  *fileread.Reader
	cores   *fair.Pool
	cached  *answers.Cache
	signing *rpc.Signing
	pushed  *pushedblocks.Store
	stagers *catchup.Client
}

func newPatcher(reader *fileread.Reader, cacheSize int) *patcher {
	// One user can have half of a pool, which is three quarters of the cores.
	return &patcher{reader: reader, cores: fair.NewPool(int64(max(3*runtime.GOMAXPROCS(0)/2, 2))), cached: answers.New(cacheSize)}
}

// ServePatches adds the routes of patches.
func (s *Server) ServePatches(mux api.Router, secret *rpc.Signing, pushed *pushedblocks.Store) {
	s.patches.signing, s.patches.pushed = secret, pushed
	s.patches.stagers = catchup.NewClient(s.auth.Cluster)
	mux.Handle("POST "+Prefix+"/plans", s.route((*call).plans))
	mux.Handle("GET "+Prefix+"/patch/1/{file}", s.route((*call).patch))
}

// namedFile is a file that the caller has named and may read.
type namedFile struct {
	files.Located
	path, layout string
}

// plans answers a pullpatch.Ask. A held file that the caller may not read is treated like one that the hub lacks.
func (c *call) plans() error {
	var ask pullpatch.Ask
	if err := api.ReadJSON(c.w, c.Request, maxAskLen, &ask); err != nil {
		return err
	}
	if err := checkLimits(ask); err != nil {
		return err
	}
	return memory.Repeatable(c.Request.Context(), func() error { return c.answer(ask) })
}

func checkLimits(ask pullpatch.Ask) error {
	if max(len(ask.Wanted), len(ask.Held)) > pullpatch.MaxFiles {
		return api.Invalid("a request can name at most %d wanted files, and as many held ones", pullpatch.MaxFiles)
	}
	for _, f := range slices.Concat(ask.Wanted, ask.Held) {
		if len(f.Path) > trees.MaxPath {
			return api.Invalid("path %.100q is too long: the limit is %d bytes", f.Path, trees.MaxPath)
		}
	}
	return nil
}

func (c *call) answer(ask pullpatch.Ask) error {
	wanted, err := c.findAll(ask.Wanted, c.ownFile)
	if err != nil {
		return err
	}
	found, err := c.findAll(ask.Held, c.findAnywhere)
	if err != nil {
		return err
	}
	held, heldID := &heldFiles{sizes: map[string]int64{}, user: uint64(c.caller.ID.Share())}, sha256.New()
	held.all = slices.DeleteFunc(found, func(f namedFile) bool { return f.Size == 0 })
	for _, f := range held.all {
		held.sizes[f.SHA256.String()] = f.Size
		fmt.Fprintf(heldID, "%s %q %q\n", f.SHA256, f.path, f.layout)
	}
	bodies, err := c.planEach(wanted, fmt.Sprintf("from %x", heldID.Sum(nil)), func(ctx context.Context, f namedFile) (pullpatch.Plan, error) {
		return c.patches.plan(ctx, c.repo.ID, f, held)
	})
	if err != nil {
		return err
	}
	return c.reply(bodies...)
}

// planEach returns the wire form of a pullpatch.Answer, in parts. A plan must depend on nothing but its file and how.
func (c *call) planEach(wanted []namedFile, how string, plan func(context.Context, namedFile) (pullpatch.Plan, error)) ([][]byte, error) {
	var signers []ed25519.PublicKey
	for _, seed := range c.patches.signing.Keys(signingPurpose) {
		signers = append(signers, ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey))
	}
	bodies := make([][]byte, 1+len(wanted))
	bodies[0] = pullpatch.AppendSigners(nil, signers)
	return bodies, parallel.For(c.Request.Context(), len(wanted), 2*filesAtOnce, func(ctx context.Context, i int) (err error) {
		bodies[1+i], err = c.patches.get(ctx, fmt.Sprintf("plan %s %q %s", wanted[i].SHA256, wanted[i].path, how), func(ctx context.Context) ([]byte, error) {
			made, err := plan(ctx, wanted[i])
			return made.Marshal(), err
		})
		return err
	})
}

func (c *call) findAll(names []pullpatch.File, find func(catalog.SHA256) (files.Located, error)) ([]namedFile, error) {
	found := make([]namedFile, len(names))
	return found, parallel.For(c.Request.Context(), len(names), lookupsAtOnce, func(ctx context.Context, i int) error {
		sum, err := api.ParseSHA256(names[i].SHA256)
		if err != nil {
			return err
		}
		f, err := find(sum)
		if err != nil {
			return err
		}
		found[i] = namedFile{f, names[i].Path, names[i].Layout}
		return memory.Use(ctx, dedup.RecordMemory(f))
	})
}

// piece is a request for a patch, with the files that it names.
type piece struct {
	request patch.Request
	target  files.Located
	bases   map[string]files.Located // by SHA-256
}

// patch sends a piece. It checks access to the file and to every base before it looks in the cache, so a cached piece
// is refused as soon as one of its files is.
func (c *call) patch() error {
	req, err := patch.ParseRequest(c.Request.URL.Query())
	if err != nil {
		return api.Invalid("%v", err)
	}
	sum, err := api.ParseSHA256(c.Request.PathValue("file"))
	if err != nil {
		return err
	}
	p := piece{request: req, bases: map[string]files.Located{}}
	if p.target, err = c.file(c.repo.ID, sum); err != nil {
		return err
	}
	records := dedup.RecordMemory(p.target)
	for _, name := range req.Bases() {
		if p.bases[name], err = c.readable(name); err != nil {
			return err
		}
		records += dedup.RecordMemory(p.bases[name])
	}
	if err := memory.Use(c.Request.Context(), records); err != nil {
		return err
	}
	for _, r := range p.ranges(req) {
		if r.to > r.file.Size {
			return api.Invalid("a segment lies outside the file with SHA-256 %s", r.file.SHA256)
		}
	}
	blocks, err := c.patches.get(c.Request.Context(), "piece "+sum.String()+req.Query(), func(ctx context.Context) ([]byte, error) {
		return c.patches.blocks(ctx, c.repo.ID, uint64(c.caller.ID.Share()), p)
	})
	if err != nil {
		return err
	}
	seed := c.patches.signing.Keys(signingPurpose)[0]
	return c.reply(blocks, pullpatch.Sign(ed25519.NewKeyFromSeed(seed[:]), sum.String(), req, blocks))
}

// readable is like findAnywhere, but fails if there is no such file.
func (c *call) readable(name string) (f files.Located, _ error) {
	sum, err := api.ParseSHA256(name)
	if err != nil {
		return f, err
	}
	if f, err = c.findAnywhere(sum); err == nil && f.Size == 0 {
		err = api.Errorf(http.StatusGone, "no repository that you can read has the file with SHA-256 %s", sum)
	}
	return f, err
}

// get returns a plan or a piece from the cache, or builds it. The memory is charged to the request that does so.
func (p *patcher) get(ctx context.Context, key string, build func(context.Context) ([]byte, error)) ([]byte, error) {
	short := sha256.Sum256([]byte(key))
	wire, err := p.cached.Get(string(short[:]), func() ([]byte, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patchTime)
		defer cancel()
		wire, err := build(ctx)
		if err != nil && ctx.Err() != nil || errors.Is(err, fair.ErrCrowded) {
			err = errPatchBusy
		}
		return slices.Clone(wire), err
	})
	if err != nil {
		return nil, err
	}
	return wire, memory.Use(ctx, int64(len(wire)))
}
