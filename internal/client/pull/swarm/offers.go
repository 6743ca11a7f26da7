package swarm

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"
)

// offers lists the parts that a session can serve, in the order in which it got them.
type offers struct {
	mu     sync.Mutex
	listed []bool
	list   []int
	more   chan struct{} // closed when the list grows
}

func (o *offers) add(parts ...int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, i := range parts {
		if !o.listed[i] {
			o.listed[i] = true
			o.list = append(o.list, i)
			if o.more != nil {
				close(o.more)
				o.more = nil
			}
		}
	}
}

// since returns the parts after the first n, and a channel that is closed when there are more.
func (o *offers) since(n int) (batch []int, more <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.more == nil {
		o.more = make(chan struct{})
	}
	return o.list[n:], o.more
}

var errMalformed = errors.New("the peer's offers are malformed")

// appendBatch encodes a batch of offers as varints: the number of parts, and then the index of each.
func appendBatch(b []byte, batch []int) []byte {
	b = binary.AppendUvarint(b, uint64(len(batch)))
	for _, i := range batch {
		b = binary.AppendUvarint(b, uint64(i))
	}
	return b
}

// readBatch reads what appendBatch wrote: at most room numbers, each below limit.
func readBatch(in io.ByteReader, room, limit int) ([]int, error) {
	count, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	if count > uint64(room) {
		return nil, errMalformed
	}
	batch := make([]int, count)
	for n := range batch {
		i, err := binary.ReadUvarint(in)
		if err != nil || i >= uint64(limit) {
			return nil, errMalformed
		}
		batch[n] = int(i)
	}
	return batch, nil
}
