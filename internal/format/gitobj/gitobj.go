// Package gitobj computes the ids that git would give to files, folders and commits.
package gitobj

import (
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"hash"
	"strings"
	"time"
)

// Oid is a git object id. The hub shows these ids to clients, but stores folders and file
// contents under their SHA-256, so a SHA-1 collision cannot make it serve one in place of another.
type Oid [20]byte

func (o Oid) String() string { return hex.EncodeToString(o[:]) }

// IsOid reports whether text is a whole object id as String writes it: 40 hexadecimal digits in lower case.
func IsOid(text string) bool { return len(text) == 40 && strings.Trim(text, "0123456789abcdef") == "" }

func newHash(kind string, size int64) hash.Hash {
	h := sha1.New()
	fmt.Fprintf(h, "%s %d\x00", kind, size)
	return h
}

func oidOf(kind string, body []byte) Oid {
	h := newHash(kind, int64(len(body)))
	h.Write(body)
	return Oid(h.Sum(nil))
}

// NewBlobHash returns a hash that gives the id of a regular file of this size, once its content has been written to it.
func NewBlobHash(size int64) hash.Hash { return newHash("blob", size) }

// BlobOid is the id of a regular file with this content.
func BlobOid(content []byte) Oid { return oidOf("blob", content) }

// Pointer is what git holds in place of a large file.
func Pointer(sum [32]byte, size int64) []byte {
	return fmt.Appendf(nil, "version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize %d\n", sum, size)
}

// AppendTreeEntry appends an entry as it stands in a tree object. A folder's name ends in a slash.
func AppendTreeEntry(tree, name []byte, id Oid) []byte {
	mode := "100644 "
	if last := len(name) - 1; name[last] == '/' {
		mode, name = "40000 ", name[:last]
	}
	tree = append(append(tree, mode...), name...)
	return append(append(tree, 0), id[:]...)
}

// TreeOid is the id of a folder whose entries AppendTreeEntry has written in order.
func TreeOid(tree []byte) Oid { return oidOf("tree", tree) }

// CommitOid is the id of a commit object, such as Commit returns.
func CommitOid(commit []byte) Oid { return oidOf("commit", commit) }

// Commit returns a commit object. A zero parent makes a first commit. The author is a user's name.
func Commit(tree, parent Oid, author string, made time.Time, summary, description string) []byte {
	b := fmt.Appendf(nil, "tree %s\n", tree)
	if parent != (Oid{}) {
		b = fmt.Appendf(b, "parent %s\n", parent)
	}
	who := fmt.Sprintf("%s <%[1]s@users.granary.invalid> %d +0000", author, made.Unix())
	b = fmt.Appendf(b, "author %s\ncommitter %[1]s\n\n%s\n", who, summary)
	if description != "" {
		b = fmt.Appendf(b, "\n%s\n", description)
	}
	return b
}
