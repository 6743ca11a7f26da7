package pullapi

// This file has the routes of patches. They check access, cache and sign. What they send is made in chains.go, pushed.go and coding.go.

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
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
	cached  *answers.Cache
	signing *rpc.Signing
	pushed  *pushedblocks.Store
	stagers *catchup.Client
	crowds  api.Crowds // by attempt
}

func newPatcher(reader *fileread.Reader, cacheSize int) *patcher {
	return &patcher{reader: reader, cached: answers.New(cacheSize)}
}

// ServePatches adds the routes of patches.
func (s *Server) ServePatches(mux api.Router, secret *rpc.Signing, pushed *pushedblocks.Store) {
	s.patches.signing, s.patches.pushed = secret, pushed
	s.patches.stagers = catchup.NewClient(s.auth.Cluster)
	mux.Handle("POST "+Prefix+"/plans", s.route((*call).plans))
	mux.Handle("GET "+Prefix+"/patch/1/{file}", api.Handler(func(w http.ResponseWriter, r *http.Request) error {
		if piece := (pullpatch.Named{File: r.PathValue("file")}); piece.IsEarly() { // a pull that follows a commit never waits
			r = s.patches.crowds.Join(r, piece.File)
		}
		return s.route((*call).patch)(w, r)
	}))
	mux.Handle("POST "+Prefix+"/patch/list", s.route((*call).patchList))
	mux.Handle("GET "+Prefix+"/early/{branch...}", api.Handler(func(w http.ResponseWriter, r *http.Request) error {
		return s.route((*call).watchEarly)(w, onTheBeat(r, true))
	}))
}

func (p *patcher) signers() (keys []ed25519.PublicKey) {
	for _, seed := range p.signing.Keys(signingPurpose) {
		keys = append(keys, ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey))
	}
	return keys
}

// namedFile is a file that the caller has named and may read.
type namedFile struct {
	files.Located
	path string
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
		fmt.Fprintf(heldID, "%s %q\n", f.SHA256, f.path)
	}
	held.matcher = c.patches.matcherOf(held.user, wanted, held.all, c.repo.Type == repos.Dataset)
	how := c.planning()
	from := fmt.Sprintf("%x", heldID.Sum(nil))
	bodies, err := c.planEach(wanted, slices.Concat(wanted, held.all), how, func(ctx context.Context, f namedFile) ([]byte, error) {
		return c.plan(ctx, how, f, held, from)
	})
	if err != nil {
		return err
	}
	return c.reply(bodies...)
}

func (c *call) planning() planning {
	steps, _ := strconv.Atoi(c.Request.URL.Query().Get(pullpatch.StepsParameter))
	steps = min(max(steps, 0), pullpatch.MostSteps)
	return planning{c.repo.ID, steps, steps > 0 && c.Cluster.Has(catalog.PiecesAreRecords)}
}

// planEach returns the wire form of a pullpatch.Answer, in parts, with passes for some files.
func (c *call) planEach(wanted, passed []namedFile, how planning, plan func(context.Context, namedFile) ([]byte, error)) ([][]byte, error) {
	answer := pullpatch.Answer{TakesLists: how.records, Signers: c.patches.signers()}
	bodies := make([][]byte, 1+len(wanted))
	bodies[0] = pullpatch.AppendSigners(nil, answer.Signers)
	if how.steps > 0 {
		c.dedup.NoteUse(c.caller.ID, c.repo.ID)
		var names []string
		for _, f := range passed {
			names = append(names, f.SHA256.String())
		}
		answer.Passes = c.passesFor(names)
		bodies[0] = answer.Start()
	}
	return bodies, parallel.For(c.Request.Context(), len(wanted), 2*filesAtOnce, func(ctx context.Context, i int) (err error) {
		bodies[1+i], err = plan(ctx, wanted[i])
		return err
	})
}

// cachedPlan returns a plan's wire form. The plan must depend on nothing but its file, how and from.
func (c *call) cachedPlan(ctx context.Context, f namedFile, how planning, from string, plan func(context.Context) (pullpatch.Plan, error)) ([]byte, error) {
	return c.patches.get(ctx, fmt.Sprintf("plan %s %q %v %s", f.SHA256, f.path, how, from), func(ctx context.Context) ([]byte, error) {
		made, err := plan(ctx)
		if how.steps == 0 {
			return made.Marshal(), err
		}
		return made.MarshalWithEarlier(), err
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
		found[i] = namedFile{f, names[i].Path}
		return memory.Use(ctx, dedup.RecordMemory(f))
	})
}

