// Package mirror serves the public repositories of an upstream hub under their own names, from copies that it imports when
// they are first read.
//
// Each copy is an ordinary repository of one service account, whose token the gateways hold. So that account's quota bounds
// the copies, nobody else can change them, and a gateway's key gains no right. Package importer fills them, as a client of
// the upstream and of this gateway's own routes, which check every file as they do for any upload.
//
// A Server stands in front of the routes. It holds a request until its revision is here, and then passes it on with an
// api.Mirrored, by which the routes find the copy or learn the refusal. Nothing of the request but the names of the
// repository and the revision ever reaches the upstream.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/client/hubapi"
	"granary/internal/clock"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
)

// Server is the mirror of one gateway.
type Server struct {
	cfg      Config
	auth     *api.Auth
	routes   http.Handler
	upstream *http.Client
	inside   *pipeListener // leads to routes

	transfers, memory, lossChecks *semaphore.Weighted
	localOwners                   sync.Map // of names in lower case; accounts are never deleted or renamed

	life  context.Context // of the fetches, which outlast the requests that start them
	stop  context.CancelFunc
	tasks sync.WaitGroup

	mu      sync.Mutex
	fetches map[target]*fetch
	noting  map[catalog.RepoID]bool // see noteUse
	healing map[target]bool         // see healInBackground
}

// New returns a Server that stands in front of routes.
func New(cfg Config, auth *api.Auth, routes http.Handler) (*Server, error) {
	upstream, err := cfg.client()
	s := &Server{cfg: cfg, auth: auth, routes: routes, upstream: upstream, inside: newPipeListener(),
		fetches: map[target]*fetch{}, noting: map[catalog.RepoID]bool{}, healing: map[target]bool{},
		transfers: semaphore.NewWeighted(transfers), memory: semaphore.NewWeighted(importsMemory), lossChecks: semaphore.NewWeighted(lossChecks)}
	s.life, s.stop = context.WithCancel(context.Background())
	return s, err
}

// Stop ends this gateway's imports. Their clients are told to ask again, and another gateway then goes on with them.
func (s *Server) Stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stop()
}

// Run serves the imports' own requests, and deletes unused mirrors, until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	server := &http.Server{Handler: s.routes, ReadHeaderTimeout: time.Minute}
	s.tasks.Go(func() { _ = server.Serve(s.inside) }) // it returns when the server is closed
	for clock.Sleep(ctx, s.cfg.useGrain()) == nil {
		s.dropUnused(ctx)
	}
	s.Stop()
	err := server.Close()
	s.tasks.Wait()
	return err
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	asked, ok := parse(r)
	if !ok {
		s.routes.ServeHTTP(w, api.WithCopySources(r, s.copySource))
		return
	}
	r = api.Arrive(r)
	switch local, err := s.isLocal(r, asked); {
	case local && asked.moveTo == "" && asked.name != asked.inURL: // It was sent here while nobody could say whose the name is.
		http.Redirect(w, r, api.Prefix(r)+strings.Replace(r.URL.RequestURI(), "/"+noOwner+"/", "/", 1), http.StatusTemporaryRedirect)
		return
	case local:
		r = api.WithFormerCopy(r, func(r *http.Request) (string, error) { return s.storedName(r, asked.target) })
		if err := s.guardCopy(r, asked); err != nil {
			r = api.WithMirrored(r, &api.Mirrored{InURL: asked.inURL, Err: err})
		}
	case asked.moveTo != "" && err == nil:
		s.serveOwnerless(w, r, asked.moveTo)
		return
	case asked.moveTo != "":
		http.Redirect(w, r, api.Prefix(r)+asked.moveTo, http.StatusTemporaryRedirect)
		return
	default:
		r, _ = s.mirrored(w, r, asked, err)
	}
	s.routes.ServeHTTP(w, r)
}

// mirrored returns the request with what the routes need to find its copy, or with the refusal if there is one already.
func (s *Server) mirrored(w http.ResponseWriter, r *http.Request, asked request, refusal error) (*http.Request, *api.Mirrored) {
	m := &api.Mirrored{InURL: asked.inURL, Name: asked.name, Err: refusal}
	if refusal == nil {
		m.Err = s.find(w, r, asked, m)
	}
	if m.Waited {
		r = api.Arrive(r)
	}
	return api.WithMirrored(r, m), m
}

