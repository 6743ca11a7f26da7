package hubapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"granary/internal/format/gitobj"
)

// Entry is one item in the listing of a tree, exactly as the hub sent it.
type Entry struct {
	Type    string // "file" or "directory"
	Path    string
	Size    int64
	OID     string               // git's id
	LFS     struct{ OID string } // the SHA-256 of a large file
	XetHash string               // empty unless the file can be downloaded by Xet
}

// File is a file of a revision, whose size and ids ParseFiles has checked, so the ids are safe to use as names on a disk.
// Its path has not been checked.
type File struct {
	Path    string
	Size    int64
	SHA256  string // may be empty unless the file is large
	Oid     string // git's id
	XetHash string
	Large   bool   // git has only a pointer to the content
	Written uint64 // as in checkpoint.Age, or zero if the listing does not say
}

// ETag returns the id by which the stock client knows the file's content.
func (f File) ETag() string {
	if f.Large {
		return f.SHA256
	}
	return f.Oid
}

func (f File) wellFormed() bool {
	sumIsOptional := !f.Large && f.SHA256 == ""
	return f.Size >= 0 && gitobj.IsOid(f.Oid) && (sumIsOptional || IsHash(f.SHA256)) && (f.XetHash == "" || IsHash(f.XetHash))
}

// IsHash reports whether text has the form of a SHA-256 or a Xet hash: 64 hexadecimal digits in lower case.
func IsHash(text string) bool { return len(text) == 64 && strings.Trim(text, "0123456789abcdef") == "" }

// ParseFiles returns the files on one page of a tree's listing. It fails if any of them is malformed.
func ParseFiles(body []byte) (files []File, _ error) {
	var page []struct {
		Entry
		SHA256  string                // only Granary gives this, and only if it is asked to
		Written uint64                // likewise
		LFS     *struct{ OID string } // replaces Entry.LFS by a pointer, to tell an empty object from none
	}
	if err := json.Unmarshal(body, &page); err != nil {
		return nil, fmt.Errorf("the hub's listing is malformed: %w", err)
	}
	for _, e := range page {
		if e.Type != "file" {
			continue
		}
		f := File{Path: e.Path, Size: e.Size, SHA256: e.SHA256, Oid: e.OID, XetHash: e.XetHash, Large: e.LFS != nil, Written: e.Written}
		if f.Large {
			f.SHA256 = e.LFS.OID
		}
		if !f.wellFormed() {
			return nil, fmt.Errorf("the hub's listing of %.200q is malformed", f.Path)
		}
		files = append(files, f)
	}
	return files, nil
}

// nextLink matches a link whose relation is "next", with or without quotes, and alone or among others.
var nextLink = regexp.MustCompile(`(?i)(?:<([^>]*)>[^<]*)?\brel\s*=\s*(?:next\s*(?:[;,]|$)|"(?:[^"]*\s)?next(?:\s[^"]*)?")`)

// NextPage reports whether a listing has a page after this answer, and returns its URL. That is empty if the link is malformed.
func NextPage(resp *http.Response) (link string, more bool) {
	match := nextLink.FindStringSubmatch(strings.Join(resp.Header.Values("Link"), ", "))
	if match == nil {
		return "", false
	}
	return match[1], true
}