// piece is a request for a patch, with the files that it names.
type piece struct {
	request patch.Request
	target  files.Located
	bases   map[string]files.Located // by SHA-256
}

func (c *call) patch() error {
	asked, err := parsePiece(c.Request.PathValue("file"), c.Request.URL.Query())
	if err != nil {
		return err
	}
	blocks, signature, err := c.signedPiece(asked)
	if err != nil {
		return err
	}
	return c.reply(blocks, signature)
}

// patchList sends a pullpatch.List.
func (c *call) patchList() error {
	var names []string
	if err := api.ReadJSON(c.w, c.Request, maxAskLen, &names); err != nil {
		return err
	}
	var list pullpatch.List
	for _, name := range names {
		file, text, _ := strings.Cut(name, "?")
		query, _ := url.ParseQuery(text) // What is malformed is left out, and then missed.
		asked, err := parsePiece(file, query)
		if err != nil {
			return err
		}
		if list = append(list, asked); len(list) > pullpatch.MostListed || list.Len() > pullpatch.MaxListedData {
			return api.Invalid("a list can have at most %d pieces, of %d bytes in all", pullpatch.MostListed, pullpatch.MaxListedData)
		}
	}
	return memory.Repeatable(c.Request.Context(), func() error {
		pieces := make([][]byte, len(list))
		if err := parallel.For(c.Request.Context(), len(list), filesAtOnce, func(ctx context.Context, i int) error {
			blocks, signature, err := c.signedPiece(list[i])
			if err != nil {
				return err
			}
			pieces[i] = slices.Concat(blocks, signature)
			return memory.Use(ctx, 2*int64(len(pieces[i])))
		}); err != nil {
			return err
		}
		return c.reply(pullpatch.Join(pieces))
	})
}

func parsePiece(file string, query url.Values) (pullpatch.Named, error) {
	req, err := patch.ParseRequest(query)
	if err != nil {
		return pullpatch.Named{}, api.Invalid("%v", err)
	}
	return pullpatch.Named{File: file, Request: req}, nil
}

func (c *call) signedPiece(asked pullpatch.Named) (blocks, signature []byte, err error) {
	if asked.IsEarly() {
		blocks, err = c.earlyBlocks(asked)
	} else {
		blocks, err = c.committedBlocks(asked)
	}
	if err != nil {
		return nil, nil, err
	}
	seed := c.patches.signing.Keys(signingPurpose)[0]
	return blocks, pullpatch.Sign(ed25519.NewKeyFromSeed(seed[:]), asked.File, asked.Request, blocks), nil
}

// committedBlocks checks access to the file and to every base before it looks in the cache, so a cached piece is refused as soon as
// one of its files is.
func (c *call) committedBlocks(asked pullpatch.Named) ([]byte, error) {
	sum, err := api.ParseSHA256(asked.File)
	if err != nil {
		return nil, err
	}
	p, err := c.findFiles(sum, asked.Request)
	if err != nil {
		return nil, err
	}
	return c.patches.get(c.Request.Context(), "piece "+sum.String()+p.request.Query(), func(ctx context.Context) ([]byte, error) {
		return c.patches.blocks(ctx, c.repo.ID, uint64(c.caller.ID.Share()), p)
	})
}

func (c *call) findFiles(sum catalog.SHA256, req patch.Request) (p piece, err error) {
	p = piece{request: req, bases: map[string]files.Located{}}
	if p.target, err = c.file(c.repo.ID, sum); err != nil {
		return p, err
	}
	records := dedup.RecordMemory(p.target)
	for _, name := range req.Bases() {
		if p.bases[name], err = c.readable(name); err != nil {
			return p, err
		}
		records += dedup.RecordMemory(p.bases[name])
	}
	for _, r := range p.ranges(req) {
		if r.to > r.file.Size {
			return p, api.Invalid("a segment lies outside the file with SHA-256 %s", r.file.SHA256)
		}
	}
	return p, memory.Use(c.Request.Context(), records)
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
