package pinning

// This file gives a bucket's batch the steps that uploads.go gives a commit.
//
// A batch has no preupload that could leave a cookie. So the stock client is redirected to send it again, and that
// answer sets the cookie. It names no path, since a repeat gets one too, which must not make it look new.
//
// The library takes a redirect that it does not follow for success. So a program whose HTTP client lacks the library's hook gets
// none, and its batches land as they come. One with the hook may not follow them either. Until a process has followed one, its
// batch is judged at the first try, and is redirected only once it has landed. If that try may be late and undo anybody's change
// (see buckets/firsttries.go), it gets a 429, which the library repeats after a second.
//
// Other threads' steps can push that cookie out while the batch waits for its answer. So until an answer comes, a second cookie,
// which is named after the batch's changes, has the name of its first step.

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/clock"
	"granary/internal/gateway/api"
)

// awaitedPrefix starts the cookies of batches that have had no answer yet.
const awaitedPrefix, maxAwaited = "gr_batch_", 48

const (
	// followsCookie marks a process that has followed a batch's redirect.
	followsCookie = "gr_follows"
	// retryPrefix starts the cookies of batches whose last try got a 429. The note is the last command at that time.
	retryPrefix, maxRetries = "gr_retry_", 16
	// landedParameter carries the receipt of a batch that has landed, in the URL to which its client is sent on.
	landedParameter = "landed"
)

// Batch is one try of a process's batch.
type Batch struct {
	Process
	digest    catalog.SHA256
	firstStep string // the name of that cookie
}

// Batch returns the try that this request is of the batch with the digest.
func (p Process) Batch(digest catalog.SHA256) *Batch {
	b := &Batch{Process: p, digest: digest}
	b.firstStep = p.noteIn(b.awaitedCookie())
	return b
}

func (b *Batch) awaitedCookie() string { return b.cookieName(awaitedPrefix, b.digest.String()) }

func (b *Batch) retryCookie() string { return b.cookieName(retryPrefix, b.digest.String()) }

// keepsBatchSteps reports whether the process gets cookies and redirects for its batches.
func (p Process) keepsBatchSteps() bool {
	client, stock := api.Stock(p.Request)
	return stock && !client.OwnHTTPClient
}

func (b *Batch) wasRedirected() bool { return b.Request.URL.Query().Has(seenParameter) }

// mayStopAtRedirect reports whether the process might take a redirect for success.
func (b *Batch) mayStopAtRedirect() bool {
	return b.keepsBatchSteps() && !b.wasRedirected() && !b.hasCookie(followsCookie)
}

// IsFirstTry reports whether the request is to be judged although nothing shows that its client still waits.
func (b *Batch) IsFirstTry() bool { return b.mayStopAtRedirect() && !b.hasCookie(b.retryCookie()) }

// Landed returns the batch's receipt if this request only follows ShowLanded's redirect.
func (b *Batch) Landed() (receipt committing.ShortID, landed bool) {
	id, err := strconv.ParseUint(b.Request.URL.Query().Get(landedParameter), 10, 32)
	return committing.ShortID(id), err == nil && b.keepsBatchSteps()
}

// Begin sets the cookies of a first try. It reports whether it has answered that too.
func (b *Batch) Begin() (answered bool, _ error) {
	if !b.keepsBatchSteps() || b.wasRedirected() {
		return false, nil
	}
	if b.hasCookie(b.retryCookie()) {
		b.deleteCookies(b.retryCookie())
	}
	step := b.addUploadStep(b.branchKey() + ".")
	if b.firstStep == "" {
		b.firstStep = step
		b.remember(awaitedPrefix, maxAwaited, b.awaitedCookie(), step)
	}
	if b.mayStopAtRedirect() {
		return false, nil
	}
	return true, b.AskAgain(b.lastCommand())
}

// Sender describes the process. It returns nil for a client that is not known.
func (b *Batch) Sender() (sender *committing.Sender) {
	if !b.keepsBatchSteps() && !b.isRust() {
		return nil
	}
	sender = b.describeSteps("")
	var first committing.Upload
	if _, err := fmt.Sscanf(b.firstStep, b.stepPrefix()+"%x_%x", &first.Began, &first.ID); err == nil {
		sender.Uploads = slices.Insert(sender.Uploads, 0, first) // A receipt names the upload that comes first.
	}
	if b.mayStopAtRedirect() {
		sender.Seen = b.lastSeen()
	}
	b.describeTry(sender)
	return sender
}

// lastSeen is the newest command that the process's cookies show to have run before it sent the request.
func (b *Batch) lastSeen() uint64 {
	seen, _ := strconv.ParseUint(b.noteIn(b.retryCookie()), 10, 64)
	for _, s := range b.steps() {
		seen = max(seen, s.command)
	}
	for _, cookie := range b.cookiesStarting(sourcePrefix) {
		seen = max(seen, parseListing(noteOf(cookie)).seen.Command)
	}
	return seen
}

// Confirm is AskAgain for a batch. A second 429 is no use: a busy writer of the same path would overtake every try that has waited a second.
func (b *Batch) Confirm(seen uint64) error {
	if b.askToRetry() {
		return nil
	}
	return b.AskAgain(seen)
}

// askToRetry answers a batch's first try with a status that the library repeats. It reports false for any other try.
func (b *Batch) askToRetry() (answered bool) {
	if !b.IsFirstTry() {
		return false
	}
	b.remember(retryPrefix, maxRetries, b.retryCookie(), strconv.FormatUint(b.lastCommand(), 10))
	b.W.WriteHeader(http.StatusTooManyRequests)
	return true
}

// PutOffRefusal asks for a batch again that looks like a repeat, and reports whether it has. The equal batch may be another
// thread's or job's, whose answer is on its way. After a few pauses that answer counts as lost.
func (b *Batch) PutOffRefusal() (answered bool, _ error) {
	const tries, pause = 9, 200 * time.Millisecond // the Rust client follows ten redirects
	if b.mayStopAtRedirect() {
		return b.askToRetry(), nil
	} else if len(b.Request.URL.Query()[seenParameter]) >= tries {
		return false, nil
	}
	if err := clock.Sleep(b.Request.Context(), pause); err != nil {
		return true, err
	}
	return true, b.AskAgain(b.lastCommand())
}

// ShowLanded redirects a batch that has landed without a redirect, and reports whether it has. Its answer counts as missed until the client comes back.
func (b *Batch) ShowLanded(receipt committing.ShortID) (answered bool, _ error) {
	if !b.mayStopAtRedirect() {
		return false, nil
	}
	return true, b.redirect(url.Values{landedParameter: {fmt.Sprint(receipt)}}, b.lastCommand())
}

// NoteAnswer records that the process has received the batch's answer, with this receipt, and reports whether that took a cookie.
// The client keeps the cookie even if the body is then cut off, and would send the batch again. So such an answer should have none.
func (b *Batch) NoteAnswer(receipt committing.ShortID) (inCookie bool) {
	if !b.keepsBatchSteps() {
		return false
	}
	if b.wasRedirected() && !b.hasCookie(followsCookie) {
		b.setUploadCookie(followsCookie, "1", 0)
	}
	b.deleteCookies(b.awaitedCookie())
	b.addStep(b.lastCommand()+1, uint64(receipt), heardValue)
	return true
}
