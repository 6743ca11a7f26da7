package piece

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"granary/internal/rpc"
)

// A disk's error in the middle of a GET can only cut the answer short, which looks like a fault of the network. So the
// client then sends a HEAD for the rest, and the store answers that by reading where the GET stopped.

const (
	triedLen    = 64 << 10 // how much a HEAD reads
	explainTime = 2 * time.Second
)

// unreadable turns the error of opening or reading a piece into ErrUnreadable, if the disk is to blame. When the
// whole disk has failed it blames no piece, so that all count again if the disk comes back before the node is lost.
func (s *Store) unreadable(err error) error {
	if !blamesDisk(err) {
		return err
	}
	s.noteFailure(err)
	if failure := s.diskFailure(); failure != nil {
		return failure
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}

// tryPiece reads the start of the range that a HEAD names.
func (s *Store) tryPiece(r *http.Request, name Name) error {
	first, last, _ := rangeOf(r)
	f, err := s.fs.Open(s.path(name))
	if err == nil {
		defer f.Close()
		_, err = io.CopyN(io.Discard, io.NewSectionReader(f, max(first, 0), last-first+1), triedLen)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return s.unreadable(err)
}

// explainedBody is the body of a GET. If it is cut short because the node cannot read the piece, it fails with
// ErrUnreadable.
type explainedBody struct {
	io.ReadCloser
	ctx      context.Context
	client   Client
	peer     rpc.Peer
	name     Name
	off, end int64 // what has yet to arrive
}

func (b *explainedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.off += int64(n)
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		return n, err
	}
	ctx, cancel := context.WithTimeout(b.ctx, explainTime)
	defer cancel()
	resp, why := b.client.askFor(ctx, http.MethodHead, b.peer, b.name, b.off, b.end-b.off)
	if why == nil {
		resp.Body.Close()
	} else if errors.Is(why, ErrUnreadable) {
		err = why
	}
	return n, err
}
