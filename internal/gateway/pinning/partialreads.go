package pinning

// This file keeps a caller from joining parts of two versions of a file. A request for a part seldom says which version
// the other parts are of. So there is one rule: a part is served only if the URL has meant no other file since the reader
// may have begun. When that was is known from the best evidence that the request has:
//
//   - Cookies say what the process has read (readcookies.go), and what HfFileSystem has listed (listings.go).
//   - A forked child has no cookies. Nor has a process whose connection has failed, or a new thread of release 0.36.
//     For HfFileSystem, the token's last listing stands in.
//   - For any other program, the catalog knows whether it has opened this version (openings.go).
//   - With no evidence, the reader may have begun at any time, so the URL must never have meant another file.
//
// HfFileSystem lists a folder, and then sends ranged GETs to the branch, with no HEAD. The next GET of a file that is open
// looks just like the first GET of a file that was opened again, and the hub never learns that a file was closed or a
// listing dropped. So what a process knew of an older version counts until it has been refused and has then listed again.

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"granary/internal/catalog/repos/freshness"
	"granary/internal/gateway/api"
)

const (
	// refusedPrefix starts the cookies of revisions in which a read was refused.
	refusedPrefix, maxRefused = "gr_refused_", 8

	// safetensorsProbe is the first request of get_safetensors_metadata, which asks for no listing
	// before it. A second request, which starts with safetensorsRest, fetches a long header.
	safetensorsProbe, safetensorsRest = "bytes=0-100000", "bytes=8-"

	// defaultReadAhead is what HfFileSystem adds to each read by default, as far as the file goes.
	defaultReadAhead = 5 << 20

	readAgain = "read it again from its start"
	openAgain = "send a HEAD for it and " + readAgain
	reopen    = "close the repository's files, call invalidate_cache() on the HfFileSystem and open it again"
)

// checkRead is CheckGet for any GET that is not labelled as the stock client's download. It also records the read.
func (v *version) checkRead() error {
	part, r := v.Request.Header.Get("Range"), v.readSoFar()
	if r.overwritten && v.changedSince(v.firstSeen()) {
		r.others = streamed | inParts
	}
	use := useOf(part, v.e.Size, r)
	remedy := v.judge(part, use, &r)
	switch {
	case v.err != nil:
		return v.err
	case remedy != "":
		if v.mayBeBrowsing() {
			v.remember(refusedPrefix, maxRefused, v.refusedCookie(), sightingNote(v.sighting(v.at)))
		}
		return v.changed(remedy)
	}
	r.this |= use
	v.noteRead(r)
	if part == "" {
		return v.noteTaken(v.e)
	}
	return nil
}

func (p Process) refusedCookie() string { return p.cookieName(refusedPrefix, p.rev()) }

// useOf says how a request with this Range header reads a file.
func useOf(part string, size int64, r reading) uses {
	from, to, _ := api.ParseRange(strings.TrimPrefix(part, "bytes="), size)
	switch {
	case part == "" || strings.HasSuffix(part, "-"):
		return streamed
	case part == safetensorsProbe || strings.HasPrefix(part, safetensorsRest) && r.this&inHeader != 0 && r.others&inParts == 0:
		return inHeader
	case from == 0 && to == size:
		return inOnePart
	}
	return inParts
}

// judge returns "" if the read may be served, and otherwise what the caller should do. It drops from r what no longer counts.
func (v *version) judge(part string, use uses, r *reading) (remedy string) {
	refuseIf := func(doubt bool, remedy string) string {
		if doubt {
			return remedy
		}
		return ""
	}
	switch {
	case v.namesVersion():
		return ""
	case use == streamed && v.filesByETag():
		return refuseIf(v.changedSince(ever) && !v.hasOpened(part), "download it again")
	case part == "" || part == "bytes=0-":
		return ""
	case use == inHeader && v.mayBeBrowsing():
		return ""
	case use == streamed && v.mayBeBrowsing():
		return refuseIf(r.others&streamed != 0 || r.this&streamed == 0 && v.changedSince(ever), readAgain)
	case v.mayBeBrowsing():
		return v.judgeBlock(part, r)
	case use == inHeader && r.others&^inHeader == 0:
		r.others = 0
	case r.others != 0:
		return readAgain
	}
	switch {
	case r.this != 0 || !v.changedSince(ever):
		return ""
	case use == streamed: // what it has may lie on a disk, and be of any age
		return readAgain
	case r.overwritten && !isRecent(v.lastChange()): // as when aria2c fetches many small files beside a large one
		return ""
	}
	return refuseIf(!v.mayRead(part), openAgain)
}

