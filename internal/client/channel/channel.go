// Package channel exchanges messages with the Python package, over a Unix stream socket.
//
// A message is its length in four bytes, lowest first, and then that much JSON. Open files may travel with its first byte.
// python/src/granary/_process.py is the other end.
package channel

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// MaxFiles is how many files Linux lets one message carry.
	MaxFiles = 253
	maxSize  = 256 << 20
)

// Channel is one end. Any goroutine may send, and one at a time may receive.
type Channel struct {
	conn    *net.UnixConn
	sending sync.Mutex
}

func New(conn *net.UnixConn) *Channel { return &Channel{conn: conn} }

// FromStdin returns the channel to the Python process that started this one.
func FromStdin() (*Channel, error) {
	conn, _ := net.FileConn(os.Stdin)
	socket, ok := conn.(*net.UnixConn)
	if !ok {
		return nil, errors.New("this command is for the Python package to run, with a socket as its standard input")
	}
	return New(socket), nil
}

func (c *Channel) Close() error { return c.conn.Close() }

// Send gives the other side the message, and copies of the files.
func (c *Channel) Send(message any, files ...*os.File) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	var rights []byte
	if len(files) > 0 {
		descriptors := make([]int, len(files))
		for i, f := range files {
			descriptors[i] = int(f.Fd())
		}
		rights = unix.UnixRights(descriptors...)
	}
	framed := append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...)
	c.sending.Lock()
	defer c.sending.Unlock()
	sent, _, err := c.conn.WriteMsgUnix(framed, rights, nil)
	if err == nil && sent < len(framed) {
		_, err = c.conn.Write(framed[sent:])
	}
	return err
}

// Receive waits for a message, and returns the files that came with it, which the caller must close.
// The error is io.EOF if the other side has closed its end, or has died.
func (c *Channel) Receive(message any) ([]*os.File, error) {
	var length [4]byte
	control := make([]byte, unix.CmsgSpace(4*MaxFiles))
	n, controlSize, flags, _, err := c.conn.ReadMsgUnix(length[:], control)
	files := filesIn(control[:max(controlSize, 0)])
	if err == nil && flags&unix.MSG_CTRUNC != 0 {
		err = errors.New("this process has too many open files to take more")
	}
	if err == nil {
		_, err = io.ReadFull(c.conn, length[n:])
	}
	if err == nil {
		err = c.readBody(binary.LittleEndian.Uint32(length[:]), message)
	}
	if err == nil {
		return files, nil
	}
	for _, f := range files {
		f.Close()
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, unix.ECONNRESET) {
		err = io.EOF
	}
	return nil, err
}

func (c *Channel) readBody(size uint32, message any) error {
	if size > maxSize {
		return fmt.Errorf("a message has %d bytes, and the most is %d", size, maxSize)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(c.conn, body); err != nil {
		return err
	}
	return json.Unmarshal(body, message)
}

func filesIn(control []byte) (files []*os.File) {
	messages, _ := unix.ParseSocketControlMessage(control) // the kernel wrote it
	for _, m := range messages {
		descriptors, _ := unix.ParseUnixRights(&m)
		for _, descriptor := range descriptors {
			files = append(files, os.NewFile(uintptr(descriptor), "a file from Python"))
		}
	}
	return files
}
