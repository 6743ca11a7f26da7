package pinning

// This file gives a bucket's batch the steps that uploads.go gives a commit.
//
// A batch has no preupload that could leave a cookie. So the stock client is always asked to send it again, and that
// answer sets the cookie. It names no path, since a repeat gets one too, which must not make it look new.
//
// The library takes a redirect that it does not follow for success. So a program that has its own HTTP client gets none, and
// its batches land as they come.
//
// Other threads' steps can push that cookie out while the batch waits for its answer. So until an answer comes, a second cookie,
// which is named after the batch's changes, has the name of its first step.

import (
	"fmt"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/clock"
	"granary/internal/gateway/api"
)

// awaitedPrefix starts the cookies of batches that have had no answer yet.
const awaitedPrefix, maxAwaited = "gr_batch_", 48

func (p Process) awaitedCookie(batch catalog.SHA256) string {
	return p.cookieName(awaitedPrefix, batch.String())
}

// keepsBatchSteps reports whether the process gets cookies and redirects for its batches.
func (p Process) keepsBatchSteps() bool {
	client, stock := api.Stock(p.Request)
	return stock && !client.OwnHTTPClient && p.Cluster.Has(catalog.BatchesLandOnce)
}

// BeginBatch answers the first try of a batch with this digest, and reports whether it has.
func (p Process) BeginBatch(batch catalog.SHA256) (answered bool, _ error) {
	if !p.keepsBatchSteps() || p.Request.URL.Query().Has(seenParameter) {
		return false, nil
	}
	step := p.addUploadStep(p.branchKey() + ".")
	if !p.hasCookie(p.awaitedCookie(batch)) {
		p.remember(awaitedPrefix, maxAwaited, p.awaitedCookie(batch), step)
	}
	return true, p.AskAgain(p.lastCommand())
}

// BatchSender describes the process for a batch. It returns nil for a client that is not known.
func (p Process) BatchSender(batch catalog.SHA256) (sender *committing.Sender) {
	if !p.Cluster.Has(catalog.BatchesLandOnce) || !p.keepsBatchSteps() && !p.isRust() {
		return nil
	}
	sender = p.describeSteps("")
	var first committing.Upload
	if _, err := fmt.Sscanf(p.noteIn(p.awaitedCookie(batch)), p.stepPrefix()+"%x_%x", &first.Began, &first.ID); err == nil {
		sender.Uploads = slices.Insert(sender.Uploads, 0, first) // A receipt names the upload that comes first.
	}
	p.describeTry(sender)
	return sender
}

// PutOffRefusal asks for a batch again that looks like a repeat, and reports whether it has. The equal batch may be another
// thread's or job's, whose answer is on its way. After a few pauses that answer counts as lost.
func (p Process) PutOffRefusal() (answered bool, _ error) {
	const tries, pause = 9, 200 * time.Millisecond // the Rust client follows ten redirects
	if len(p.Request.URL.Query()[seenParameter]) >= tries {
		return false, nil
	}
	if err := clock.Sleep(p.Request.Context(), pause); err != nil {
		return true, err
	}
	return true, p.AskAgain(p.lastCommand())
}

// NoteBatch records that the process has received a batch's answer, with this receipt, and reports whether that took a cookie.
// The client keeps the cookie even if the body is then cut off, and would send the batch again. So such an answer should have none.
func (p Process) NoteBatch(batch catalog.SHA256, receipt committing.ShortID) (inCookie bool) {
	if !p.keepsBatchSteps() {
		return false
	}
	p.deleteCookies(p.awaitedCookie(batch))
	p.addStep(p.lastCommand()+1, uint64(receipt), heardValue)
	return true
}