// namesVersion reports whether the request says which version it wants, so that HTTP's own rules protect it.
func (p Process) namesVersion() bool {
	match := p.Request.Header.Get("If-Match")
	return p.Request.Header.Get("If-Range") != "" || match != "" && match != "*"
}

// judgeBlock is judge for a range with an end, as HfFileSystem asks for a block of an open file.
func (v *version) judgeBlock(part string, r *reading) (remedy string) {
	listing, first := v.latestListingOf(v.e.Name), r.this&(inOnePart|inParts) == 0
	switch {
	case r.others&inParts != 0 && !v.isIn(listing.refused), first && r.others != 0 && !v.isIn(listing.seen):
		return reopen
	case first && !v.isIn(listing.seen):
		if remedy = v.judgeUnlisted(part, listing.seen, *r); remedy != "" {
			return remedy
		}
	}
	if !v.isIn(listing.refused) && v.hasOldSize(part, first, listing) {
		return reopen
	}
	r.others &= streamed // only a stream goes on by itself after a refusal of another read
	return ""
}

// judgeUnlisted judges a process's first block of a version that it has not listed. The listing that it may be using is
// its own, or else its token's last. The token's is not enough while the file may just have been replaced, since it may come
// from another process that started while this one was reading.
func (v *version) judgeUnlisted(part string, listed freshness.Sighting, r reading) (remedy string) {
	if listed == ever && v.err == nil {
		listed, v.err = v.tokensListing()
	}
	switch {
	case listed == ever && (r.this != 0 || !v.changedSince(ever) || v.mayRead(part)): // it is no HfFileSystem
		return ""
	case r.overwritten && strings.HasPrefix(part, safetensorsRest): // other threads took the slots of its probe
		return ""
	case isRecent(v.lastChange()):
		return "in the process and thread that reads it, " + reopen
	case v.changedSince(listed):
		return reopen
	}
	return ""
}

// hasOldSize reports whether the reader may take the file to have the size of an older version. HfFileSystem has that
// size from a listing, which a newer one need not have replaced, and would stop there as at the end of the file. Its
// ranges show the size, since none goes past it. Only with no cache does the last one cross it. So a block that crosses a size
// which the process may have listed counts too, unless it is long enough to come from a file that was opened with default settings.
//
// The listing may be any since the process's first, or since its last refusal. A forked child may also have inherited
// one, so a first block is compared with the sizes that were just replaced too.
func (v *version) hasOldSize(part string, first bool, listing listingNote) bool {
	from, end, _ := api.ParseRange(strings.TrimPrefix(part, "bytes="), math.MaxInt64)
	since := slices.MaxFunc([]freshness.Sighting{v.firstSeen(), listing.refused},
		func(a, b freshness.Sighting) int { return cmp.Compare(a.Command, b.Command) })
	inherits := first && isRecent(v.at.Time)
	if end == v.e.Size || v.isIn(since) && !inherits {
		return false
	}
	return first && v.names().Command > since.Command || slices.ContainsFunc(v.replaced().Earlier, func(old freshness.Earlier) bool {
		if old.Size == freshness.AnySize {
			return first && old.Until > since.Seq
		}
		crosses := from < old.Size && old.Size < end && end < v.e.Size && end-from <= defaultReadAhead
		return crosses && old.Until > since.Seq || old.Size == end && (old.Until > since.Seq || inherits && isRecent(old.Time))
	})
}
