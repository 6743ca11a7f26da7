package xetapi

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/format/pullpatch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/stager/feed"
)

// inCrowds counts the requests for each repository as a crowd.
func (s *Server) inCrowds(next http.Handler) http.Handler {
	return s.signedFor(accounts.Write, func(w http.ResponseWriter, r *http.Request, g grant) error {
		next.ServeHTTP(w, s.crowds.Join(r, fmt.Sprint(g.Caller.Repo)))
		return nil
	})
}

// putPatched is putBundle for a bundle that comes as patches. After any refusal but a temporary one, the client sends it plain.
func (s *Server) putPatched(w http.ResponseWriter, r *http.Request, g grant) error {
	hash, err := bundleHash(r, pushed.MaxLen)
	if err != nil {
		return err
	}
	memory.MarkBulk(r.Context())
	memory.ForRepo(r.Context(), g.Caller.Repo)
	const least = 256 << 10 // bounds how many bundles a user has under way, however short their patches are
	size := max(r.ContentLength, least)
	if !s.cluster.Has(catalog.PatchesHaveReceipts) {
		size *= 2 // it is copied to be passed on
	}
	if err := memory.Begin(r.Context(), size); err != nil {
		return err
	}
	body := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, body); err != nil {
		return api.BadBody(err)
	}
	return s.answerBundle(w, r, func(received func()) error {
		err := s.uploads.PutPatched(r.Context(), g.target(), hash, body, received)
		if attempt := r.URL.Query().Get(pullpatch.EarlyParameter); err == nil && attempt != "" {
			s.tellFollowers(r.Context(), g, attempt, hash, body)
		}
		return err
	})
}

// tellFollowers lets the followers of the token's branch have a bundle before the commit. It ignores a sender who may not write,
// such as the author of a pull request.
func (s *Server) tellFollowers(ctx context.Context, g grant, attempt string, hash xet.Hash, body []byte) {
	access, err := remote.Granted(ctx, s.cluster, repos.GetAccess{User: g.Caller.User, Repo: g.Caller.Repo})
	if err != nil || access < accounts.Write || memory.Use(ctx, pushed.ParseMemory(body)) != nil {
		return
	}
	if b, _, err := pushed.ParseHead(body, hash); err == nil {
		s.notices.Post(g.Hint, attempt, feed.Key{Repo: g.Caller.Repo, Bundle: hash}, b)
	}
}

// putStart takes a manifest whose one file is the start of a file that is still being sent.
func (s *Server) putStart(w http.ResponseWriter, r *http.Request, g grant) error {
	manifest, err := readManifest(r)
	if err != nil {
		return err
	} else if len(manifest) != 1 {
		return api.Invalid("a start is that of one file")
	}
	s.uploads.HashStart(g.target(), manifest[0])
	w.WriteHeader(http.StatusNoContent)
	return nil
}
