package xet

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
)

// Term is the chunks [Start, End) of a bundle, which decode to Size bytes.
type Term struct {
	Bundle       Hash
	Start, End   uint32
	Size         uint32
	Verification Hash
	Listed       bool // the manifest also has a Listing of the bundle, as clients give for each bundle that they have just sent
}

// File is a manifest's description of one file.
type File struct {
	Hash   Hash
	SHA256 [32]byte // as the client claims it, in the usual order; zero if it made no claim
	Terms  []Term
}

// Chunk is a chunk's hash and decoded size.
type Chunk struct {
	Hash Hash
	Size uint32
}

// Listing is a bundle's chunks.
type Listing struct {
	Bundle Hash
	Chunks []Chunk
}

const (
	// MaxManifestLen is twice the size at which the stock client starts another manifest.
	MaxManifestLen = 128 << 20
	// MaxManifestFiles is twice what one commit can name.
	MaxManifestFiles = 50_000
)

// A manifest, which Xet calls a shard, is a sequence of 48-byte records: a header, the files, a terminator called a
// bookend, the listings, and another bookend. A dedup answer adds a footer.
const (
	recordLen       = 48
	manifestVersion = 2
	manifestMagic   = "HFRepoMetaData\x00\x55\x69\x67\x45\x6a\x7b\x81\x57\x83\xa5\xbd\xd9\x5c\xcd\xd1\x4a\xa9"

	flagVerification = 1 << 31
	flagSHA256       = 1 << 30
)

type record struct {
	hash   Hash
	fields [4]uint32
}

var bookend = record{hash: Hash(bytes.Repeat([]byte{0xff}, len(Hash{})))}

func (r record) append(b []byte) []byte {
	b = append(b, r.hash[:]...)
	for _, f := range r.fields {
		b = le.AppendUint32(b, f)
	}
	return b
}

func manifestHeader(footerLen uint32) record {
	return record{Hash([]byte(manifestMagic)), [4]uint32{manifestVersion, 0, footerLen, 0}}
}

// AppendManifest appends a manifest as a client uploads it.
func AppendManifest(b []byte, files []File, listings []Listing) []byte {
	b = manifestHeader(0).append(b)
	for _, f := range files {
		b = record{f.Hash, [4]uint32{flagVerification | flagSHA256, uint32(len(f.Terms))}}.append(b)
		for _, t := range f.Terms {
			b = record{t.Bundle, [4]uint32{0, t.Size, t.Start, t.End}}.append(b)
		}
		for _, t := range f.Terms {
			b = record{hash: t.Verification}.append(b)
		}
		b = record{hash: Hash(f.SHA256).swapped()}.append(b)
	}
	b = bookend.append(b)
	for _, l := range listings {
		b = l.Append(b)
	}
	return bookend.append(b)
}

// Append appends the listing's records.
func (l Listing) Append(b []byte) []byte {
	b = slices.Grow(b, (1+len(l.Chunks))*recordLen)
	var total, offset uint32
	for _, c := range l.Chunks {
		total += c.Size
	}
	b = record{l.Bundle, [4]uint32{0, uint32(len(l.Chunks)), total}}.append(b)
	for _, c := range l.Chunks {
		b = record{c.Hash, [4]uint32{offset, c.Size}}.append(b)
		offset += c.Size
	}
	return b
}

// ReadManifest reads an uploaded manifest and returns its files. The listed chunks
// are dropped: a hub learns chunks from the bundles themselves. The terms name the bundles as they are stored (split.go).
func ReadManifest(src io.Reader) ([]File, error) { return ReadManifestWithin(src, nil) }

// ReadManifestWithin is ReadManifest for a caller that bounds its memory. If admit is
// set, it is asked before more files and terms are kept in memory, and may refuse them.
func ReadManifestWithin(src io.Reader, admit func(files, terms int) error) ([]File, error) {
	r := newRecordReader(src)
	r.admit = admit
	files := r.files()
	listed := map[Hash]bool{}
	r.listings(func(l Listing) {
		r.reserve(0, 1)
		// The entry in listed was reserved as if it were a term, which takes more memory.
		if r.err == nil {
			listed[l.Bundle] = true
			r.noteIfSplit(l)
		}
	})
	for n, f := range files {
		for i := range f.Terms {
			f.Terms[i].Listed = listed[f.Terms[i].Bundle]
		}
		files[n].Terms = r.storedTerms(f.Terms)
	}
	if r.err != nil {
		return nil, r.err
	}
	return files, nil
}

