// Package feed keeps the patches that trainers have pushed, so that servers can be given the same ones, and nobody has to read
// both versions and code them again.
//
// A record is the blocks of one bundle. It lies on two stagers, which every node can work out from the bundle's hash. The feed is
// only a cache. The catalog does not know of it, nothing is synced, and whoever reads a record checks it. A record belongs to the
// repository that it was pushed to, so only that one's writers can supply it. A server checks what it gives by the file's SHA-256.
//
// Store is a stager's side. Writer is for the node that checks a pushed bundle, and Reader for gateways.
package feed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/crc32c"
	"granary/internal/format/fields"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/rendezvous"
	"granary/internal/rpc"
)

const (
	version = 1
	// prefixLen is the length of the two numbers that start a record: the length of its outline, and the checksum of that.
	prefixLen = 8
	// maxOutlineLen is enough for about 6,000 segments. A usual outline has 4 KB.
	maxOutlineLen = 128 << 10
	// A page ends with the block that brings it to pageLen. Most records have one page.
	pageLen = 1 << 20
	// maxRecordLen allows for the blocks' lengths and waypoints.
	maxRecordLen = prefixLen + maxOutlineLen + pushed.MaxLen + 1<<20

	copies = 2
	// candidates is how many stagers are asked for a record, so that it is still found after some have joined or come back.
	candidates = 5
)

var errDamaged = errors.New("a record of the feed is damaged")

// Key names a record.
type Key struct {
	_      struct{} `cbor:",toarray"`
	Repo   catalog.RepoID
	Bundle xet.Hash
}

func (k Key) String() string { return fmt.Sprintf("%d-%x", k.Repo, k.Bundle[:]) }

// parseKey undoes String, and ignores whatever follows.
func parseKey(text string) (k Key, ok bool) {
	var hash []byte
	_, err := fmt.Sscanf(text, "%d-%x", &k.Repo, &hash)
	return k, err == nil && copy(k.Bundle[:], hash) == len(k.Bundle)
}

// checksum covers the key too, so that a record under another's name is damaged.
func (k Key) checksum(b []byte) uint32 { return crc32c.Update(crc32c.Update(0, []byte(k.String())), b) }

// candidatesIn lists the stagers that may have the record, the likeliest first. Those that are down do not count towards the
// number, but are listed, since they may be back before the roster says so.
func (k Key) candidatesIn(stagers []remote.Member) []remote.Member {
	stagers = slices.Clone(stagers)
	rendezvous.Rank(stagers, 0, func(m remote.Member) uint64 { return rendezvous.ScoreName(m.Name, k.Bundle) })
	up := 0
	for i, m := range stagers {
		if m.Up {
			up++
			if up == candidates {
				return stagers[:i+1]
			}
		}
	}
	return stagers
}

// stagersOf is empty until every stager has the feed's routes.
func stagersOf(c *remote.Client) []remote.Member {
	if !c.Has(catalog.StagersKeepTheFeed) {
		return nil
	}
	return slices.DeleteFunc(c.Roster().WithRole(storage.Stager), func(m remote.Member) bool { return m.Lost })
}

// Outline says what a record has, without the coded bytes. It is never modified.
type Outline struct {
	Key    Key
	Blocks []Block
	Pages  []Page
	from   rpc.Peer // the stager that gave it
}

// Block describes a pushed.Block.
type Block struct {
	Request  patch.Request // its offsets start at zero
	Chunks   []uint32      // their sizes
	CodedLen int
	Page     int // the one that has the block
	InPage   int // how many blocks come before it there
}

// Page is the part of a record that is read and checked as one. It is whole blocks, as pullpatch.AppendBlock writes them.
type Page struct {
	Offset, Len int
	Sum         uint32
}

// Memory is about how many bytes the outline takes.
func (o *Outline) Memory() (n int64) {
	for _, b := range o.Blocks {
		n += int64(80 + 64*len(b.Request) + 4*len(b.Chunks))
	}
	return n
}

