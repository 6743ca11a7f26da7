package ingest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding"
	"hash"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/must"
	"granary/internal/upload"
)

const (
	// partsMemory is enough for the records and terms of the 10,000 parts of a large upload.
	partsMemory = 16 << 20
	// seamsLen is the most bytes that Join packs into one bundle. It is small, so that most of the request's memory
	// is left for the terms.
	seamsLen = 8 << 20
	// maxPrefixes bounds the prefixes that a gateway remembers, of about 300 bytes each.
	maxPrefixes = 1 << 13
)

// prefixID names the first bytes of a file that is being uploaded in parts.
type prefixID struct {
	flow  upload.Flow
	whole catalog.SHA256 // the whole file's SHA-256, as the client claims it
	size  int64
}

// prefix is the state of a file's SHA-256 after its first few parts. Stock clients send parts in order, so a
// gateway that receives them all knows the file's SHA-256 as soon as the last arrives. Losing a prefix only means
// that Join reads the parts back.
type prefix struct {
	state []byte
	parts catalog.SHA256 // identifies the parts that were hashed; see chain
}

// chain returns a hash that identifies a list of parts, given the chain of all but the last and the SHA-256 of the
// last. The chain of an empty list is zero.
func chain(earlier, last catalog.SHA256) catalog.SHA256 {
	return sha256.Sum256(slices.Concat(earlier[:], last[:]))
}

// resume returns a SHA-256 that has been fed the prefix, and the chain of the prefix's parts. The SHA-256 is nil if
// this gateway did not receive the prefix.
func (s *Store) resume(id prefixID) (hash.Hash, catalog.SHA256) {
	sha := sha256.New()
	p, ok := s.prefixes.Get(id)
	if ok {
		must.Do(sha.(encoding.BinaryUnmarshaler).UnmarshalBinary(p.state))
	} else if id.size > 0 {
		return nil, p.parts
	}
	return sha, p.parts
}

// PutPart stores one part of a file as a file of its own. whole is the SHA-256 that the client claims for the whole
// file. It returns the SHA-256 of the part, by which Join later finds it.
func (s *Store) PutPart(ctx context.Context, to upload.Target, whole catalog.SHA256, in Input) (catalog.SHA256, error) {
	sha, earlier := s.resume(prefixID{to.Flow(), whole, in.Offset})
	in.whole = sha
	stored, err := s.Put(ctx, to, in)
	if err != nil {
		return catalog.SHA256{}, err
	}
	if sha != nil {
		state := must.Get(sha.(encoding.BinaryMarshaler).MarshalBinary())
		s.prefixes.Add(prefixID{to.Flow(), whole, in.Offset + in.Size}, prefix{state, chain(earlier, stored[0].SHA256)})
	}
	return stored[0].SHA256, nil
}

// Join records the file that consists of parts which the user has uploaded, after checking it against sum and size.
// Each part was chunked alone, so Join chunks the bytes again at each seam where two parts meet. The file then has
// the same chunks as if it had been uploaded in any other way.
func (s *Store) Join(ctx context.Context, to upload.Target, parts []catalog.SHA256, sum catalog.SHA256, size int64) error {
	// Reserve everything at once, because only a request's first reservation may wait as long as an
	// upload does.
	memory.Restart(ctx)
	if err := memory.Expect(ctx, PutMemory(min(size, seamsLen))+partsMemory); err != nil {
		return err
	}
	found, err := s.finder.FindAll(ctx, repos.FindFiles{User: to.User, Repo: to.Repo, SHA256s: parts, Retired: true})
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(found, func(f files.Located) bool { return f.Repo == 0 }); i >= 0 && found[i].Unreadable {
		return catalog.Refuse(storage.NotDurable, "part %d cannot be read now: try again, or upload the file again", i+1)
	} else if i >= 0 {
		return invalid("part %d was not uploaded, or has been cleaned up", i+1)
	}
	whole, err := s.reader.Joined(ctx, found)
	if err != nil {
		return err
	}
	if whole.Size() != size {
		return wrongSize(size)
	}
	_, err = s.put(ctx, to, []Input{{Size: size}}, func(f *fileWriter, ctx context.Context) (catalog.SHA256, error) {
		got, err := s.sumOfParts(ctx, prefixID{to.Flow(), sum, size}, parts, whole)
		if err != nil {
			return got, err
		} else if got != sum {
			return got, changed(sum, got)
		}
		return got, f.join(ctx, whole, found)
	}, min(size, seamsLen))
	return err
}

// sumOfParts returns the SHA-256 of the joined parts. It reads them back, unless this gateway hashed exactly these
// parts as they arrived.
func (s *Store) sumOfParts(ctx context.Context, id prefixID, parts []catalog.SHA256, whole fileread.Layout) (_ catalog.SHA256, err error) {
	var named catalog.SHA256
	for _, part := range parts {
		named = chain(named, part)
	}
	sha, hashed := s.resume(id)
	if sha == nil || hashed != named {
		sha = sha256.New()
		err = s.reader.Copy(ctx, sha, whole, 0, id.size)
	}
	return catalog.SHA256(sha.Sum(nil)), err
}

// join adds the parts' chunks to the file. Most are taken as they are. But a part's last chunk ends where the part
// does, which is not where the chunker would have cut. So the bytes from that chunk on are read and cut again,
// until a cut falls on a boundary that the next part has too.
func (f *fileWriter) join(ctx context.Context, whole fileread.Layout, parts []files.Located) error {
	reader := f.packer.store.reader
	var uncut bytes.Buffer
	var at, partEnd int64
	err := reader.EachTerm(ctx, whole, func(i int, table bundle.Table) error {
		t := whole.Terms[i]
		for c := t.Start; c < t.End; c++ {
			size := fileread.ChunkSize(table, int(c))
			at += int64(size)
			for ; partEnd < at; parts = parts[1:] {
				partEnd, f.newBytes = partEnd+parts[0].Size, f.newBytes+parts[0].NewBytes
			}
			if uncut.Len() == 0 && (at < partEnd || at == f.in.Size) {
				if err := f.add(ctx, position{&whole.Refs[t.Bundle].Hash, c}, table.Hash(int(c)), size); err != nil {
					return err
				}
				continue
			}
			one := fileread.Layout{Refs: whole.Refs, Terms: []files.Term{{Bundle: t.Bundle, Start: c, End: c + 1, Size: uint32(size)}}}
			if err := reader.Copy(ctx, &uncut, one, 0, int64(size)); err != nil {
				return err
			}
			if err := f.storeCut(ctx, &uncut); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || uncut.Len() == 0 {
		return err
	}
	return f.store(ctx, []chunk{{data: uncut.Bytes()}})
}

// storeCut stores the complete chunks at the start of uncut, and removes them from it. It leaves the last bytes,
// whose cut depends on what follows.
func (f *fileWriter) storeCut(ctx context.Context, uncut *bytes.Buffer) error {
	for {
		// The extra byte tells a real cut at the very end from merely running out of bytes.
		n := xet.Cut(append(uncut.Bytes(), 0))
		if n > uncut.Len() {
			return nil
		}
		if err := f.store(ctx, []chunk{{data: uncut.Next(n)}}); err != nil {
			return err
		}
	}
}
