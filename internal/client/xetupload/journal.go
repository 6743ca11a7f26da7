package xetupload

import (
	"io"
	"math"
	"os"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/format/xet"
	"granary/internal/must"
)

// Journal is a file that lists the bundles which a push has sent, so that the next need not send them again if this one is
// killed. The hub cannot say so itself, since it finds chunks only in whole files. Like a Cache, a journal is valid for one
// address of the Xet API.
//
// Nothing rests on it: the hub refuses a manifest that names a bundle which it lacks. So it is never synced, and an error in
// writing it is ignored. Its methods do nothing if it is nil.
type Journal struct {
	file *os.File
	// earlier has the offset of each listing that was there at the start, by the hash of its first chunk. A push of the
	// same files meets that chunk before the others, so the listing can stay on the disk until then.
	earlier sync.Map
}

// OpenJournal opens or creates a journal. It drops the first listing that is cut short or damaged, and all that follows.
func OpenJournal(path string) (*Journal, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	j, listings := &Journal{file: file}, cbor.NewDecoder(file)
	for {
		offset := int64(listings.NumBytesRead())
		l, ok := nextListing(listings)
		if !ok {
			_ = file.Truncate(offset)
			return j, nil
		}
		j.earlier.Store(l.Chunks[0].Hash, offset)
	}
}

func nextListing(from *cbor.Decoder) (l xet.Listing, ok bool) {
	ok = from.Decode(&l) == nil && len(l.Chunks) > 0 && bundleHash(l.Chunks) == l.Bundle
	return l, ok
}

// Close closes the file, and deletes it unless keep is set.
func (j *Journal) Close(keep bool) {
	if j == nil {
		return
	}
	j.file.Close()
	if !keep {
		os.Remove(j.file.Name())
	}
}

func (j *Journal) add(l xet.Listing) {
	if j != nil {
		_, _ = j.file.Write(must.Get(cbor.Marshal(l)))
	}
}

// take returns the bundle of an earlier push that starts with the chunk. It returns each only once.
func (j *Journal) take(chunk xet.Hash) (none xet.Listing, ok bool) {
	if j == nil {
		return none, false
	}
	offset, ok := j.earlier.LoadAndDelete(chunk)
	if !ok {
		return none, false
	}
	return nextListing(cbor.NewDecoder(io.NewSectionReader(j.file, offset.(int64), math.MaxInt32)))
}
