package rpc

import (
	"context"
	"errors"
	"io"
	"sync"
)

// PushBody is a request body that is written instead of read. For a chunked body, net/http calls WriteTo with the
// connection. Writing there directly saves a copy, and seven of every eight system calls.
type PushBody struct {
	ctx   context.Context
	write func(context.Context, io.Writer) error
	mu    sync.Mutex // locked while write runs
	whole bool
}

// NewPushBody returns the body for a request of that context, whose ContentLength must be -1.
func NewPushBody(ctx context.Context, write func(context.Context, io.Writer) error) *PushBody {
	return &PushBody{ctx: ctx, write: write}
}

// WriteTo implements io.WriterTo.
func (b *PushBody) WriteTo(w io.Writer) (int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	err := b.ctx.Err()
	if err == nil {
		err = b.write(b.ctx, w)
	}
	b.whole = err == nil
	return 0, err
}

func (b *PushBody) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// Finish waits for write to return if it is running, and reports whether it succeeded. ctx must have ended, so that
// write cannot start later.
func (b *PushBody) Finish() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.whole
}
