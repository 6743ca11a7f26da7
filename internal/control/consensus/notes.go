package consensus

// A replacement that is made with no leader cannot go into the log. So each node that takes one keeps it in a file until
// there is a leader. The file counts only in a roll call, since a later leader may have been told otherwise meanwhile.
// Accepting a loss is not kept: a folder that came back much later would then give up other commits unasked.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"maps"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"granary/internal/fsync"
	"granary/internal/rpc"
)

const notesName = "replacements"

// notes is what the file holds, after its checksum.
type notes struct {
	Gone map[string]rpc.Peer
	Term uint64
}

// saveNotes brings the file up to date, and removes it when nothing is left to keep.
func (n *Node) saveNotes() error {
	n.saving.Lock()
	defer n.saving.Unlock()
	d := n.declarations.Load()
	now := notes{d.gone, d.term}
	if now.equal(n.saved) {
		return nil
	}
	fs := n.disk.FS // a full disk must fail the operator's command, and not hold it
	path := fs.PathJoin(n.cfg.Dir, notesName)
	var err error
	if now.equal(notes{}) {
		err = fs.RemoveAll(path)
	} else {
		err = replaceFile(fs, path, withChecksum(encode(now)))
	}
	if err = cmp.Or(err, fsync.Dir(fs, n.cfg.Dir)); err == nil {
		n.saved = now
	}
	return err
}

func (a notes) equal(b notes) bool {
	return maps.Equal(a.Gone, b.Gone) && a.Term == b.Term
}

func withChecksum(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
}

func replaceFile(fs vfs.FS, path string, data []byte) error {
	f, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return fs.Rename(path+".new", path)
}

// loadNotes takes up the replacements of an earlier run. A node that cannot read them starts without, since the others have them too.
func (n *Node) loadNotes() {
	saved, err := readNotes(n.disk.FS, n.cfg.Dir)
	if err != nil {
		if !errors.Is(err, os.ErrNotExist) {
			slog.Warn("cannot read the replacements that were made while there was no leader", "error", err)
		}
		return
	}
	n.saving.Lock()
	defer n.saving.Unlock()
	n.saved = saved
	n.declarations.Store(&declarations{gone: saved.Gone, term: saved.Term, ofThisRun: &declarations{}})
}

func readNotes(fs vfs.FS, dir string) (saved notes, _ error) {
	f, err := fs.Open(fs.PathJoin(dir, notesName))
	if err != nil {
		return saved, err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		return saved, err
	}
	if len(data) < crc32.Size || !bytes.Equal(data, withChecksum(data[crc32.Size:])) {
		return saved, errors.New("the file is damaged")
	}
	err = cbor.Unmarshal(data[crc32.Size:], &saved)
	return saved, err
}

// dropOutdated forgets the declarations of an earlier run if a member's log shows that there has been a leader since.
// It reports whether it did.
func (n *Node) dropOutdated(c rollCall) bool {
	d := n.declarations.Load()
	return d.ofThisRun != nil && c.newestTerm() > d.term && n.declarations.CompareAndSwap(d, d.ofThisRun)
}

// newestTerm is the highest term in the logs of the nodes that wait for a seat.
func (c rollCall) newestTerm() (term uint64) {
	for _, r := range c.reports {
		term = max(term, r.Last.Term)
	}
	return term
}