// isLocal reports whether a request means a repository of this hub. Every one that was ever here has an owner with an account.
// The lookup with which a push begins means one too, whatever the name, since nothing can be pushed to the upstream.
func (s *Server) isLocal(r *http.Request, asked request) (bool, error) {
	owner := asked.owner()
	if _, known := s.localOwners.Load(owner); known || asked.isInfo && api.PushesDataset(r, asked.kind) {
		return true, nil
	}
	_, err := api.Fresh(api.Lookup{Request: r, Cluster: s.auth.Cluster}, accounts.GetAccount{Name: owner})
	if catalog.CodeOf(err) == catalog.NotFound {
		return false, nil
	} else if err == nil {
		s.localOwners.Store(owner, true)
	}
	return err == nil, err
}

// checkNoOwnerIsLost refuses while the lack of an account does not show that a name is the upstream's.
func (s *Server) checkNoOwnerIsLost(ctx context.Context) error {
	inDoubt, err := remote.Fresh(ctx, s.auth.Cluster, repos.MayLackOwners{})
	if inDoubt {
		return api.Errorf(http.StatusForbidden, "this owner has no account here, but the hub has lost its latest changes, so nothing is mirrored "+
			"until an operator has added the lost users and organisations and has run `granary republish --upstream`")
	}
	return err
}

// storedName returns the name that a copy of the target has, or "" while mirrors are off.
func (s *Server) storedName(r *http.Request, t target) (string, error) {
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	as, err := s.account(ctx)
	if errors.Is(err, errNoAccount) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return t.storedBy(as.Name), nil
}

// copySource returns the name under which a repository that a request's body names is stored here. It fetches nothing, since
// whoever copies files by their hashes has listed them.
func (s *Server) copySource(r *http.Request, kind repos.RepoType, name string) (string, error) {
	t := target{kind: kind, name: name}
	if local, err := s.isLocal(r, request{target: t}); err != nil || local || kind == repos.Bucket {
		return name, err
	}
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	if err := s.checkNoOwnerIsLost(ctx); err != nil {
		return "", err
	}
	stored, err := s.storedName(r, t)
	return cmp.Or(stored, name), err
}

// guardCopy refuses others' changes to a copy under its stored name, such as the pull requests that a public repository takes.
func (s *Server) guardCopy(r *http.Request, asked request) error {
	if !errors.Is(asked.refusal, api.ErrMirrorsAreReadOnly) || !mirrors.IsStoredName(strings.ToLower(asked.name)) {
		return nil
	}
	r, caller, err := s.auth.Authenticate(r)
	if err != nil {
		return err
	}
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	switch as, err := s.account(ctx); {
	case err != nil && !errors.Is(err, errNoAccount):
		return err
	case strings.EqualFold(as.Name, asked.owner()) && caller.Name != as.Name:
		return api.Errorf(http.StatusForbidden, "the mirrors of the upstream hub are read-only")
	}
	return nil
}

// mayFetch refuses a caller for whom the upstream is never asked.
func mayFetch(caller api.Caller, as account) error {
	if caller.ID == 0 {
		return api.Errorf(http.StatusUnauthorized,
			"this is not mirrored yet, and fetching it from the upstream hub needs a token: set HF_TOKEN or run `hf auth login`")
	} else if _, inScope := caller.AccessTo(as.ID, 0); !inScope {
		return api.Errorf(http.StatusForbidden, "fetching from the upstream hub needs a token with %s in its scope", as.Name)
	}
	return nil
}

