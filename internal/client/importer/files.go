package importer

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sync/semaphore"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/gitobj"
	"granary/internal/parallel"
)

const (
	// One commit has at most maxCommitChanges changes, and about maxCommitBytes of files that go inside it.
	maxCommitChanges = 1000
	maxCommitBytes   = 32 << 20
	// filesAtOnce bounds the goroutines that prepare one commit. Job.Transfers bounds those that have bytes in memory.
	filesAtOnce = 64
	// maxRequestBytes bounds the memory of one transfer. A hub should ask for any larger file in parts.
	maxRequestBytes = 1 << 30
)

// difference is a file to add or replace, or to delete.
type difference struct {
	hubapi.File
	deleted bool
}

// isRules reports whether the change is to the rules for git-lfs.
func (d difference) isRules() bool { return path.Base(d.Path) == ".gitattributes" }

// differences returns the changes that turn the files that are present into those that are wanted. Deletions come
// first, so that a file can take the place of a folder even if the changes need several commits. The rules for git-lfs
// come next, since git cannot clone a history in which a large file arrives before its rule. Nor may one outlast its
// rule, so a large file that turns into a regular one is among the deletions, and rules are the last to be deleted.
func differences(present, wanted []hubapi.File) (changes []difference) {
	successors := map[string]hubapi.File{}
	for _, f := range wanted {
		successors[f.Path] = f
	}
	var rules, others []difference
	add := func(d difference, to *[]difference) {
		if d.isRules() {
			to = &rules
		}
		*to = append(*to, d)
	}
	presentETags := map[string]string{}
	for _, f := range present {
		presentETags[f.Path] = f.ETag()
		if next, ok := successors[f.Path]; !ok || f.Large && !next.Large {
			add(difference{File: f, deleted: true}, &changes)
		}
	}
	for _, f := range wanted {
		if presentETags[f.Path] != f.ETag() {
			add(difference{File: f}, &others)
		}
	}
	return slices.Concat(changes, rules, others)
}

func (j *Job) admit(ctx context.Context, changes []difference) error {
	if j.Admit == nil {
		return nil
	}
	_, files := split(changes)
	return j.Admit(ctx, files)
}

func split(changes []difference) (deleted []string, files []hubapi.File) {
	for _, c := range changes {
		if c.deleted {
			deleted = append(deleted, c.Path)
		} else {
			files = append(files, c.File)
		}
	}
	return deleted, files
}

// commitAll makes as many commits on the work branch as the changes need, starting from parent, and returns the last.
// It takes the files from the source's commit with the id source.
func (j *Job) commitAll(ctx context.Context, source, parent string, changes []difference) (_ string, err error) {
	for len(changes) > 0 {
		n := fitInOneCommit(changes)
		if parent, err = j.commit(ctx, source, parent, changes[:n]); err != nil {
			return "", err
		}
		changes = changes[n:]
	}
	return parent, nil
}

// fitInOneCommit returns how many of the first changes the next commit takes. The rules change in one commit if they
// fit in one, since a file's rule may be moving from one .gitattributes to another.
func fitInOneCommit(changes []difference) (n int) {
	for inline := int64(0); n < min(len(changes), maxCommitChanges) && inline < maxCommitBytes; n++ {
		if c := changes[n]; !c.deleted && !c.Large {
			inline += c.Size
		}
	}
	if first := slices.IndexFunc(changes[:n], difference.isRules); first > 0 && n < len(changes) && changes[n].isRules() {
		return first
	}
	return n
}

func (j *Job) commit(ctx context.Context, source, parent string, changes []difference) (string, error) {
	deleted, files := split(changes)
	added := make([]hubapi.Added, len(files))
	err := parallel.For(ctx, len(files), filesAtOnce, func(ctx context.Context, i int) (err error) {
		if added[i], err = j.prepare(ctx, source, files[i]); err != nil {
			return fmt.Errorf("%q: %w", files[i].Path, err)
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	return j.To.CommitVerbatim(ctx, workBranch, parent, hubapi.ImportSummary(j.From.Repo, source), deleted, added)
}

// prepare makes a file ready to be committed. It copies a large file to the hub, and reads a small one into memory.
func (j *Job) prepare(ctx context.Context, source string, f hubapi.File) (hubapi.Added, error) {
	added := hubapi.Added{Path: f.Path, Size: f.Size, SHA256: f.SHA256, Inline: !f.Large}
	download := j.ranges(source, f)
	if f.Large {
		return added, j.To.UploadLFS(ctx, workBranch, f, download)
	}
	err := download(ctx, 0, f.Size, func(content []byte) error {
		if gitobj.BlobOid(content).String() != f.Oid {
			return errors.New("the source sent other bytes than it lists")
		}
		added.Content = content
		return nil
	})
	return added, err
}

// ranges returns a function that downloads ranges of a file of the source. Each call takes one of j.Transfers until it returns.
func (j *Job) ranges(source string, f hubapi.File) hubcall.RangeSource {
	return func(ctx context.Context, from, to int64, use func([]byte) error) error {
		if to-from > maxRequestBytes {
			return fmt.Errorf("%d bytes are too many for one request", to-from)
		}
		if err := j.awaitTransfer(ctx); err != nil {
			return err
		}
		defer j.Transfers.Release(1)
		data, err := j.From.ReadRange(ctx, source, f, from, to)
		if err != nil {
			return fmt.Errorf("from the source: %w", err)
		}
		j.copied.Add(to - from)
		return use(data)
	}
}

// awaitTransfer takes one of j.Transfers. Only one part of each job queues for them at a time, so the jobs that share them
// take turns, and a small one does not wait behind all the parts of a large one.
func (j *Job) awaitTransfer(ctx context.Context) error {
	j.makePlace.Do(func() { j.place = semaphore.NewWeighted(1) })
	if err := j.place.Acquire(ctx, 1); err != nil {
		return err
	}
	defer j.place.Release(1)
	return j.Transfers.Acquire(ctx, 1)
}
