package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"sync"

	"granary/internal/aesgcm"
)

// maxEmptyRecords is how many records in a row may bring no data. More could keep a Read busy for ever.
const maxEmptyRecords = 16

var errMalformed = errors.New("tls: the other end sent a record that makes no sense")

type reader struct {
	sync.Mutex
	keys
	raw    inbox
	opened []byte // content that has not been read yet; it lies in the inbox's buffer
	empty  int    // how many records in a row have brought no data
	err    error  // a wrong record, or the other end's alert, is final
}

// Read waits for one record, and also takes any others that have arrived whole. If a deadline ends it, it loses
// nothing.
func (c *Conn) Read(p []byte) (n int, _ error) {
	if err := c.ready(); err != nil {
		return 0, err
	}
	if c.standard != nil {
		return c.standard.Read(p)
	}
	r := &c.in
	r.Lock()
	defer r.Unlock()
	for n < len(p) {
		if len(r.opened) > 0 {
			copied := copy(p[n:], r.opened)
			n, r.opened = n+copied, r.opened[copied:]
			continue
		}
		r.opened = nil // even an empty slice would keep the buffer in memory
		need := headerLen
		if r.err == nil && len(r.raw.unread) >= headerLen {
			need = recordLen(r.raw.unread)
			if r.raw.unread[0] != applicationData || need < overhead || need > maxRecord {
				c.endReading(errMalformed)
			}
		}
		switch {
		case r.err == nil && len(r.raw.unread) >= need:
			direct, err := c.open(need, p[n:])
			n += direct
			if err != nil {
				c.endReading(err)
			}
		case n > 0:
			return n, nil
		case r.err != nil:
			return 0, r.err
		default:
			if err := r.raw.await(need, len(p)); err != nil {
				return 0, err
			}
		}
	}
	return n, nil
}

// endReading makes err the outcome of every later Read. Unless the other end has only finished, it also closes the
// connection, as section 6.2 requires.
func (c *Conn) endReading(err error) {
	c.in.err = err
	if !errors.Is(err, io.EOF) {
		c.Close()
	}
}

// open takes a record of that length from the inbox. If its data fits in p, it decrypts it there and returns its
// length. Otherwise it leaves it in the reader's opened.
func (c *Conn) open(length int, p []byte) (direct int, _ error) {
	r := &c.in
	header, sealed := r.raw.unread[:headerLen], r.raw.unread[headerLen:length]
	r.raw.unread = r.raw.unread[length:]
	plain := sealed[:len(sealed)-aesgcm.TagLen]
	fits := len(plain) <= len(p)
	if fits {
		plain = p[:len(plain)]
	}
	if err := r.key.Open(plain, r.nextNonce(), header, sealed); err != nil {
		return 0, fmt.Errorf("tls: %w", err)
	}
	plain = bytes.TrimRight(plain, "\x00")
	if len(plain) == 0 {
		return 0, errMalformed
	}
	content, kind := plain[:len(plain)-1], plain[len(plain)-1]
	if kind != applicationData || len(content) == 0 {
		return 0, c.obey(kind, content)
	}
	r.empty = 0
	if fits {
		return len(content), nil
	}
	r.opened = content
	return 0, nil
}

// obey acts on a record that brings no data.
func (c *Conn) obey(kind byte, content []byte) error {
	const closeNotify = 0
	c.in.empty++
	switch text := string(content); {
	case c.in.empty > maxEmptyRecords:
	case kind == applicationData:
		return nil
	case kind == handshake && (text == keyUpdate || text == keyUpdateAndBack):
		c.in.update()
		if text == keyUpdateAndBack {
			c.out.updateAsked.Store(true)
		}
		return nil
	case kind == alert && len(content) == 2 && content[1] == closeNotify:
		return io.EOF
	case kind == alert && len(content) == 2:
		return fmt.Errorf("the other end says: %w", tls.AlertError(content[1]))
	}
	return errMalformed
}
