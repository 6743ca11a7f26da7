// Package repowrite changes a repository's files on behalf of one request: it reads the body of a commit, commits it,
// merges a pull request, or duplicates the repository.
//
// The catalog decides whether the user may make the change, and refuses a file that is not safely stored. This package
// does the work around those commands: it stores the files that arrive inside a request, and when a refusal can be
// cured by copying a file or restoring its redundancy, it does so and tries again.
package repowrite

import (
	"context"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/reporead"
	"granary/internal/upload"
)

// Store is the part of an ingest.Store that puts files into a repository.
type Store interface {
	Expect(to upload.Target, size int64)
	PutBytes(ctx context.Context, to upload.Target, contents ...[]byte) ([]files.FileInfo, error)
	Find(ctx context.Context, to upload.Target, sums []catalog.SHA256) ([]files.FileInfo, error)
	Copy(ctx context.Context, to upload.Target, from ...files.Located) error
	MakeDurable(ctx context.Context, to upload.Target, sums []catalog.SHA256) error
	MakePartDurable(ctx context.Context, to upload.Target, sums []catalog.SHA256) error
}

// Writer changes one repository for one request.
type Writer struct {
	reporead.Reader
	Store Store
	User  catalog.UserID
	Rev   string // the revision that the request names, if any

	prepared bool // the files need no preparing before the first try at their commit
}

// Target says where the writer's files are stored.
func (w Writer) Target() upload.Target {
	return upload.Target{User: w.User, Repo: w.Repo, Rev: w.Rev}
}

// addsRules reports whether a commit is to add rules to .gitattributes for its large files, which git-lfs needs. An
// import sets the parameter `verbatim`, to have its files committed exactly as they are.
func (w Writer) addsRules() bool { return !api.Flag(w.Request.URL.Query().Get("verbatim")) }

// commitTries bounds how often a command is sent whose refusal the writer tries to cure.
const commitTries = 4

// lateTries is how many more times, a second apart, a commit is sent whose bundles are still short of pieces. The gateway learns
// which stagers the leader counts some seconds late, and until then may write each new copy to the wrong ones.
const lateTries = 10

// CommitFiles runs a command that commits the files in sums, and tries again after two kinds of refusal. If bundles are
// short of pieces, it has those pieces written again. If files are missing, it copies in those that the user can read
// in other repositories. The large files are prepared before each try.
func CommitFiles[R any](w Writer, cmd catalog.Command[R], sums, large []catalog.SHA256) (R, error) {
	return commitFilesAfter(w, func() error { return nil }, cmd, sums, large)
}

// commitFilesAfter is CommitFiles with one more step at the start of each try.
func commitFilesAfter[R any](w Writer, step func() error, cmd catalog.Command[R], sums, large []catalog.SHA256) (out R, err error) {
	ctx := w.Request.Context()
	for try, searched := 1, false; ; try++ {
		if err := step(); err != nil {
			return out, err
		}
		if try > 1 || !w.prepared {
			if err := ingest.Prepare(ctx, w.Cluster, w.Target(), large); err != nil {
				return out, err
			}
		}
		out, err = api.Do(w.Lookup, cmd)
		var failure error
		switch code := catalog.CodeOf(err); {
		case code == storage.NotDurable && try < commitTries+lateTries:
			if try >= commitTries && clock.Sleep(ctx, time.Second) != nil {
				return out, err
			}
			failure = w.Store.MakeDurable(ctx, w.Target(), sums)
		case code == files.FileMissing && !searched:
			searched = true
			_, failure = w.Store.Find(ctx, w.Target(), sums)
		default:
			return out, err
		}
		if failure != nil {
			return out, failure
		}
	}
}
