package patchplan

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"granary/internal/catalog"
	"granary/internal/upload"
)

func TestPreuploadsStartABoundedNumberOfSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, done := New(Config{}), make(chan struct{})
		defer close(done)
		var running atomic.Int64
		start := func(user catalog.UserID, repo catalog.RepoID) int64 {
			go p.listings.share(indexKey{upload.Target{User: user, Repo: repo}, nearest}, func(context.Context) []*file {
				running.Add(1)
				<-done
				return nil
			})
			synctest.Wait()
			return running.Load()
		}
		for range 64 {
			if n := start(1, 1); n != 1 {
				t.Fatalf("%d searches of one tree run", n)
			}
		}
		for repo := range catalog.RepoID(64) {
			if n := start(1, repo); n > listingsAtOnce/2 {
				t.Fatalf("%d searches of one user run", n)
			}
		}
		if start(2, 1) != listingsAtOnce/2+1 {
			t.Error("another user's search waits")
		}
	})
}
