package tlsrecord

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/aesgcm"
	"granary/internal/pool"
)

// recordsPerWrite is the most records in one system call. That is a little over 256 KiB, as nodes write at a time, and
// it still fits in a core's cache beside the bytes that it was made from.
const recordsPerWrite = 18

var (
	longWrites  pool.Of[[recordsPerWrite * maxRecord]byte]
	shortWrites pool.Of[[2 * maxRecord]byte]
)

type writer struct {
	sync.Mutex
	keys
	updateAsked atomic.Bool // the other end wants a new key before any more data
	err         error       // a write that fails may have cut a record, so none can follow it
}

func (c *Conn) Write(p []byte) (int, error) {
	if err := c.WriteAll(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// WriteAll sends the parts in order, with as few system calls as if they were one.
func (c *Conn) WriteAll(parts ...[]byte) error {
	if err := c.ready(); err != nil {
		return err
	}
	if c.standard != nil {
		_, err := c.standard.Write(slices.Concat(parts...))
		return err
	}
	var batch []byte
	if slices.ContainsFunc(parts, func(p []byte) bool { return len(p) > maxContent }) {
		buffer := longWrites.Get()
		defer longWrites.Put(buffer)
		batch = buffer[:0]
	} else {
		buffer := shortWrites.Get()
		defer shortWrites.Put(buffer)
		batch = buffer[:0]
	}
	w := &c.out
	w.Lock()
	defer w.Unlock()
	send := func() {
		if w.err == nil && len(batch) > 0 {
			_, w.err = c.Conn.Write(batch)
		}
		batch = batch[:0]
	}
	for _, part := range parts {
		for content := range slices.Chunk(part, maxContent) {
			if cap(batch)-len(batch) < len(keyUpdate)+len(content)+2*overhead {
				send()
			}
			if w.records >= recordsPerKey || w.updateAsked.CompareAndSwap(true, false) {
				batch = w.seal(batch, handshake, []byte(keyUpdate))
				w.update()
			}
			batch = w.seal(batch, applicationData, content)
		}
	}
	send()
	return w.err
}

// seal appends a record to batch.
func (w *writer) seal(batch []byte, kind byte, content []byte) []byte {
	batch = binary.BigEndian.AppendUint16(append(batch, applicationData, 3, 3), uint16(len(content)+1+aesgcm.TagLen))
	return w.key.Seal(batch, w.nextNonce(), batch[len(batch)-headerLen:], content, kind)
}
