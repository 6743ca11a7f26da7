package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/rpc"
)

// The machine's state travels as frames: a length, a CRC-32C and a body. The
// first holds the state's version and the last is empty. The others hold keys
// and values in order, each after its length.
const (
	frameTarget = 1 << 20
	maxFrame    = frameTarget + 2*MaxCommand
	tableSize   = 64 << 20
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errMalformed = errors.New("malformed copy of the catalog")
)

func writeFrame(w io.Writer, body []byte) error {
	head := binary.BigEndian.AppendUint32(nil, uint32(len(body)))
	head = binary.BigEndian.AppendUint32(head, crc32.Checksum(body, castagnoli))
	if _, err := w.Write(head); err != nil || len(body) == 0 {
		return err
	}
	_, err := w.Write(body)
	return err
}

// readFrame reuses buf.
func readFrame(r io.Reader, buf []byte) ([]byte, error) {
	var head [8]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(head[:]))
	if size > maxFrame {
		return nil, errMalformed
	}
	buf = slices.Grow(buf[:0], size)[:size]
	if _, err := io.ReadFull(r, buf); err != nil {
		return nil, err
	}
	if crc32.Checksum(buf, castagnoli) != binary.BigEndian.Uint32(head[4:]) {
		return nil, errMalformed
	}
	return buf, nil
}

// WriteState streams the machine's keys from a View.
func WriteState(w io.Writer, r pebble.Reader) error {
	var version byte
	if err := get(r, keyVersion, &version); err != nil {
		return err
	}
	if err := writeFrame(w, []byte{version}); err != nil {
		return err
	}
	var frame []byte
	err := scan(r, keyMachine, nil, func(key, value []byte) (err error) {
		frame = append(binary.AppendUvarint(frame, uint64(len(key))), key...)
		frame = append(binary.AppendUvarint(frame, uint64(len(value))), value...)
		if len(frame) >= frameTarget {
			err, frame = writeFrame(w, frame), frame[:0]
		}
		return err
	})
	if err == nil && len(frame) > 0 {
		err = writeFrame(w, frame)
	}
	if err != nil {
		return err
	}
	return writeFrame(w, nil)
}

// Rows calls visit with each of the machine's keys, in order. A copy of the state
// first gives keyVersion, with the version as one byte.
type Rows func(visit func(key, value []byte) error) error

// ReadState reads what WriteState wrote.
func ReadState(r io.Reader) Rows {
	return func(visit func(key, value []byte) error) error { return readState(r, visit) }
}

func readState(r io.Reader, visit func(key, value []byte) error) error {
	frame, err := readFrame(r, nil)
	if err != nil {
		return err
	}
	if len(frame) != 1 || frame[0] == 0 || frame[0] > rpc.Supported {
		return errFormat
	}
	if err := visit(keyVersion, frame); err != nil {
		return err
	}
	for {
		if frame, err = readFrame(r, frame); err != nil || len(frame) == 0 {
			return err
		}
		for rest := frame; len(rest) > 0; {
			var pair [2][]byte
			for i := range pair {
				size, n := binary.Uvarint(rest)
				if n <= 0 || size > uint64(len(rest)-n) {
					return errMalformed
				}
				pair[i], rest = rest[n:n+int(size)], rest[n+int(size):]
			}
			if len(pair[0]) == 0 || pair[0][0] < keyMachine[0] {
				return errMalformed
			}
			if err := visit(pair[0], pair[1]); err != nil {
				return err
			}
		}
	}
}

// tables writes sorted keys into files that Pebble can take over as they are.
type tables struct {
	opts  *pebble.Options
	dir   string
	paths []string
	w     *sstable.Writer
	size  int

	version int // of the state
}

func (t *tables) fill(rows Rows) error {
	if err := t.opts.FS.MkdirAll(t.dir, 0o700); err != nil {
		return err
	}
	err := rows(func(key, value []byte) error {
		if slices.Equal(key, keyVersion) {
			t.version = int(value[0])
			return nil
		}
		return t.add(key, value)
	})
	return errors.Join(err, t.finish())
}

func (t *tables) add(key, value []byte) error {
	if t.w == nil {
		path := t.opts.FS.PathJoin(t.dir, fmt.Sprintf("%d.sst", len(t.paths)))
		f, err := t.opts.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		t.paths, t.size = append(t.paths, path), 0
		t.w = sstable.NewWriter(objstorageprovider.NewFileWritable(f), t.opts.MakeWriterOptions(6, t.opts.FormatMajorVersion.MaxTableFormat()))
	}
	if err := t.w.Set(key, value); err != nil {
		return err
	}
	t.size += len(key) + len(value)
	if t.size >= tableSize {
		return t.finish()
	}
	return nil
}

// finish syncs and closes the current file.
func (t *tables) finish() error {
	w := t.w
	t.w = nil
	if w == nil {
		return nil
	}
	return w.Close()
}

func (t *tables) discard() {
	_ = t.finish()
	_ = t.opts.FS.RemoveAll(t.dir)
}
