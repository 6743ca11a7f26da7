package rpc

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"
)

// idleLimit is how long a callee waits for a caller to send or take more bytes. A frozen caller closes no connection, and
// would otherwise keep the callee's memory for good.
const idleLimit = 20 * time.Second

// idleBody is a request's body whose reads fail once the caller has been silent for idleLimit.
type idleBody struct {
	body    io.Reader
	control *http.ResponseController
	stalled error
}

func newIdleBody(w http.ResponseWriter, r *http.Request) *idleBody {
	return &idleBody{body: r.Body, control: http.NewResponseController(w)}
}

func (b *idleBody) Read(p []byte) (int, error) {
	if b.stalled != nil {
		return 0, b.stalled
	}
	_ = b.control.SetReadDeadline(time.Now().Add(idleLimit)) // fails only where there is no socket
	n, err := b.body.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		b.stalled = err
	} else {
		_ = b.control.SetReadDeadline(time.Time{}) // net/http goes on reading after the body, and would end the request
	}
	return n, err
}

// abortIfStalled breaks the connection. The callee may have been the one that froze, and a caller takes a refusal as final.
func (b *idleBody) abortIfStalled() {
	if b.stalled != nil {
		panic(http.ErrAbortHandler)
	}
}

// idleWriter writes a reply, and fails once the caller has taken none of it for idleLimit.
type idleWriter struct{ http.ResponseWriter }

func (w idleWriter) Write(p []byte) (written int, err error) {
	const step = 64 << 10
	control := http.NewResponseController(w.ResponseWriter)
	for written < len(p) && err == nil {
		_ = control.SetWriteDeadline(time.Now().Add(idleLimit)) // fails only where there is no socket
		var n int
		n, err = w.ResponseWriter.Write(p[written:min(written+step, len(p))])
		written += n
	}
	return written, err
}
