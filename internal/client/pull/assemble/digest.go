package assemble

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"os"

	"granary/internal/client/pull/spare"
	"granary/internal/crc32c"
	"granary/internal/filemap"
	"granary/internal/format/recipe"
	"granary/internal/linux"
	"granary/internal/pool"
	"granary/internal/sha256lanes"
)

const (
	readLen    = 512 << 10
	writeEvery = 16 << 20
	// mostAhead is how many blocks of a spare may wait to be hashed. The more files have some, the more lanes are filled.
	mostAhead = 64
)

var blockBuffers pool.Of[[recipe.MaxPartLen]byte]

// digest hashes a file from its start. It hashes one block while its caller makes the next.
type digest struct {
	src         *os.File
	spare       *spare.File // nil unless src is one
	at, written int64       // how much has been added, and how much of that the disk has been told to write
	rooms       [2]*[recipe.MaxPartLen]byte
	sum         *sha256lanes.Hash
	crc         uint32
}

func newDigest(src *os.File, s *spare.File) *digest {
	d := &digest{src: src, sum: sha256lanes.New()}
	if s.Is(src) { // Another program may have deleted the draft, which has then been made anew.
		d.spare = s
	}
	return d
}

// room returns a buffer for the next block. It is the one that the block before the last has had.
func (d *digest) room() []byte {
	d.sum.Wait(1)
	if d.rooms[0] == nil {
		d.rooms[0] = blockBuffers.Get()
	}
	return d.rooms[0][:]
}

// add appends a block that lies in room or in the spare.
func (d *digest) add(block []byte) {
	if d.at-d.written >= writeEvery {
		_ = linux.StartWriting(int(d.src.Fd()), d.written, d.at-d.written) // This only shortens the final sync, so a failure does not matter.
		d.written = d.at
	}
	filemap.Touch(func() { d.crc = crc32c.Update(d.crc, block) })
	filemap.Touch(func() { d.sum.Add(block) })
	d.sum.Wait(mostAhead)
	d.at += int64(len(block))
	d.rooms[0], d.rooms[1] = d.rooms[1], d.rooms[0]
}

// take adds a range that has been hashed already, unless that began from another state than the digest has come to.
func (d *digest) take(h *hashedRange) (joins bool) {
	if joins = d.sum.IsAt(h.From, h.start); joins {
		d.sum, d.crc, d.at = h.sum, crc32c.Join(d.crc, h.crc, h.To-h.From), h.To
	}
	return joins
}

// readTo adds the file's bytes up to an offset, or to its end if that comes first.
func (d *digest) readTo(ctx context.Context, end int64) error {
	for d.at < end && ctx.Err() == nil {
		n := min(end-d.at, readLen)
		block := d.spare.Memory(d.at, d.at+n)
		if block == nil {
			block = d.room()[:n]
			if _, err := d.src.ReadAt(block, d.at); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			}
		}
		d.add(block)
	}
	return context.Cause(ctx)
}

// finish returns the SHA-256 and the CRC-32. The digest cannot be used afterwards.
func (d *digest) finish() (sum string, crc uint32) {
	whole := d.sum.Sum()
	for _, room := range d.rooms {
		if room != nil {
			blockBuffers.Put(room)
		}
	}
	return hex.EncodeToString(whole[:]), d.crc
}
