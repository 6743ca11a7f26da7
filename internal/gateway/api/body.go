package api

import (
	"io"
	"net/http"
	"time"
)

// An upload holds memory while it is read, so it must keep moving: each
// stretch of this many bytes has this long to arrive.
const (
	bodyStretch = 256 << 10
	bodyPatient = time.Minute
)

// Body is r.Body, failing if the client all but stops sending. Time that the
// handler spends between reads is not counted against the client.
func Body(w http.ResponseWriter, r *http.Request) io.Reader {
	return &movingBody{body: r.Body, control: http.NewResponseController(w), left: bodyPatient}
}

type movingBody struct {
	body    io.Reader
	control *http.ResponseController
	read    int
	left    time.Duration
}

func (b *movingBody) Read(p []byte) (int, error) {
	start := time.Now()
	_ = b.control.SetReadDeadline(start.Add(b.left)) // fails only where there is no socket
	n, err := b.body.Read(p)
	// After the body the server reads on, to notice a client that leaves. That read must not time out.
	if err == nil || err == io.EOF {
		_ = b.control.SetReadDeadline(time.Time{})
	}
	if b.read, b.left = b.read+n, b.left-time.Since(start); b.read >= bodyStretch {
		b.read, b.left = 0, bodyPatient
	}
	return n, err
}
