package e2e

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/pullpatch"
	"granary/test/cluster"
)

// earlyServer is a follower whose requests are counted.
type earlyServer struct {
	*followingServer
	dir                    string
	watches, early, pieces *atomic.Int64 // the last are those of commits
}

// newEarlyServer gives it a tmpfs of that size, unless that is zero.
func newEarlyServer(t *testing.T, c *cluster.Cluster, gateway int, tmpfs int64, flags ...string) earlyServer {
	s := earlyServer{dir: t.TempDir(), watches: new(atomic.Int64), early: new(atomic.Int64), pieces: new(atomic.Int64)}
	if tmpfs > 0 {
		must(t, syscall.Mount("tmpfs", s.dir, "tmpfs", 0, fmt.Sprint("size=", tmpfs)))
		t.Cleanup(func() { must(t, syscall.Unmount(s.dir, syscall.MNT_DETACH)) })
	}
	p := newPuller(t, c, cluster.Current)
	p.Endpoint = c.Gateways()[gateway]
	s.followingServer = p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		r.Header["X-Forwarded-For"] = nil // Peers would otherwise not be told of each other.
		switch path := r.URL.Path; {
		case strings.HasSuffix(path, "/early/main"):
			s.watches.Add(1)
			defer s.watches.Add(-1)
		case strings.Contains(path, "/patch/1/early-"):
			defer s.early.Add(1)
		case strings.Contains(path, "/patch/") || isPart(r):
			s.pieces.Add(1)
		}
		hub.ServeHTTP(w, r)
	}).follow(append([]string{"--local-dir", s.dir}, flags...)...)
	return s
}

func (s earlyServer) awaitWatch() {
	s.await("its watch", func() bool { return s.watches.Load() > 0 })
	s.early.Store(0)
	s.pieces.Store(0)
}

// abandon pushes the files as one part of a step whose other part never comes, and kills the push once done is true.
func (p pusher) abandon(files contents, base string, done func() bool) {
	cmd := p.command(repo, files.inFolder(p.t), "--early", "--part=0/2", "--step", fmt.Sprint(time.Now().UnixNano()), "--base", base)
	must(p.t, cmd.Start())
	eventually(p.t, "the early pieces have come", done)
	must(p.t, cmd.Process.Kill())
	_ = cmd.Wait() // It was killed.
}

func TestAFollowerPatchesEarlyAndPublishesOnlyWhatIsCommitted(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c := cluster.New(t, cluster.Options{})
	trainer, cp := newPusher(t, c), newCheckpoint(t, 70*mib, 1)
	const bundles = 2
	live := contentsOf(t, cp)
	base := live.inFolder(t)
	trainer.push(anyAmount, repo, base)
	// The first has a spare and the second a blank, if it is on a disk. The third has no room for one, and can only hold pieces.
	servers := []earlyServer{newEarlyServer(t, c, 1, 400*mib, "--no-peers"), newEarlyServer(t, c, 0, 0, "--no-peers"), newEarlyServer(t, c, 1, 143*mib, "--no-peers")}
	for _, s := range servers {
		s.next(live)
		s.awaitWatch()
	}
	allHave := func(pieces int64) bool {
		return !slices.ContainsFunc(servers, func(s earlyServer) bool { return s.early.Load() < pieces })
	}
	commit := func(what string, flags ...string) {
		t.Helper()
		cp = cp.Next(checkpoint.Step)
		live = contentsOf(t, cp)
		old, isEarly := base, len(flags) > 0
		base = live.inFolder(t)
		trainer.push(live.size()/10, append([]string{repo, base, "--base", old}, flags...)...)
		must(t, os.RemoveAll(old))
		for i, s := range servers {
			if got := s.next(live).Bytes; got.Hub > live.size()/20 || isEarly != (got.Early > 0) || isEarly != (s.pieces.Load() == 0) {
				t.Errorf("%s, server %d took %+v, and %d pieces after the commit", what, i, got, s.pieces.Load())
			}
			s.awaitWatch()
		}
	}
	abandon := func() {
		t.Helper()
		trainer.abandon(contentsOf(t, cp.Next(checkpoint.SmallStep)), base, func() bool { return allHave(bundles) })
		for _, s := range servers {
			live.areIn(t, s.dir)
		}
	}

	commit("without --early")
	abandon()
	commit("after an abandoned attempt")

	// The next attempt replaces an abandoned one. Its commit waits until the servers have every piece.
	abandon()
	trainer = trainer.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		for strings.Contains(r.URL.Path, "/part/") && !allHave(2*bundles) && r.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		hub.ServeHTTP(w, r)
	})
	commit("with --early", "--early")
}

