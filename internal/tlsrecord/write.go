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

// Each buffer also has room for a key update.
var (
	longWrites  pool.Of[[recordsPerWrite*maxRecord + overhead + len(keyUpdate)]byte]
	shortWrites pool.Of[[maxRecord + overhead + len(keyUpdate)]byte]
)

type writer struct {
	sync.Mutex
	keys
	updateAsked atomic.Bool // the other end wants a new key before any more data
	err         error       // a write that fails may have cut a record, so none can follow it
}

// Write sends p in batches of records, with one system call for each batch.
func (c *Conn) Write(p []byte) (sent int, _ error) {
	if err := c.ready(); err != nil {
		return 0, err
	}
	if c.standard != nil {
		return c.standard.Write(p)
	}
	w := &c.out
	w.Lock()
	defer w.Unlock()
	var room []byte
	if len(p) > maxContent {
		buffer := longWrites.Get()
		defer longWrites.Put(buffer)
		room = buffer[:0]
	} else {
		buffer := shortWrites.Get()
		defer shortWrites.Put(buffer)
		room = buffer[:0]
	}
	for w.err == nil && sent < len(p) {
		part := p[sent:min(sent+recordsPerWrite*maxContent, len(p))]
		_, w.err = c.Conn.Write(w.sealBatch(room, part))
		if w.err == nil {
			sent += len(part)
		}
	}
	return sent, w.err
}

// sealBatch appends the records of data to batch. It changes the key first if that is due.
func (w *writer) sealBatch(batch, data []byte) []byte {
	if asked := w.updateAsked.Swap(false); asked || w.records+recordsPerWrite >= recordsPerKey {
		batch = w.seal(batch, handshake, []byte(keyUpdate))
		w.update()
	}
	for content := range slices.Chunk(data, maxContent) {
		batch = w.seal(batch, applicationData, content)
	}
	return batch
}

// seal appends a record to batch.
func (w *writer) seal(batch []byte, kind byte, content []byte) []byte {
	batch = binary.BigEndian.AppendUint16(append(batch, applicationData, 3, 3), uint16(len(content)+1+aesgcm.TagLen))
	return w.key.Seal(batch, w.nextNonce(), batch[len(batch)-headerLen:], content, kind)
}
