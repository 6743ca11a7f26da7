package hub

import (
	"context"
	"net/http"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/gateway/bucketapi"
)

var errRepeatedBatch = catalog.Refuse(committing.MayBeRepeat, "you have already made these changes, and their paths have changed since. "+
	"They were not made again, since that would undo the later change. If you mean to, run the command again")

func (c *call) bucketBatch() error {
	w := bucketapi.Writer{Writer: c.writer(), CheckCopied: c.process().CheckCopied, OpenSource: func(t repos.RepoType, name string) (repos.Repo, error) {
		return c.Auth.CopySource(c.Request, c.caller, t, name)
	}}
	batch, err := w.Read(http.MaxBytesReader(c.w, c.Request.Body, bucketapi.MaxBody))
	if err != nil {
		return err
	}
	digest := batch.Digest()
	if answered, err := c.process().BeginBatch(digest); answered {
		return err
	}
	sender := c.process().BatchSender(digest)
	out, err := w.Apply(batch, sender)
	if err != nil {
		return err
	} else if out.Confirm != 0 {
		return c.process().AskAgain(out.Confirm)
	} else if out.Refused {
		if answered, err := c.process().PutOffRefusal(); answered {
			return err
		}
	}
	inCookie := c.process().NoteBatch(digest, out.Receipt)
	if sender != nil {
		c.noteOnceAnswered(out.Receipt)
	}
	if out.Refused {
		return errRepeatedBatch
	} else if inCookie {
		c.w.WriteHeader(http.StatusNoContent)
		return nil
	}
	return c.reply(object{"success": true, "processed": len(batch), "succeeded": len(batch), "failed": []object{}})
}

// noteOnceAnswered tells the catalog when this request has ended, unless its client has gone already. If that fails, an equal
// batch may be refused once.
func (c *call) noteOnceAnswered(receipt committing.ShortID) {
	request := c.Request.Context()
	if request.Err() != nil {
		return
	}
	cluster, note := c.Cluster, committing.NoteAnswered{User: c.caller.ID, Repo: c.repo.ID, Receipt: receipt}
	context.AfterFunc(request, func() {
		ctx, cancel := context.WithTimeout(remote.InAnyOrderAsUser(context.WithoutCancel(request)), time.Minute)
		defer cancel()
		_, _ = remote.Do(ctx, cluster, note)
	})
}
