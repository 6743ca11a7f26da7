package catalog

import (
	"crypto/sha1"
	"encoding/hex"
	"fmt"
)

// Oid is a git object id. Git's names are for clients only: pages and file
// contents are stored under SHA-256, so a SHA-1 collision cannot swap them.
type Oid [20]byte

func (o Oid) String() string { return hex.EncodeToString(o[:]) }

func gitHash(kind string, body []byte) Oid {
	h := sha1.New()
	fmt.Fprintf(h, "%s %d\x00", kind, len(body))
	h.Write(body)
	return Oid(h.Sum(nil))
}

// BlobOid is the id of a regular file with this content.
func BlobOid(content []byte) Oid { return gitHash("blob", content) }

// Pointer is what git holds in place of a large file.
func Pointer(sum SHA256, size int64) []byte {
	return fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", sum, size)
}

// appendGit appends an entry as it stands in a git tree object.
func appendGit(b []byte, e *TreeEntry, name []byte) []byte {
	mode := "100644 "
	if e.Kind == Folder {
		mode, name = "40000 ", name[:len(name)-1]
	}
	b = append(append(b, mode...), name...)
	return append(append(b, 0), e.Oid[:]...)
}

// gitObject is the commit as git would store it.
func (c Commit) gitObject() []byte {
	b := fmt.Appendf(nil, "tree %s\n", c.Tree)
	if c.Parent != (Oid{}) {
		b = fmt.Appendf(b, "parent %s\n", c.Parent)
	}
	who := fmt.Sprintf("%s <%[1]s@users.granary.invalid> %d +0000", c.Author, c.Time.Unix())
	b = fmt.Appendf(b, "author %s\ncommitter %[1]s\n\n%s\n", who, c.Summary)
	if c.Description != "" {
		b = fmt.Appendf(b, "\n%s\n", c.Description)
	}
	return b
}
