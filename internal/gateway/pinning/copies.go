package pinning

// This file tells a copy of a small file from an upload, although the client sends both as bytes. Before a copy it looks up
// the source, and makes no preupload of the target. committing/sentfiles.go needs to know, since it counts preuploads.

import (
	"encoding/base64"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

// lookedUpCookie marks a process that has looked up paths. Its value is the contentSet of the small files that it found.
const lookedUpCookie = "gr_looked"

// contentSet is a Bloom filter of files' SHA-256, with one bit for each. It never misses a member, however many it has.
type contentSet [128]byte

func (s *contentSet) add(sum catalog.SHA256) { s[sum[0]/2] |= 1 << (sum[1] % 8) }

func (s *contentSet) mayHave(sum catalog.SHA256) bool { return s[sum[0]/2]&(1<<(sum[1]%8)) != 0 }

func isSmall(kind trees.EntryKind) bool { return kind == trees.Inline || kind == trees.Stored }

func (p Process) lookedUp() (set contentSet) {
	if cookie, err := p.Request.Cookie(lookedUpCookie); err == nil {
		bits, _ := base64.RawURLEncoding.DecodeString(cookie.Value)
		copy(set[:], bits)
	}
	return set
}

// NoteLookedUp records that the process has looked up paths, and what it has found in the commit at.
func (p Process) NoteLookedUp(at revisions.Commit, paths []string, found []trees.TreeEntry) {
	if !p.keepsSteps() {
		return
	}
	p.noteEqualFiles(at, paths, found)
	before := p.lookedUp()
	set := before
	for _, e := range found {
		if isSmall(e.Kind) {
			set.add(e.SHA256)
		}
	}
	if set != before || !p.hasCookie(lookedUpCookie) {
		p.setUploadCookie(lookedUpCookie, base64.RawURLEncoding.EncodeToString(set[:]), 0)
	}
}

// smallCopies returns the value of committing.Sender's Copies.
func (p Process) smallCopies(changes []trees.Change) (copies []int) {
	if !p.hasCookie(lookedUpCookie) {
		return nil
	}
	sources, asked := p.lookedUp(), p.askedSinceLastCommit()
	for i, change := range changes {
		if isSmall(change.Kind) && sources.mayHave(change.ContentSum()) && !asked[string(hashPaths(change.Path))] {
			copies = append(copies, i)
		}
	}
	return copies
}

// askedSinceLastCommit returns the hashes of the paths that the process has preuploaded to this branch since its last commit.
func (p Process) askedSinceLastCommit() map[string]bool {
	asked, lists, ours := map[string]bool{}, p.longLists(), p.branchKey()
	var lastCommit uint64
	for _, s := range p.steps() {
		if s.Value == heardValue {
			lastCommit = max(lastCommit, s.command)
		} else if branch, encoded := s.branchAndList(lists); branch == ours && s.command >= lastCommit {
			list, _ := base64.RawURLEncoding.DecodeString(encoded)
			for hash := range slices.Chunk(list, pathHash) {
				asked[string(hash)] = true
			}
		}
	}
	return asked
}
