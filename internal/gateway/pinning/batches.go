package pinning

// This file gives a bucket's batch the steps that uploads.go gives a commit.
//
// A batch has no preupload that could leave a cookie. So the stock client is always asked to send it again, and that
// answer sets the cookie. It names no path, since a repeat gets one too, which must not make it look new.

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/clock"
)

// BeginBatch answers the first try of a batch, and reports whether it has.
func (p Process) BeginBatch() (answered bool, _ error) {
	if !p.keepsSteps() || !p.Cluster.Has(catalog.BatchesLandOnce) || p.Request.URL.Query().Has(seenParameter) {
		return false, nil
	}
	p.addUploadStep(p.branchKey() + ".")
	return true, p.AskAgain(p.lastCommand())
}

// BatchSender describes the process for a batch. It returns nil for a client that is not known.
func (p Process) BatchSender() (sender *committing.Sender) {
	if !p.Cluster.Has(catalog.BatchesLandOnce) || !p.keepsSteps() && !p.isRust() {
		return nil
	}
	sender = p.describeSteps("")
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

// NoteBatch records that the process has received the answer with this receipt.
func (p Process) NoteBatch(receipt committing.ShortID) {
	if p.keepsSteps() {
		p.addStep(p.lastCommand()+1, uint64(receipt), heardValue)
	}
}
