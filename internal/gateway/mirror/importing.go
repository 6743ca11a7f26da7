package mirror

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/importer"
	"granary/internal/clock"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/must"
)

const (
	// Memory is what a gateway sets aside for its mirror.
	Memory = transfers*(64<<20) + importsMemory
	// transfers is how many parts of files, of 64 MiB, a gateway fetches at once.
	transfers = 4
	// importsMemory is for the listings of the imports under way, and for the small files of their next commits.
	importsMemory = 256 << 20
	// maxSmallFile is the largest file that the upstream may keep outside LFS, since such a file is read whole.
	maxSmallFile = 32 << 20

	// turnPoll is how often a gateway looks whether another's import has ended.
	turnPoll = 250 * time.Millisecond
)

// errUpstreamIsBehind ends a fetch that has brought what the upstream has.
var errUpstreamIsBehind = api.Errorf(http.StatusFailedDependency, "that hub is itself a mirror, and says that its copy may be out of date")

// newJob returns a job that copies from the target's repository at the upstream to its mirror.
func (s *Server) newJob(as account, t target) *importer.Job {
	return &importer.Job{
		From: &hubcall.Client{Endpoint: strings.TrimRight(s.cfg.Upstream, "/"), HTTP: s.upstream, Type: string(t.kind), Repo: t.name,
			Token: func() string { return "" }},
		To: &hubcall.Client{Endpoint: "http://gateway.invalid", HTTP: s.inside.client, Type: string(t.kind), Repo: t.storedBy(as.Name),
			Token: func() string { return as.token }},
		Transfers: s.transfers,
	}
}

// bring makes the copy of a target as new as the upstream's. Only one gateway at a time imports into a mirror. The others
// wait for their turn, and usually find that nothing is left to do.
func (s *Server) bring(ctx context.Context, as account, t target, f *fetch, log *slog.Logger) (err error) {
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = errInterrupted
		}
	}()
	// have is read before the upstream is asked, so whatever it holds is no newer than the answer.
	have, err := s.look(ctx, as, t)
	if err != nil {
		return err
	}
	said, err := ask(ctx, f.job.From, t)
	if err != nil {
		return err
	}
	if have.found && !have.astray && have.rev.Commit == oid(said.SHA) {
		err = s.note(ctx, as, have, have.rev, said)
	} else {
		err = s.copyInTurn(ctx, as, t, have, f, log)
	}
	if err == nil && said.Behind.Warning != "" {
		return errUpstreamIsBehind
	}
	return err
}

// copyInTurn imports a target once this gateway has the turn, unless another has done so since have was read.
func (s *Server) copyInTurn(ctx context.Context, as account, t target, have holding, f *fetch, log *slog.Logger) (err error) {
	job := f.job
	claim := mirrors.Claim{User: as.ID, Importer: rand.Uint64() | 1}
	for checked := have.rev.Checked; ; {
		if have, err = s.look(ctx, as, t); err != nil || have.found && (t.branch() == "" || !have.rev.Checked.Equal(checked)) {
			return err
		}
		claim.Repo = have.repo
		f.behindStuck.Store(have.Busy(clock.Now()) && have.Stuck)
		if have.repo == 0 {
			if err := job.To.CreatePublicRepo(ctx); err != nil && hubapi.Status(err) != http.StatusConflict {
				return failure(t, err)
			}
		} else if !have.Busy(clock.Now()) {
			if _, err := remote.Do(ctx, s.auth.Cluster, claim); err == nil {
				return s.inTurn(ctx, claim, job, func(ctx context.Context) error { return s.copyRevision(ctx, as, t, job, log) })
			} else if !isNoTurn(err) {
				return err
			}
		}
		if err := clock.Sleep(ctx, turnPoll); err != nil {
			return err
		}
	}
}

// isNoTurn reports whether a claim failed because another gateway has the turn, or because the mirror has just been deleted.
func isNoTurn(err error) bool {
	return catalog.CodeOf(err) == catalog.Exists || catalog.CodeOf(err) == repos.RepoNotFound
}