// encode returns a record, or nil if its outline would be too long.
func encode(k Key, b pushed.Bundle) (outline, pages []byte) {
	size := 0
	for _, block := range b {
		size += len(block.Coded) + 32*(1+len(block.Waypoints))
	}
	pages = make([]byte, 0, size)
	bases, numbers := b.Bases(), map[string]int{}
	outline = fields.Append(make([]byte, prefixLen), version, len(bases))
	for i, base := range bases {
		outline, numbers[base] = append(fields.Append(outline, len(base)), base...), i+1
	}
	for len(b) > 0 {
		start, n := len(pages), 0
		for ; n < len(b) && len(pages)-start < pageLen; n++ {
			pages = pullpatch.AppendBlock(pages, pullpatch.Block{Len: b[n].Request.Len(), Coded: b[n].Coded, Waypoints: b[n].Waypoints})
		}
		outline = fields.Append(outline, len(pages)-start, int(k.checksum(pages[start:])), n)
		for _, block := range b[:n] {
			outline = fields.Append(outline, len(block.Coded), len(block.Request), len(block.Chunks))
			for _, s := range block.Request {
				outline = fields.Append(outline, s.Len, int(s.Kind), s.Lead, numbers[s.Base], int(s.BaseOffset))
			}
			for _, c := range block.Chunks {
				outline = fields.Append(outline, int(c.Size))
			}
		}
		b = b[n:]
	}
	if len(outline) > prefixLen+maxOutlineLen {
		return nil, nil
	}
	binary.LittleEndian.PutUint32(outline, uint32(len(outline)-prefixLen))
	binary.LittleEndian.PutUint32(outline[4:], k.checksum(outline[prefixLen:]))
	return outline, pages
}

// parseOutline reads the start of a record.
func parseOutline(k Key, wire []byte) (*Outline, error) {
	if len(wire) < prefixLen || binary.LittleEndian.Uint32(wire[4:]) != k.checksum(wire[prefixLen:]) {
		return nil, errDamaged
	}
	o, r, bases := &Outline{Key: k}, &fields.Reader{Rest: wire[prefixLen:]}, []string{""}
	if r.Number(version) != version {
		r.Fail()
	}
	for range r.Number(pushed.MaxBases) {
		bases = append(bases, string(r.Take(r.Number(len(r.Rest)))))
	}
	for at := len(wire); len(r.Rest) > 0; {
		page := Page{Offset: at, Len: r.Number(maxRecordLen), Sum: uint32(r.Number(math.MaxUint32))}
		for i := range r.Number(len(r.Rest)) {
			b := readBlock(r, bases)
			b.Page, b.InPage = len(o.Pages), i
			o.Blocks = append(o.Blocks, b)
		}
		o.Pages, at = append(o.Pages, page), at+page.Len
	}
	if r.Failed {
		return nil, errDamaged
	}
	return o, nil
}

func readBlock(r *fields.Reader, bases []string) Block {
	b := Block{CodedLen: r.Number(maxRecordLen), Request: make(patch.Request, r.Number(patch.MaxSegments)), Chunks: make([]uint32, r.Number(len(r.Rest)))}
	var at int64
	for i := range b.Request {
		b.Request[i] = patch.Segment{Offset: at, Len: r.Number(patch.MaxLen), Kind: patch.Kind(r.Number(255)), Lead: r.Number(255),
			Base: bases[r.Number(len(bases)-1)], BaseOffset: int64(r.Number(1 << 60))}
		at = b.Request[i].End()
	}
	for i := range b.Chunks {
		b.Chunks[i] = uint32(r.Number(xet.MaxChunkLen))
	}
	if at == 0 {
		r.Fail()
	}
	return b
}

// parsePage checks a page, and returns its blocks, which point into it.
func (o *Outline) parsePage(page int, wire []byte) (blocks []pullpatch.Block, _ error) {
	if o.Key.checksum(wire) != o.Pages[page].Sum {
		return nil, errDamaged
	}
	for _, want := range o.Blocks {
		if want.Page == page {
			var b pullpatch.Block
			if b, wire = pullpatch.NextBlock(wire); b.Len != want.Request.Len() {
				return nil, errDamaged
			}
			blocks = append(blocks, b)
		}
	}
	return blocks, nil
}
