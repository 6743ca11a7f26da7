package pull

import (
	"context"
	"sync"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/progress"
)

// lookups are what a pull must ask the hub about a commit before it can plan. They are all sent at once, since each
// costs a round trip. Each function waits for its answer.
type lookups struct {
	about  progress.Head // only Commit and Tag count
	files  func() ([]hubapi.File, error)
	line   func() (string, error)
	repoID func() (string, error)
}

// lookUp begins the lookups for a head, unless it has done so already.
func (try *pullTry) lookUp(ctx context.Context, head progress.Head) {
	if old := try.lookups.about; old.Commit == head.Commit && old.Tag == head.Tag {
		return
	}
	try.lookups = lookups{
		about:  head,
		files:  ahead(try.recall(head.Commit) == nil, func() ([]hubapi.File, error) { return try.Hub.FilesWithSHA256(ctx, head.Commit) }),
		line:   ahead(true, func() (string, error) { return try.line(ctx, head) }),
		repoID: ahead(try.LocalDir != "", func() (string, error) { return try.Hub.RepoID(ctx, head.Commit) }),
	}
}

// ahead returns a function that gives ask's answer. If that will be needed, ask begins now.
func ahead[T any](needed bool, ask func() (T, error)) func() (T, error) {
	answer := sync.OnceValues(ask)
	if needed {
		go func() { _, _ = answer() }()
	}
	return answer
}

// lookedUp is the hub as a local folder sees it, which takes the repository's id from the try's lookups.
type lookedUp struct {
	*hubcall.Client
	lookups *lookups
}

func (h lookedUp) RepoID(context.Context, string) (string, error) { return h.lookups.repoID() }