// recordReader keeps its first error, and from then on yields bookends.
type recordReader struct {
	src  *bufio.Reader
	left int
	err  error
	buf  [recordLen]byte

	admit func(files, terms int) error

	split       map[Hash][]Listing // the parts of each listed bundle that has several
	splitChunks int                // how many of their chunks the terms have named
}

// reserve asks admit for memory for this many more files and terms, and fails the reader if that is refused.
func (r *recordReader) reserve(files, terms int) {
	if r.admit != nil && r.err == nil {
		r.err = r.admit(files, terms)
	}
}

func newRecordReader(src io.Reader) *recordReader {
	r := &recordReader{src: bufio.NewReaderSize(src, 64<<10), left: MaxManifestLen / recordLen, split: map[Hash][]Listing{}}
	if h := r.next(); h != manifestHeader(0) && h != manifestHeader(footerLen) {
		r.fail(malformed("not a version %d manifest", manifestVersion))
	}
	return r
}

func (r *recordReader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *recordReader) next() record {
	r.left--
	if r.left < 0 {
		r.fail(malformed("a manifest may have at most %d bytes", MaxManifestLen))
	}
	if r.err != nil {
		return bookend
	}
	if _, err := io.ReadFull(r.src, r.buf[:]); err != nil {
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = malformed("the manifest is cut short")
		}
		r.fail(err)
		return bookend
	}
	rec := record{hash: Hash(r.buf[:])}
	for i := range rec.fields {
		rec.fields[i] = le.Uint32(r.buf[len(Hash{})+4*i:])
	}
	return rec
}

func (r *recordReader) files() (files []File) {
	for head := r.next(); head.hash != bookend.hash; head = r.next() {
		f, flags, terms := File{Hash: head.hash}, head.fields[0], int(head.fields[1])
		if terms > 0 && flags&flagVerification == 0 {
			r.fail(malformed("file %s has no verification hashes", f.Hash))
		}
		if len(files) == MaxManifestFiles {
			r.fail(malformed("a manifest may have at most %d files", MaxManifestFiles))
		} else if terms > r.left/2 {
			r.fail(malformed("a manifest may have at most %d bytes", MaxManifestLen))
		}
		r.reserve(1, terms)
		if r.admit != nil && r.err == nil && terms > 0 {
			f.Terms = make([]Term, 0, terms)
		}
		for len(f.Terms) < terms && r.err == nil {
			rec := r.next()
			t := Term{Bundle: rec.hash, Size: rec.fields[1], Start: rec.fields[2], End: rec.fields[3]}
			if t.Start >= t.End || t.End > MaxBundleChunks {
				r.fail(malformed("file %s names the impossible chunks [%d, %d)", f.Hash, t.Start, t.End))
			}
			f.Terms = append(f.Terms, t)
		}
		for i := range f.Terms {
			f.Terms[i].Verification = r.next().hash
		}
		if flags&flagSHA256 != 0 {
			f.SHA256 = r.next().hash.swapped()
		}
		files = append(files, f)
	}
	return files
}

func (r *recordReader) listings(each func(Listing)) {
	for head := r.next(); head.hash != bookend.hash; head = r.next() {
		if head.fields[1] > MaxBundleChunks {
			r.fail(malformed("bundle %s is listed with more than %d chunks", head.hash, MaxBundleChunks))
			return
		}
		l := Listing{Bundle: head.hash, Chunks: make([]Chunk, head.fields[1])}
		for i := range l.Chunks {
			rec := r.next()
			l.Chunks[i] = Chunk{rec.hash, rec.fields[1]}
		}
		each(l)
	}
}
