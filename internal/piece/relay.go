package piece

import (
	"context"
	"errors"
	"io"

	"granary/internal/catalog"
	"granary/internal/rpc"
)

// Relay lets a store pass a staged copy on to the next stager while it arrives.
type Relay struct {
	Client Client
	Peer   func(catalog.NodeID) (rpc.Peer, bool)
}

// SetRelay must be called before the store serves.
func (s *Store) SetRelay(r Relay) { s.relay = r }

// putAndPass stores body and passes it on to p.Then. It succeeds only if all of them have synced it.
func (s *Store) putAndPass(ctx context.Context, p Put, body io.Reader) (Receipt, error) {
	if len(p.Then) == 0 || s.relay.Peer == nil {
		return s.Put(p, body)
	}
	peer, ok := s.relay.Peer(p.Then[0])
	if !ok {
		return Receipt{}, errors.New("the next stager is unknown")
	}
	p.Then = p.Then[1:]
	next, err := s.relay.Client.Create(ctx, peer, p, nil)
	if err != nil {
		return Receipt{}, err
	}
	defer next.Abort()
	pass := &passing{Reader: io.TeeReader(body, next), next: next, ended: make(chan struct{})}
	receipt, err := s.Put(p, pass)
	if err != nil {
		return receipt, err
	}
	<-pass.ended
	receipt.Then = append([]uint64{pass.receipt.Boot}, pass.receipt.Then...)
	return receipt, pass.err
}

// passing commits the next copy as soon as the body ends, so that all the stagers sync at once.
type passing struct {
	io.Reader
	next      *Upload
	committed bool
	ended     chan struct{}
	receipt   Receipt
	err       error
}

func (p *passing) Read(b []byte) (int, error) {
	n, err := p.Reader.Read(b[:min(len(b), smallBlock)])
	if errors.Is(err, io.EOF) && !p.committed {
		p.committed = true
		go func() {
			defer close(p.ended)
			p.receipt, p.err = p.next.Commit()
		}()
	}
	return n, err
}
