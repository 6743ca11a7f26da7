package trees

import (
	"encoding/binary"
	"errors"
	"path"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/objects"
	"granary/internal/format/gitobj"
	"granary/internal/format/xet"
)

// EntryKind says what a tree entry is and where its bytes are.
type EntryKind uint8

// The kinds of entry. Git sees both Inline and Stored as regular files.
const (
	NoEntry EntryKind = iota
	Inline            // a tiny file, kept in the catalog
	Stored            // a regular file, kept in bundles
	Large             // an LFS file, kept in bundles; Oid is its pointer's
	Folder
	link // from an index page to a page below it
)

// InBundles reports whether files of this kind are stored in bundles, and not in the catalog.
func (k EntryKind) InBundles() bool { return k == Stored || k == Large }

// TreeEntry is one name in a folder. In a page, a folder's Name ends in a slash, so that sorting
// the names by their bytes gives git's order. In a query's answer, Name is the whole path.
type TreeEntry struct {
	_      struct{} `cbor:",toarray"`
	Name   string
	Kind   EntryKind
	Oid    gitobj.Oid
	Size   int64          // of a file, or of all files below
	Count  int64          // of the files and folders below
	Seq    uint64         // of the commit that last changed it
	Page   PageID         // a folder's top page, or a link's target
	SHA256 catalog.SHA256 // of a file
	Xet    xet.Hash       // of a file in bundles
}

// GitEntry encodes an entry of a query's answer as it appears in git's tree object for its folder.
func (e TreeEntry) GitEntry() []byte {
	name := []byte(path.Base(e.Name))
	if e.Kind == Folder {
		name = append(name, '/')
	}
	return gitobj.AppendTreeEntry(nil, name, e.Oid)
}

// IsFile reports whether the entry exists and is not a folder.
func (e TreeEntry) IsFile() bool { return e.Kind == Inline || e.Kind == Stored || e.Kind == Large }

// target is the object that the entry refers to.
func (e TreeEntry) target() objects.Object {
	switch e.Kind {
	case Inline:
		return objects.OfBlob(e.SHA256)
	case Stored, Large:
		return objects.OfFile(e.SHA256)
	}
	return objects.OfPage(e.Page)
}

// hashes returns those of the entry's id fields that its kind uses.
func (e *TreeEntry) hashes() [3][]byte {
	switch e.Kind {
	case Inline:
		return [3][]byte{e.Oid[:], e.SHA256[:]}
	case Stored, Large:
		return [3][]byte{e.Oid[:], e.SHA256[:], e.Xet[:]}
	case Folder:
		return [3][]byte{e.Oid[:], e.Page[:]}
	}
	return [3][]byte{e.Page[:]}
}

// TreeEntries is a list of entries. It has a compact encoding of its own, because a commit reads every entry of the
// folders that it changes. The encoding is the number of entries and then, for each: its kind; as varints, the
// length of its name, Size, Count and Seq; its name; and its hashes.
type TreeEntries []TreeEntry

// MarshalBinary implements encoding.BinaryMarshaler.
func (es TreeEntries) MarshalBinary() ([]byte, error) {
	b := binary.AppendUvarint(make([]byte, 0, 128*len(es)), uint64(len(es)))
	for i := range es {
		e := &es[i]
		b = append(b, byte(e.Kind))
		for _, n := range [...]uint64{uint64(len(e.Name)), uint64(e.Size), uint64(e.Count), e.Seq} {
			b = binary.AppendUvarint(b, n)
		}
		b = append(b, e.Name...)
		for _, hash := range e.hashes() {
			b = append(b, hash...)
		}
	}
	return b, nil
}

// UnmarshalBinary is the reverse of MarshalBinary.
func (es *TreeEntries) UnmarshalBinary(b []byte) error {
	count, _ := binary.Uvarint(b)
	*es = make(TreeEntries, 0, min(count, uint64(len(b)/len(PageID{}))))
	return eachEntry(b, func(e *TreeEntry, name []byte) {
		e.Name = string(name)
		*es = append(*es, *e)
	})
}

var errEntries = errors.New("a list of tree entries is truncated")

// eachEntry decodes entries one at a time, without allocating their names.
func eachEntry(b []byte, visit func(e *TreeEntry, name []byte)) error {
	count, n := binary.Uvarint(b)
	if n <= 0 {
		return errEntries
	}
	b = b[n:]
	var e TreeEntry
	for range count {
		if len(b) == 0 {
			return errEntries
		}
		e, b = TreeEntry{Kind: EntryKind(b[0])}, b[1:]
		var numbers [4]uint64
		for i := range numbers {
			if numbers[i], n = binary.Uvarint(b); n <= 0 {
				return errEntries
			}
			b = b[n:]
		}
		if numbers[0] > uint64(len(b)) {
			return errEntries
		}
		name := b[:numbers[0]]
		b, e.Size, e.Count, e.Seq = b[len(name):], int64(numbers[1]), int64(numbers[2]), numbers[3]
		for _, hash := range e.hashes() {
			if copy(hash, b) < len(hash) {
				return errEntries
			}
			b = b[len(hash):]
		}
		visit(&e, name)
	}
	return nil
}
