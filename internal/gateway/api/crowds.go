package api

import (
	"net/http"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"granary/internal/catalog/remote"
)

// So many of a crowd's requests are confirmed at once, and so many more each second. That covers all of a small step, and the last
// bundles of a large one's slowest rank.
const promptBurst, promptPerSecond = 16, 4

// Crowds keeps the requests that a step makes for each of its bundles from costing the leader a confirmation each. The zero value is
// ready for use.
type Crowds struct {
	mu     sync.Mutex
	prompt [256]*rate.Limiter // Crowds that share one only wait for the beat sooner.
}

// Join returns the request, which is remote.OnTheBeat if many of the named crowd have come lately. Its access is checked just as strictly.
func (c *Crowds) Join(r *http.Request, crowd string) *http.Request {
	c.mu.Lock()
	defer c.mu.Unlock()
	prompt := &c.prompt[xxhash.Sum64String(crowd)%uint64(len(c.prompt))]
	if *prompt == nil {
		*prompt = rate.NewLimiter(promptPerSecond, promptBurst)
	}
	if (*prompt).Allow() {
		return r
	}
	return r.WithContext(remote.OnTheBeat(r.Context()))
}
