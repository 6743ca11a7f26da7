package repowrite

import (
	"io"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest"
)

// ReadCommit turns the body of a request to commit into a command, and stores the files that are inside it. head is
// the commit that the new one will follow. The caller limits body to MaxCommitBody.
func (w Writer) ReadCommit(kind repos.RepoType, head revisions.Commit, newPull bool, body io.Reader) (committing.MakeCommit, error) {
	b := w.newCommitBody(kind)
	b.cmd.NewPull, b.mostMemory = newPull, commitMemory(w.Request.ContentLength)
	if err := b.read(body); err != nil {
		return committing.MakeCommit{}, err
	}
	if err := w.CheckNewPaths(writtenPaths(b.cmd.Changes)); err != nil {
		return committing.MakeCommit{}, err
	}
	if b.cmd.AddRules {
		b.cmd.StoredAttributes = w.storedAttributes(head)
	}
	return b.cmd, nil
}

// Commit runs a command from ReadCommit. The checks of its large files are done beforehand and their indexing
// afterwards, both in small steps, so that the command itself does not hold up other users' commands.
func (w Writer) Commit(cmd committing.MakeCommit) (committing.Committed, error) {
	large := sumsOf(cmd.Changes, isWorthPreparing)
	if err := ingest.Prepare(w.Request.Context(), w.Cluster, w.Target(), large); err != nil {
		return committing.Committed{}, err
	}
	made, err := commitFiles(w, cmd, sumsOf(cmd.Changes, isInBundles), sumsOf(cmd.Changes, isUploaded))
	if catalog.CodeOf(err) == files.FileMissing {
		return made, api.Invalid("%v (the file changed during upload, or was never uploaded)", err)
	} else if err != nil {
		return made, err
	}
	ingest.Index(w.Cluster, w.Repo, large)
	return made, nil
}

// newCommitBody returns a body that stores its files in the writer's repository.
func (w Writer) newCommitBody(kind repos.RepoType) *commitBody {
	ctx := w.Request.Context()
	return &commitBody{
		ctx: ctx, kind: kind, verbatim: !w.addsRules(),
		cmd: committing.MakeCommit{User: w.User, Repo: w.Repo, Rev: w.Rev, AddRules: w.addsRules()},
		store: func(contents [][]byte) ([]files.FileInfo, error) {
			return w.Store.PutBytes(ctx, w.Target(), contents...)
		},
	}
}

// storedAttributes reads the .gitattributes of head if it lies in bundles, where the command cannot read it to add
// rules. It returns nil if there is no need, or if the file cannot be read now. A later commit then adds the rules.
func (w Writer) storedAttributes(head revisions.Commit) []byte {
	if head.Covered {
		return nil
	}
	if e, err := w.Stat(head, trees.AttributesPath); err == nil && e.Kind == trees.Stored && e.Size <= gitrules.MaxFile {
		if text, ok := w.Attributes(e); ok {
			return []byte(text)
		}
	}
	return nil
}

// sumsOf lists the SHA-256 of each change that is wanted.
func sumsOf(changes []trees.Change, wanted func(trees.Change) bool) (sums []catalog.SHA256) {
	for _, c := range changes {
		if wanted(c) {
			sums = append(sums, c.SHA256)
		}
	}
	return sums
}

func isInBundles(c trees.Change) bool { return c.Kind.InBundles() }

// isCopy reports whether a change copies a file that the hub already has. The client states no size for those.
func isCopy(c trees.Change) bool { return c.Size < 0 }

func isUploaded(c trees.Change) bool { return isInBundles(c) && !isCopy(c) }

// writtenPaths lists the paths at which the changes put files.
func writtenPaths(changes []trees.Change) (paths []string) {
	for _, change := range changes {
		if change.Kind != trees.NoEntry {
			paths = append(paths, change.Path)
		}
	}
	return paths
}

// prepareFrom is the size from which a file goes through ingest.Prepare.
const prepareFrom = files.PrepareFrom

// isWorthPreparing reports whether a change's file is that large, or may be.
func isWorthPreparing(c trees.Change) bool {
	return c.Kind == trees.Large && (isCopy(c) || c.Size >= prepareFrom)
}
