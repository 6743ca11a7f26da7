package remote

import (
	"sync"

	"granary/internal/catalog"
)

// changes is what confirmations have told a client about when each repository last changed.
type changes struct {
	mu     sync.RWMutex
	era    uint64
	names  uint64                    // Versions.Names at the last confirmation
	all    uint64                    // the last command at which anything may have changed
	byRepo map[catalog.RepoID]uint64 // for repositories that have changed since then, the last command that did so
}

// mostChangedRepos bounds changes.byRepo.
const mostChangedRepos = 1 << 16

// question is the query for the next confirmation.
func (c *changes) question() catalog.ListChanges {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return catalog.ListChanges{Since: c.names}
}

// learn takes a confirmation, and the changes that it listed, if any.
func (c *changes) learn(reply catalog.Reply, listed []catalog.RepoChange) {
	c.mu.Lock()
	defer c.mu.Unlock()
	unexplained := reply.Versions.Names
	if len(listed) > 0 {
		unexplained = listed[len(listed)-1].Previous
	}
	if unexplained != c.names || reply.Era != c.era || c.byRepo == nil || len(c.byRepo) > mostChangedRepos {
		c.all, c.byRepo = unexplained, map[catalog.RepoID]uint64{}
	}
	c.era, c.names = reply.Era, reply.Versions.Names
	for _, change := range listed {
		for _, repo := range change.Repos {
			c.byRepo[repo] = max(c.byRepo[repo], change.Command)
		}
	}
}

// last returns the number of the last command that may have changed anything within the scope. The result is
// at most names, which must be Versions.Names from a confirmation that learn has been given.
func (c *changes) last(scope catalog.Scope, names uint64) uint64 {
	if !scope.Narrow {
		return names
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	command := c.all
	for _, repo := range scope.Repos {
		command = max(command, c.byRepo[repo])
	}
	return min(command, names)
}
