package pinning

// This file keeps in cookies what a process has read.
//
// Any number of threads may read at once, and their cookies must still fit in a request. So there is a fixed number of
// slots, and each file is written into two of them, over whatever they hold. If either slot is empty, the process has not
// read the file. If both hold other files, it may have. A cookie's name also has a little of the commit's id, so that the
// answers for two versions of a file, on their way at the same time, do not overwrite each other.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"

	"granary/internal/gateway/api"
)

const slotPrefix, readSlots = "gr_r", 96

// uses is a set of the ways in which a process has read a file.
type uses uint8

const (
	streamed  uses = 1 << iota // from its start with no end given, so it may be resumed
	inHeader                   // by safetensorsProbe
	inOnePart                  // by a range that covered it
	inParts                    // so it may still be open
)

// reading is what a process has read at one URL.
type reading struct {
	this, others uses // of the version that the URL means now, and of any other
	overwritten  bool // other files have its slots, so it may have been read in any way
}

// slots returns the starts of the names of the file's two cookies, and the start of their values.
func (v *version) slots() (names [2]string, file string) {
	key := v.fileKey("", v.Request.PathValue("path"))
	if parts, rev := v.pathParts(); parts[rev-1] == "raw" {
		key += " raw" // one who has read a file's pointer has not begun to read the file
	}
	sum := sha256.Sum256([]byte(key))
	first := binary.BigEndian.Uint32(sum[:]) % readSlots
	second := (first + 1 + binary.BigEndian.Uint32(sum[4:])%(readSlots-1)) % readSlots
	return [2]string{fmt.Sprintf("%s%x.", slotPrefix, first), fmt.Sprintf("%s%x.", slotPrefix, second)}, fmt.Sprintf("%x.", sum[8:12])
}

func (v *version) key() string { return versionKey(v.e)[:10] }

// readSoFar returns what the request's cookies say about its URL.
func (v *version) readSoFar() reading {
	var r reading
	slots, file := v.slots()
	first, second := v.cookiesStarting(slots[0]), v.cookiesStarting(slots[1])
	r.overwritten = len(first) > 0 && len(second) > 0
	for _, cookie := range slices.Concat(first, second) {
		var this, others uses
		var key string
		if _, err := fmt.Sscanf(cookie.Value, file+"%1x%1x%s", &this, &others, &key); err != nil {
			continue
		}
		r.overwritten, r.others = false, r.others|others
		if key == v.key() {
			r.this |= this
		} else {
			r.others |= this
		}
	}
	return r
}

// noteRead writes r into the file's slots. A browser that is signed in gets no cookies: it names the version when it
// resumes, and a page's images could crowd out the cookie of its login.
func (v *version) noteRead(r reading) {
	if v.hasCookie(api.SessionCookie) {
		return
	}
	v.noteFirst(v.at)
	slots, file := v.slots()
	value := fmt.Sprintf("%s%x%x%s", file, r.this, r.others, v.key())
	for _, slot := range slots {
		held, name := v.cookiesStarting(slot), slot+v.at.ID.String()[:3]
		if len(held) == 1 && held[0].Value == value {
			continue
		}
		http.SetCookie(v.W, &http.Cookie{Name: name, Value: value, Path: "/"})
		for _, cookie := range held {
			if cookie.Name != name {
				v.deleteCookies(cookie.Name)
			}
		}
	}
}
