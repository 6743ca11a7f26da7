package mirror

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/mirrors"
)

// lossChecks is how many copies a gateway searches for lost files at once. Each search holds a listing.
const lossChecks = 2

// healInBackground fetches again the files that the hub has lost from the copy of t, whose revision is a commit of the upstream.
// Nobody else can upload to a mirror. It looks at most once in Config.Refresh, however many read the copy.
func (s *Server) healInBackground(as account, repo catalog.RepoID, t target) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.healing[t] || s.life.Err() != nil {
		return
	}
	s.healing[t] = true
	s.tasks.Go(func() {
		if err := s.heal(as.acting(s.life), as, repo, t); err != nil && s.life.Err() == nil {
			slog.Warn("a mirror's lost files could not be looked for, or fetched again", "type", t.kind, "repo", t.name, "commit", t.rev, "err", err)
		}
		time.AfterFunc(s.cfg.Refresh, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.healing, t)
		})
	})
}

// heal does nothing while another import has the turn, which may well be healing the same files.
func (s *Server) heal(ctx context.Context, as account, repo catalog.RepoID, t target) error {
	if err := s.lossChecks.Acquire(ctx, 1); err != nil {
		return err
	}
	job := s.newJob(as, t)
	lost, err := job.Lost(ctx, t.rev)
	s.lossChecks.Release(1)
	if len(lost) == 0 {
		return err
	}
	claim := mirrors.Claim{User: as.ID, Repo: repo, Importer: rand.Uint64() | 1}
	if _, err := remote.Do(ctx, s.auth.Cluster, claim); isNoTurn(err) {
		return nil
	} else if err != nil {
		return err
	}
	slog.Info("fetching a mirror's lost files again", "type", t.kind, "repo", t.name, "commit", t.rev, "files", len(lost))
	return s.inTurn(ctx, claim, job, func(ctx context.Context) error { return job.Heal(ctx, t.rev, lost) })
}
