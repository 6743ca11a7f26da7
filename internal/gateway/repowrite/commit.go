package repowrite

import (
	"io"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/api"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/ingest"
)

const maxRequestID = 128

// Announces reports whether the catalog is to keep the caller's preuploads, to see where its upload ends. Only the stock client
// sends one upload as several commits.
func (w Writer) Announces() bool {
	_, stock := api.Stock(w.Request)
	return stock
}

// ReadCommit turns the body of a request to commit into a command, and stores the files that are inside it. head is
// the commit that the new one will follow. The caller limits body to MaxCommitBody.
func (w Writer) ReadCommit(kind repos.RepoType, head revisions.Commit, newPull bool, body io.Reader) (committing.MakeCommit, error) {
	b := w.newCommitBody(kind)
	b.cmd.NewPull, b.mostMemory = newPull, commitMemory(w.Request.ContentLength)
	if w.Announces() {
		b.cmd.Stage = committing.AsAnnounced
		if api.IsDatasets(w.Request) {
			b.cmd.Stage = committing.AsAnnouncedByDatasets
		}
	}
	b.shed = func(from int) error {
		b.cmd.Stage = 0 // No client sends so large a commit as one of several, and what is left out would seem to be missing.
		return w.shedUnchanged(&b.cmd, head, from)
	}
	if err := b.read(body); err != nil {
		return committing.MakeCommit{}, err
	}
	var err error
	if b.cmd.Changes, err = w.settleClashes(b.cmd.Changes); err != nil {
		return committing.MakeCommit{}, err
	}
	if err := w.CheckNewPaths(b.cmd.WrittenPaths()); err != nil {
		return committing.MakeCommit{}, err
	}
	b.cmd.RequestID = w.Request.URL.Query().Get("requestId")
	if len(b.cmd.RequestID) > maxRequestID {
		return committing.MakeCommit{}, api.Invalid("requestId can have at most %d bytes", maxRequestID)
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
	made, err := commitFilesAfter(w, func() error { return w.demandTopUps(cmd) }, cmd, sumsOf(cmd.Changes, isInBundles), large)
	if catalog.CodeOf(err) == files.FileMissing {
		return made, api.Invalid("%v (the file changed during upload, or was never uploaded)", err)
	} else if err != nil || made.Confirm != 0 {
		return made, err
	}
	ingest.Index(w.Cluster, w.Repo, large)
	return made, nil
}

// demandTopUps keeps a commit from counting hosts that are down for bytes that its push may have sent, although another commit has
// saved them first. If the catalog refuses the question, the commit is left to its own checks.
func (w Writer) demandTopUps(cmd committing.MakeCommit) error {
	var found committing.Exposure
	for batch := range slices.Chunk(cmd.MayHaveSent(), dedup.SumsPerQuery) {
		err := remote.InHalves(batch, func(some []trees.Change) (err error) {
			ctx, cancel := api.LimitWait(w.Request)
			defer cancel()
			q := committing.FindExposure{User: cmd.User, Repo: cmd.Repo, Rev: cmd.Rev, NewPull: cmd.NewPull, Changes: some}
			if found, err = remote.Read(ctx, w.Cluster, q); err != nil || len(found.Exposed) == 0 {
				return err
			}
			// The push may only reuse those bytes, so it does not wait for a top-up that cannot end.
			if err := w.Cluster.Refresh(ctx); err != nil || !canTopUp(w.Cluster.Roster()) {
				return err
			}
			return leaderapi.GiveUpDownShards(ctx, w.Cluster, found.Exposed)
		})
		if found.AllUp || catalog.CodeOf(err) != "" {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// canTopUp reports whether enough hosts are up for a bundle's shards, or enough stagers for its copies.
func canTopUp(roster *remote.Roster) bool {
	up := func(role storage.Role) int {
		return len(slices.DeleteFunc(roster.WithRole(role), func(m remote.Member) bool { return !m.Up }))
	}
	return up(storage.Host) >= storage.Shards || up(storage.Stager) >= storage.Copies
}

// newCommitBody returns a body that stores its files in the writer's repository.
func (w Writer) newCommitBody(kind repos.RepoType) *commitBody {
	ctx := w.Request.Context()
	return &commitBody{
		ctx: ctx, kind: kind, verbatim: !w.addsRules(), find: w.FindByHash,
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

// settleClashes deals with a commit that writes a path and then deletes it, which would succeed and save nothing there.
// The Rust crate does so for each uploaded file that matches its delete_patterns, and means the file to stay. The Python
// client warns its user and means the order. Any other may be the crate under another name, and is refused.
func (w Writer) settleClashes(changes []trees.Change) ([]trees.Change, error) {
	if _, python := api.Stock(w.Request); python {
		return changes, nil
	}
	kept, written := changes[:0], map[string]bool{}
	for _, change := range changes {
		if change.Kind != trees.NoEntry {
			written[change.Path] = true
		} else if written[change.Path] && api.IsRust(w.Request) {
			continue
		} else if written[change.Path] {
			return nil, api.Invalid("the commit writes %q and then deletes it: put the deletion first, or leave one of them out", change.Path)
		}
		kept = append(kept, change)
	}
	return kept, nil
}

// isWorthPreparing reports whether a change's file is large enough for ingest.Prepare, or may be.
func isWorthPreparing(c trees.Change) bool {
	return c.Kind == trees.Large && (isCopy(c) || c.Size >= files.PrepareFrom)
}