func TestEarlyPiecesPassBetweenPeers(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c := cluster.New(t, cluster.Options{})
	const files = 12
	trainer, cp := newPusher(t, c), newCheckpoint(t, files*2*mib, files)
	first := contentsOf(t, cp)
	trainer.push(anyAmount, repo, first.inFolder(t))
	var servers []earlyServer
	for i := range 3 {
		servers = append(servers, newEarlyServer(t, c, i%2, 100*mib, "--site=east"))
	}
	for _, s := range servers {
		s.next(first)
	}
	trainer = trainer.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if strings.Contains(r.URL.Path, "/part/") {
			time.Sleep(time.Second) // The servers are to have heard of the pieces.
		}
		hub.ServeHTTP(w, r)
	})
	eventually(t, "the fleet has formed, and shares a step", func() bool {
		for _, s := range servers {
			s.awaitWatch()
		}
		cp = cp.Next(checkpoint.Step)
		next, fromHub, allEarly := contentsOf(t, cp), int64(0), true
		trainer.push(next.size()/10, repo, next.inFolder(t), "--early")
		for _, s := range servers {
			allEarly = s.next(next).Bytes.Early > 0 && s.pieces.Load() == 0 && allEarly
			fromHub += s.early.Load()
		}
		t.Logf("the hub sent %d early pieces of %d files to %d servers", fromHub, files, len(servers))
		return allEarly && fromHub <= files*3/2
	})
}

func TestEarlyPiecesComeOnlyFromWritersAndReachOnlyTheBranchsReaders(t *testing.T) {
	c := start(t)
	alice, bob := newTenant(t, c, "alice"), newTenant(t, c, "bob")
	w := newMaster(1, 3)
	old := w.saved(t, 1)
	base, sum := old.inFolder(t), fmt.Sprintf("%x", sha256.Sum256(old[onlyShard]))
	as := func(u tenant) pusher {
		p := newPusher(t, c)
		p.Token = u.Token
		return p
	}
	errEnough := errors.New("enough has been heard")
	listen := func(hub *hubcall.Client, branch string) (heard pullpatch.List, _ error) {
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Second, errEnough)
		defer cancel()
		err := hub.WatchEarly(ctx, branch, pullpatch.Watch{Bases: []string{pullpatch.ShortName(sum)}}, func(news pullpatch.News) error {
			pieces, err := pullpatch.ParseEarly(news.Pieces, []string{sum})
			heard = append(heard, pullpatch.Named{File: news.Attempt, Request: pieces[0]})
			return err
		})
		if ctx.Err() != nil {
			err = nil
		}
		return heard, err
	}
	expect := func(hub *hubcall.Client, branch string, n int) pullpatch.List {
		t.Helper()
		heard, err := listen(hub, branch)
		if err != nil || len(heard) != n {
			t.Fatalf("a watch of %s heard of %v (%v), want %d", branch, heard, err, n)
		}
		return heard
	}

	as(alice).push(anyAmount, alice.repo, base)
	as(alice).push(old.size()/10, alice.repo, w.moved(1, smallStep).saved(t, 1).inFolder(t), "--base", base, "--early")
	piece := expect(as(alice).hub(alice.repo), "refs/heads/main", 1)
	expect(as(alice).hub(alice.repo), "another", 0)
	must(t, errOf(as(alice).hub(alice.repo).Pieces(t.Context(), piece)))
	_, errWatch := listen(as(bob).hub(alice.repo), "main")
	_, errPiece := as(bob).hub(alice.repo).Pieces(t.Context(), piece)
	as(bob).push(anyAmount, bob.repo, base)
	_, errElsewhere := as(bob).hub(bob.repo).Pieces(t.Context(), piece)
	if hubapi.Status(errWatch) != http.StatusNotFound || hubapi.Status(errPiece) != http.StatusNotFound || hubapi.Status(errElsewhere) != http.StatusGone {
		t.Errorf("a stranger got %v, %v and %v", errWatch, errPiece, errElsewhere)
	}

	// A reader may upload for a pull request. This one says that the bundle is for main.
	const public = "alice/public"
	as(alice).push(anyAmount, public, base, "--public")
	var stored atomic.Int64
	_, err := as(bob).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if strings.Contains(r.URL.Path, "/preupload/") || strings.Contains(r.URL.Path, "/xet-write-token/") {
			r.URL.RawQuery = "create_pr=1"
		} else if r.URL.Query().Has(pullpatch.EarlyParameter) {
			stored.Add(1)
		}
		hub.ServeHTTP(w, r)
	}).try(public, w.moved(2, smallStep).saved(t, 1).inFolder(t), "--base", base, "--early")
	if err == nil || stored.Load() == 0 {
		t.Fatalf("the reader sent %d bundles, and its push ended with %v", stored.Load(), err)
	}
	expect(as(alice).hub(public), "main", 0)
}