// inTurn renews a claim while work runs, and then gives it up. The work is cancelled if another gateway takes the turn.
func (s *Server) inTurn(ctx context.Context, claim mirrors.Claim, job *importer.Job, work func(context.Context) error) error {
	turn, end := context.WithCancel(ctx)
	renews := func() bool {
		renewal := claim
		renewal.Stuck = isStuck(job)
		_, err := remote.Do(turn, s.auth.Cluster, renewal)
		return turn.Err() == nil && !isNoTurn(err)
	}
	renewed := make(chan struct{})
	go func() {
		defer close(renewed)
		defer end()
		for clock.Sleep(turn, mirrors.Lease/8) == nil {
			if !renews() {
				return
			}
		}
	}()
	err := work(turn)
	if err != nil && !renews() { // The loss of the turn may be what made it fail.
		err = errInterrupted
	}
	end()
	<-renewed
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), briefWait)
	defer cancel()
	claim.Done = true
	_, _ = remote.Do(ctx, s.auth.Cluster, claim) // if this fails, the claim runs out
	return err
}

// copyRevision imports a target, in this gateway's turn. It asks the upstream again, since the wait for that may have been long.
func (s *Server) copyRevision(ctx context.Context, as account, t target, job *importer.Job, log *slog.Logger) error {
	have, err := s.look(ctx, as, t)
	if err != nil {
		return err
	} else if have.repo == 0 {
		return errInterrupted
	}
	said, err := ask(ctx, job.From, t)
	if err != nil {
		return err
	}
	commit := oid(said.SHA)
	var reserved int64
	defer func() { s.memory.Release(reserved) }()
	job.Admit = func(ctx context.Context, files []hubapi.File) (err error) {
		log.Info("mirroring", "commit", commit, "files", len(files))
		held, err := s.held(ctx, have, job, files)
		if err == nil {
			reserved, err = s.admit(ctx, as, files, held)
		}
		return err
	}
	copied, err := job.Mirror(ctx, commit.String(), t.branch())
	if importer.WasOvertaken(err) { // by a gateway that had the turn before, or has it now
		return errInterrupted
	} else if err != nil {
		return failure(t, err)
	} else if t.branch() == "" {
		return nil
	}
	return s.note(ctx, as, have, mirrors.Revision{Name: t.rev, Commit: commit, Copy: oid(copied)}, said)
}

// held returns a set that has the ETags of the files which the mirror holds already. The importer asks for all that differs from
// its last import, which may have been of another revision. Regular files are listed by git's id, which the catalog
// cannot look up, so they are sought only in the revision's present copy.
func (s *Server) held(ctx context.Context, have holding, job *importer.Job, files []hubapi.File) (map[string]bool, error) {
	held := map[string]bool{}
	if have.rev.Name != "" {
		present, err := job.To.Files(ctx, have.rev.Copy.String())
		if err != nil && hubapi.Status(err) != http.StatusNotFound { // The mirror's owner may have squashed it.
			return nil, err
		}
		for _, f := range present {
			held[f.ETag()] = true
		}
	}
	var sums []catalog.SHA256
	for _, f := range files {
		if f.Large && !held[f.ETag()] {
			sums = append(sums, must.Get(api.ParseSHA256(f.SHA256))) // the listing's form has been checked
		}
	}
	for some := range slices.Chunk(sums, largefiles.MaxLargeFiles) {
		found, err := remote.Read(ctx, s.auth.Cluster, largefiles.GetLargeFiles{Repo: have.repo, SHA256s: some})
		if err != nil {
			return nil, err
		}
		for _, f := range found {
			held[f.SHA256.String()] = true
		}
	}
	return held, nil
}