// find completes m, once the revision is here. It fetches the revision if the caller may have that done.
func (s *Server) find(w http.ResponseWriter, r *http.Request, asked request, m *api.Mirrored) error {
	if asked.refusal != nil {
		return asked.refusal
	}
	r, caller, err := s.auth.Authenticate(r)
	if err != nil {
		return err
	} else if err := s.auth.MayBrowse(caller); err != nil {
		return err
	}
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	as, err := s.account(ctx)
	if err = cmp.Or(err, s.checkNoOwnerIsLost(ctx)); err != nil {
		return err
	}
	noFetch := mayFetch(caller, as)
	if noFetch != nil && !s.auth.AnonymousRead { // This caller can read no copy, and must not learn which there are.
		return noFetch
	}
	have, err := s.lookToRead(ctx, as, asked.target)
	if err != nil {
		return err
	}
	var behind error // why the copy may be out of date
	switch stale := have.astray || have.rev.Name != "" && clock.Now().Sub(have.rev.Checked) > s.cfg.Refresh; {
	case have.found && !stale:
	case have.found && noFetch != nil:
		behind = errors.New("only a caller with a token has it checked")
	case have.found:
		refresh := s.start(as, asked.target, caller)
		if !r.URL.Query().Has(hubapi.AwaitMirror) {
			behind = refresh.awaitBriefly(r.Context())
		} else if behind = refresh.awaitUnless(w, r, refresh.isStuck); errors.Is(behind, errInterrupted) {
			return behind
		} else {
			m.Waited, r = true, api.Arrive(r)
		}
		if now, err := s.lookAgain(r, as, asked.target); err == nil && now.found {
			have = now
		}
	case asked.isOwnTag():
		return revisions.NoRevision(asked.rev)
	case noFetch != nil:
		return noFetch
	case asked.rev == "":
		return repos.ErrNoRepo
	default:
		m.Waited = true
		if behind = s.start(as, asked.target, caller).awaitFirst(w, r); behind != nil && !errors.Is(behind, errUpstreamIsBehind) {
			return behind
		}
		if have, err = s.lookAgain(api.Arrive(r), as, asked.target); err != nil {
			return err
		} else if !have.found {
			return errInterrupted
		}
	}
	if clock.Now().Sub(have.Used) > s.cfg.useGrain() {
		s.noteUse(as, have.repo)
	}
	if have.source != "" && noFetch == nil {
		s.healInBackground(as, have.repo, target{asked.kind, asked.name, have.source})
	}
	m.Stored = asked.storedBy(as.Name)
	if have.rev.Name != "" {
		m.Branch, m.Revision = asked.branch(), have.rev
		w.Header().Set(hubapi.MirrorChecked, api.Time(have.rev.Checked))
	}
	if behind != nil {
		w.Header().Set("X-Hf-Warning", hubapi.MirrorWarning+api.HeaderText(fmt.Sprintf("This is %s as the upstream hub had it at %s: %v",
			asked.name, have.rev.Checked.UTC().Format(time.RFC3339), behind)))
	}
	return nil
}

// holding is what the hub has of a target.
type holding struct {
	mirrors.Mirror
	repo  catalog.RepoID // zero if there is no mirror
	found bool           // the revision can be served
	rev   mirrors.Revision
	// source is the upstream's id for the commit, unless the target names that by its id or its tag here.
	source string
	// astray says that rev's branch is not at its copy, as when an import has moved it and has died before recording that.
	astray bool
}

func (s *Server) look(ctx context.Context, as account, t target) (h holding, _ error) {
	repo, err := remote.Fresh(ctx, s.auth.Cluster, repos.GetRepo{Type: t.kind, Name: t.storedBy(as.Name)})
	if catalog.CodeOf(err) == repos.RepoNotFound {
		return h, nil
	} else if err != nil {
		return h, err
	} else if !strings.EqualFold(repo.Name, t.storedBy(as.Name)) { // It was the copy once, and is now somebody's own repository.
		return h, nil
	} else if repo.Private { // An import into it would keep `granary republish` from making it public.
		return h, api.Errorf(http.StatusForbidden, "the mirror of %s is private, as after a restore: an operator must make %s public again", t.name, repo.DisplayName())
	}
	h.repo = repo.ID
	get := mirrors.Get{Repo: repo.ID}
	if t.branch() != "" {
		get.Rev = t.rev
	}
	if h.Mirror, err = remote.Fresh(ctx, s.auth.Cluster, get); err != nil {
		return h, err
	}
	switch {
	case t.rev == "":
		h.found = true
	case gitobj.IsOid(t.rev) || t.isOwnTag(): // An id is the upstream's, or a copy's from a link in an earlier answer.
		if commit, err := remote.Fresh(ctx, s.auth.Cluster, revisions.Resolve{Repo: repo.ID, Rev: t.rev}); catalog.CodeOf(err) == "" {
			h.found = commit.Author == as.Name // A gateway with no upstream takes anybody's pull request.
			if h.found && gitobj.IsOid(t.rev) && commit.ID.String() != t.rev {
				h.source = t.rev
			}
			return h, err
		}
	default:
		h.rev, h.found = h.Revision(t.rev)
		if h.found {
			h.source = h.rev.Commit.String()
			head, err := remote.Fresh(ctx, s.auth.Cluster, revisions.Resolve{Repo: repo.ID, Rev: t.branch()})
			h.astray = head.ID != h.rev.Copy
			if catalog.CodeOf(err) == "" {
				return h, err
			}
		}
	}
	return h, nil
}

// lookAgain is look for a request that has waited, and must see what has happened meanwhile.
func (s *Server) lookAgain(r *http.Request, as account, t target) (holding, error) {
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	return s.lookAfresh(ctx, as, t)
}

// lookAfresh is look that sees every command which has ended by now.
func (s *Server) lookAfresh(ctx context.Context, as account, t target) (holding, error) {
	ctx, err := s.auth.Cluster.Confirm(ctx)
	if err != nil {
		return holding{}, err
	}
	return s.look(ctx, as, t)
}
