package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/consensus"
	"granary/internal/shardio"
)

// reader returns a reader of shards that needs no control node. It uses those of the hosts that have answered.
func (s *claims) reader(hosts []storage.Node) *shardio.Fleet {
	var members []remote.Member
	for _, n := range hosts {
		members = append(members, remote.Member{Node: n, Up: s.asked[n.Name]})
	}
	roster := remote.NewRoster(members, storage.Shards)
	return shardio.NewWithRoster(s.store.RPC, func() *remote.Roster { return roster })
}

var errUnread = errors.New("the backup cannot be read")

// rows streams a backup's rows, and calls progress as each segment has been read. The caller must call stop.
func (s *claims) rows(ctx context.Context, hosts segmentReader, x index, progress func(part int)) (_ consensus.Rows, stop func()) {
	state, w := io.Pipe()
	var download sync.WaitGroup
	download.Go(func() {
		defer w.Close()
		buf := make([]byte, min(x.Bytes, segmentSize))
		for i := range x.Segments {
			data, err := s.read(ctx, hosts, x, i, buf)
			if err != nil {
				w.CloseWithError(fmt.Errorf("%w: part %d: %w", errUnread, i+1, err))
				return
			}
			progress(i + 1)
			if _, err := w.Write(data); err != nil {
				return
			}
		}
	})
	return consensus.ReadState(state), func() { state.Close(); download.Wait() }
}

// segmentReader reads a generation from its shards.
type segmentReader interface {
	Read(ctx context.Context, g storage.Generation, off int64, dst []byte, ready func(int)) ([]storage.Location, error)
}

// read returns a segment's checked bytes in buf. While reads find damaged shards, it tries again with other
// hosts. Every other try takes any claimants, in case the hosts that first took the shards are the ones that fail.
func (s *claims) read(ctx context.Context, hosts segmentReader, x index, segment int, buf []byte) ([]byte, error) {
	data := buf[:x.Segments[segment].Ref.BodyLen]
	locate, other := s.locate, s.asWritten
	return data, persist(ctx, func() error {
		locate, other = other, locate
		for {
			damaged, err := hosts.Read(ctx, locate(x, segment), 0, data, nil)
			if err == nil && segment < len(x.Sums) && sha256.Sum256(data) != x.Sums[segment] {
				err = errors.New("the shards do not make what was backed up")
			}
			s.disbelieve(damaged)
			if err == nil || len(damaged) == 0 {
				return err
			}
		}
	})
}
