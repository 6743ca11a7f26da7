package mirror

import (
	"context"
	"log/slog"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/clock"
)

// lookToRead is look for a request that goes on to read the copy. Any gateway may delete an unused copy at any moment,
// so the use of one is recorded before it is relied on. If the deletion came first, the second look finds no copy.
func (s *Server) lookToRead(ctx context.Context, as account, t target) (holding, error) {
	have, err := s.look(ctx, as, t)
	if err != nil || !have.found || clock.Now().Sub(have.Used) <= s.cfg.Unused {
		return have, err
	}
	_, err = remote.Do(as.acting(ctx), s.auth.Cluster, mirrors.Note{User: as.ID, Repo: have.repo})
	if err != nil && catalog.CodeOf(err) != repos.RepoNotFound {
		return holding{}, err
	}
	return s.lookAfresh(ctx, as, t)
}

// noteUse records in the background that a mirror is being read. A crowd of readers causes one command.
func (s *Server) noteUse(as account, repo catalog.RepoID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.noting[repo] || s.life.Err() != nil {
		return
	}
	s.noting[repo] = true
	s.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(as.acting(s.life), time.Minute)
		defer cancel()
		_, _ = remote.Do(ctx, s.auth.Cluster, mirrors.Note{User: as.ID, Repo: repo}) // if this fails, the next read sends it again
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.noting, repo)
	})
}

// dropUnused deletes the mirrors that nobody has read for long. Every gateway does so, and the catalog decides for each mirror.
func (s *Server) dropUnused(ctx context.Context) {
	as, err := s.account(ctx)
	if err != nil {
		slog.Warn("not looking for unused mirrors", "err", err)
		return
	}
	for q := (mirrors.ListUnused{Since: clock.Now().Add(-s.cfg.Unused - s.cfg.useGrain())}); ; {
		page, err := remote.Read(ctx, s.auth.Cluster, q)
		for _, repo := range page.Repos {
			if _, err := remote.Do(as.acting(ctx), s.auth.Cluster, lifecycle.DropMirror{User: as.ID, Repo: repo, Since: q.Since}); err != nil {
				slog.Warn("an unused mirror stays", "repo", repo, "err", err)
			}
		}
		q.From = page.Next
		if err != nil || q.From == 0 {
			return
		}
	}
}
