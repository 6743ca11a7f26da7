package hub

import (
	"fmt"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest"
)

const commitTries = 4

func (c *call) commit() error {
	head, err := c.mayCommit()
	if err != nil {
		return err
	}
	body := c.newCommitBody(committing.MakeCommit{User: c.caller.ID, Repo: c.repo.ID, Rev: c.rev(), NewPull: c.flag("create_pr")})
	body.mostMemory = commitMemory(c.Request.ContentLength)
	if err := body.read(http.MaxBytesReader(c.w, c.Request.Body, maxCommitBody)); err != nil {
		return err
	}
	if err := c.checkNewPaths(body.written()); err != nil {
		return err
	}
	if body.cmd.AddRules {
		body.cmd.StoredAttributes = c.storedAttributes(head)
	}
	body.cmd.Sender = c.senderOf(body.cmd)
	large := body.worthPreparing()
	if err := ingest.Prepare(c.Request.Context(), c.Cluster, c.target(), large); err != nil {
		return err
	}
	made, err := withFiles(c, body.cmd, body.sums())
	if catalog.CodeOf(err) == files.FileMissing {
		return api.Invalid("%v (the file changed during upload, or was never uploaded)", err)
	} else if err != nil {
		return err
	}
	ingest.Index(c.Cluster, c.repo.ID, large)
	c.noteHeard(body.cmd, made)
	page := c.pageOf(c.repo)
	out := object{"success": true, "commitOid": made.ID.String(), "commitUrl": page + "/commit/" + made.ID.String()}
	if made.Pull != 0 {
		out["pullRequestUrl"] = fmt.Sprint(page, "/discussions/", made.Pull)
	}
	return c.reply(out)
}

// newCommitBody returns a body that completes cmd, and stores its files in the call's repository.
func (c *call) newCommitBody(cmd committing.MakeCommit) *commitBody {
	ctx := c.Request.Context()
	cmd.AddRules = c.addsRules()
	return &commitBody{ctx: ctx, version: c.Cluster.Version(), cmd: cmd, kind: c.repo.Type, store: func(contents [][]byte) ([]files.FileInfo, error) {
		return c.Files.PutBytes(ctx, c.target(), contents...)
	}}
}

// sums lists the commit's files that are stored in bundles.
func (b *commitBody) sums() (sums []catalog.SHA256) {
	for _, change := range b.cmd.Changes {
		if change.Kind.InBundles() {
			sums = append(sums, change.SHA256)
		}
	}
	return sums
}

// written lists the paths at which the commit puts files.
func (b *commitBody) written() (paths []string) {
	for _, change := range b.cmd.Changes {
		if change.Kind != trees.NoEntry {
			paths = append(paths, change.Path)
		}
	}
	return paths
}

// prepareFrom is the size from which a file's commit is prepared. A smaller file has too few bundles to gain by it.
const prepareFrom = 64 << 20

// worthPreparing lists the commit's files that are that large, or are copies, whose size is not stated.
func (b *commitBody) worthPreparing() (sums []catalog.SHA256) {
	for _, change := range b.cmd.Changes {
		if change.Kind == trees.Large && (change.Size < 0 || change.Size >= prepareFrom) {
			sums = append(sums, change.SHA256)
		}
	}
	return sums
}

// withFiles runs a command that commits files, and tries again after two kinds of refusal. It
// strengthens bundles that are short of pieces, and copies in missing files that the caller
// can read in other repositories.
func withFiles[R any](c *call, cmd catalog.Command[R], sums []catalog.SHA256) (out R, err error) {
	for try, searched := 1, false; ; try++ {
		out, err = api.Do(c.Lookup, cmd)
		var cure error
		switch code := catalog.CodeOf(err); {
		case try == commitTries:
			return out, err
		case code == storage.NotDurable && try == 1:
			cure = c.Files.MakeDurable(c.Request.Context(), c.target(), withoutCopies(cmd, sums))
		case code == storage.NotDurable:
			cure = c.Files.MakeDurable(c.Request.Context(), c.target(), sums)
		case code == files.FileMissing && !searched:
			searched = true
			_, cure = c.Files.Find(c.Request.Context(), c.target(), sums)
		default:
			return out, err
		}
		if cure != nil {
			return out, cure
		}
	}
}

// withoutCopies keeps the files that a command uploads. Its copies seldom need strengthening.
func withoutCopies(cmd any, sums []catalog.SHA256) []catalog.SHA256 {
	commit, ok := cmd.(committing.MakeCommit)
	if !ok {
		return sums
	}
	commit.Changes = slices.DeleteFunc(slices.Clone(commit.Changes), func(c trees.Change) bool { return c.Size < 0 })
	return (&commitBody{cmd: commit}).sums()
}
