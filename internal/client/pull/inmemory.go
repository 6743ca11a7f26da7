package pull

// This file lets a follower keep its files in memory, where no loader opens them.

import (
	"context"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/patching"
)

// Memory is a folder that holds one copy of a revision, and makes the next out of it.
type Memory interface {
	folder.Folder
	// Reuse makes the live file with the SHA-256 base into f's draft and sets f.Reused, unless it would rather make a new file.
	Reuse(ctx context.Context, f *assemble.File, base string)
	// Live returns the live file with a SHA-256, or nil.
	Live(sum string) assemble.Live
}

// KeepIn makes Follow put the files into m, and write nothing to a disk. A switch then never waits for Reload.
func (p *Puller) KeepIn(m Memory) { p.memory, p.spools.InMemory = m, true }

// reuseMemory offers the live files as drafts. A preparation must leave them as they are.
func (try *pullTry) reuseMemory(ctx context.Context, files []*assemble.File, plans *patching.Plans) {
	if try.memory == nil || try.job.prepares || try.checkGuess() != nil {
		return
	}
	bases := plans.InPlace()
	for _, f := range files {
		if bases[f] != "" && !f.HasEarlierDraft() {
			try.memory.Reuse(ctx, f, bases[f])
		}
	}
}

// ReportFailure makes a follower that is about to be stopped count as failed, and not as gone.
func (p *Puller) ReportFailure(err error) {
	p.reporter.stopWith(context.Background())
	p.reporter.failForGood(err)
}
