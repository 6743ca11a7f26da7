package tlsrecord

import (
	"errors"
	"io"

	"granary/internal/pool"
)

// inbox has the bytes that were read from the socket and not yet used. Most connections are idle, and wait in a Read.
// So each has only a small buffer of its own, and borrows a larger one while records are flowing.
type inbox struct {
	from     io.Reader
	unread   []byte
	own      [2 << 10]byte
	borrowed []byte
}

const (
	shortRead = 2 * maxRecord
	longRead  = 9 * maxRecord
)

var (
	shortReads pool.Of[[shortRead]byte]
	longReads  pool.Of[[longRead]byte]
)

// await reads until at least need bytes are unread, which must be at most maxRecord. wanted is how much the caller has
// room for. Any earlier slice of unread is void afterwards.
func (b *inbox) await(need, wanted int) error {
	if len(b.unread) >= need {
		return nil
	}
	var buffer []byte
	switch old := b.borrowed; {
	case wanted >= maxContent && len(old) != longRead:
		b.borrowed = longReads.Get()[:]
		buffer = b.borrowed
		defer giveBack(old)
	case wanted < maxContent && len(b.unread) == 0:
		buffer, b.borrowed = b.own[:], nil
		giveBack(old)
	case old != nil:
		buffer = old
	case need <= len(b.own):
		buffer = b.own[:]
	default:
		b.borrowed = shortReads.Get()[:]
		buffer = b.borrowed
	}
	have := copy(buffer, b.unread)
	n, err := io.ReadAtLeast(b.from, buffer[have:], need-have)
	b.unread = buffer[:have+n]
	if errors.Is(err, io.EOF) && have > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

func giveBack(buffer []byte) {
	switch len(buffer) {
	case shortRead:
		shortReads.Put((*[shortRead]byte)(buffer))
	case longRead:
		longReads.Put((*[longRead]byte)(buffer))
	}
}
