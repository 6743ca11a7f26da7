package pinning

// This file keeps a process's reads known through an upgrade. Before version 5 a gateway had no slots, and set a cookie for
// each version of a file that was read. Those cookies still count, and are still set while such a gateway may be running.

const oldReadPrefix, maxOldReads = "gr_read_", 64

// The notes in such a cookie.
const readWhole, readHeader, readPart = "whole", "header", "part"

var oldUses = map[string]uses{readWhole: streamed, readHeader: inHeader, readPart: inParts}

// readByOldCookies returns what those cookies say about the request's URL. They do not tell a file from its pointer, so
// only a read in parts vouches for this version.
func (v *version) readByOldCookies() (r reading) {
	this, others := v.versionCookies(oldReadPrefix, v.e)
	r.this = oldUses[v.noteIn(this)] & inParts
	for _, name := range others {
		r.others |= oldUses[v.noteIn(name)]
	}
	return r
}

// noteInOldCookies makes them agree with r.
func (v *version) noteInOldCookies(r reading) {
	this, others := v.versionCookies(oldReadPrefix, v.e)
	for _, name := range others {
		if oldUses[v.noteIn(name)]&r.others == 0 {
			v.deleteCookies(name)
		}
	}
	switch {
	case v.hasOpenings():
	case r.this&inParts != 0:
		v.remember(oldReadPrefix, maxOldReads, this, readPart)
	case r.this == inHeader:
		v.remember(oldReadPrefix, maxOldReads, this, readHeader)
	default:
		v.remember(oldReadPrefix, maxOldReads, this, readWhole)
	}
}
