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
	"granary/internal/gateway/pinning"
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
	try := c.process().Batch(batch.Digest())
	if receipt, landed := try.Landed(); landed {
		return c.answerBatch(try, committing.Outcome{Receipt: receipt}, len(batch))
	} else if answered, err := try.Begin(); answered {
		return err
	}
	out, err := w.Apply(batch, try.Sender(), try.IsFirstTry())
	var answered bool
	switch {
	case err != nil:
		return err
	case out.Confirm != 0:
		return try.Confirm(out.Confirm)
	case out.Refused:
		answered, err = try.PutOffRefusal()
	default:
		try.NoteBatchSize(len(batch), batch.OnlyCopies())
		answered, err = try.ShowLanded(out.Receipt)
	}
	if answered {
		return err
	}
	return c.answerBatch(try, out, len(batch))
}

// answerBatch gives the last answer to a batch of n operations.
func (c *call) answerBatch(try *pinning.Batch, out committing.Outcome, n int) error {
	inCookie := try.NoteAnswer(out.Receipt)
	if try.Sender() != nil {
		c.noteOnceAnswered(out.Receipt)
	}
	if out.Refused {
		return errRepeatedBatch
	} else if inCookie {
		c.w.WriteHeader(http.StatusNoContent)
		return nil
	}
	return c.reply(object{"success": true, "processed": n, "succeeded": n, "failed": []object{}})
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
