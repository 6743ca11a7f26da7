package e2e

import (
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"granary/test/cluster"
)

// A limit on the size of files stands in for a user's quota. The disk's free space shows neither.
// It begins once the pull has given its files their sizes.
func TestAPatchedPullThatMeetsAQuotaEnds(t *testing.T) {
	c := start(t)
	w := newMaster(1, 4)
	old, next := w.saved(t, 1), w.tuned(2).saved(t, 1)
	old.publish(t, c, repo)
	server := newPuller(t, c, cluster.Current)
	server.pull(old, anyAmount, repo)
	next.publish(t, c, repo)

	var cmd *exec.Cmd
	var mu sync.Mutex
	asked, most := map[string]int{}, 0
	mu.Lock() // until cmd has started
	cmd = server.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if isPatch(r) {
			mu.Lock()
			limit := uint64(next.size() / 2)
			_ = unix.Prlimit(cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil) // if this fails, so does the test
			asked[r.URL.String()]++
			if most = max(most, asked[r.URL.String()]); most > 20 {
				_ = cmd.Process.Kill()
			}
			mu.Unlock()
		}
		hub.ServeHTTP(w, r)
	}).command(repo, "--linger=0s")
	var said strings.Builder
	cmd.Stderr = &said
	err := cmd.Start()
	mu.Unlock()
	must(t, err)
	err = cmd.Wait()
	mu.Lock()
	times := most
	mu.Unlock()
	if err == nil || times == 0 || !strings.Contains(said.String(), "the disk is too full") {
		t.Fatalf("the pull asked for one patch %d times, and ended with %v: %s", times, err, &said)
	}
	server.pull(next, anyAmount, repo)
}