// admit refuses files that the quota has no room for, before any is fetched. Those that are held cost nothing, and it adds the others
// to that set, since the quota counts equal files once. It then waits for the memory that their import
// needs, and returns how much that is.
func (s *Server) admit(ctx context.Context, as account, files []hubapi.File, held map[string]bool) (memory int64, _ error) {
	quota, err := remote.Fresh(ctx, s.auth.Cluster, quotas.GetQuota{Owner: as.ID})
	if err != nil {
		return 0, err
	} else if quota.Limit == 0 {
		return 0, fmt.Errorf("an operator must first give %s a quota", as.Name)
	}
	var total, small int64
	for _, f := range files {
		if !f.Large && f.Size > maxSmallFile {
			return 0, fmt.Errorf("%.200q has more than %d MiB, and is not in LFS", f.Path, maxSmallFile>>20)
		} else if !f.Large {
			small += f.Size
		}
		if !held[f.ETag()] {
			total, held[f.ETag()] = total+min(f.Size, quota.Limit+1), true
		}
		if quota.AdmitUpload(total) != nil {
			return 0, fmt.Errorf("the quota of %s has no room for it: an operator can raise that, or delete other mirrors with that account's token", as.Name)
		}
	}
	// A commit's small files are held as they are, and in its body, which grows by doubling.
	memory = min(4<<20+int64(len(files))<<11+4*min(small, maxSmallFile), importsMemory)
	if err := s.memory.Acquire(ctx, memory); err != nil {
		return 0, err
	}
	return memory, nil
}

func (s *Server) note(ctx context.Context, as account, have holding, now mirrors.Revision, said hubcall.Description) error {
	now.Made = said.LastModified.UTC()
	note := mirrors.Note{User: as.ID, Repo: have.repo, Revision: now, Was: have.rev.Commit, AsOf: said.Behind.AsOf.UTC()}
	_, err := remote.Do(ctx, s.auth.Cluster, note)
	return err
}

// ask describes the commit that the upstream has for a target, if anybody may read it there.
func ask(ctx context.Context, upstream *hubcall.Client, t target) (none hubcall.Description, _ error) {
	d, err := upstream.Describe(ctx, t.rev)
	switch status := hubapi.Status(err); {
	case err == nil && d.Restricted() || status == http.StatusForbidden:
		return none, api.Errorf(http.StatusForbidden, "%s is gated on the upstream hub, so it is not mirrored: "+
			"copy it into a private repository with `granary import`", t.name)
	case err == nil && gitobj.IsOid(t.rev) && d.SHA != t.rev:
		return none, failure(t, fmt.Errorf("it answers for the commit %s with %s", t.rev, d.SHA))
	case err == nil && !gitobj.IsOid(t.rev) && d.Unfinished != "":
		return none, notCopied(http.StatusBadGateway, t, d.CheckFinished())
	case err == nil:
		return d, nil
	case status == http.StatusNotFound && hubapi.Code(err) == "RevisionNotFound":
		return none, revisions.NoRevision(t.rev)
	case status == http.StatusNotFound || status == http.StatusUnauthorized:
		return none, catalog.Refuse(repos.RepoNotFound, "Repository not found, here or among the upstream hub's public ones")
	case errors.Is(err, hubcall.ErrGaveUp):
		return none, errNoAnswer
	}
	return none, failure(t, err)
}

// oid decodes a commit id whose form has been checked.
func oid(text string) gitobj.Oid { return gitobj.Oid(must.Get(hex.DecodeString(text))) }

// failure words an error of an import. The client is told to try again if the cause may pass by itself.
func failure(t target, err error) error {
	if errors.Is(err, remote.ErrUnavailable) {
		return err
	} else if errors.Is(err, hubcall.ErrGaveUp) {
		return notCopied(http.StatusBadGateway, t, err)
	}
	return notCopied(http.StatusFailedDependency, t, err)
}

func notCopied(status int, t target, err error) error {
	return api.Errorf(status, "%s at %s could not be copied from the upstream hub: %.500v", t.name, t.rev, err)
}
