package gitfetch

import (
	"fmt"
	"io"
	"testing"

	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// run is a repository whose every commit adds a rule for a large file to the root's .gitattributes. Its folder "base" has
// rules of its own and one large file, and its other folders are empty. A root's page is the number of its commit.
type run struct {
	line
	nested string
	lists  int
}

const runLength, runFolders = 20, 50

func (r *run) List(root trees.PageID, folder, _ string) (l browsing.Listing, _ error) {
	r.lists++
	switch folder {
	case "":
		l.Entries = []trees.TreeEntry{r.rules(root, trees.AttributesPath), {Name: "base", Kind: trees.Folder, Page: trees.PageID{0, 1}}}
		for i := range byte(runFolders) {
			l.Entries = append(l.Entries, trees.TreeEntry{Name: fmt.Sprint(i), Kind: trees.Folder, Page: trees.PageID{0, 2, i}})
		}
	case "base":
		l.Entries = []trees.TreeEntry{r.rules(root, "base/.gitattributes"), {Name: "base/w.dat", Kind: trees.Large, Size: 1000}}
	}
	return l, nil
}

func (r *run) rules(root trees.PageID, path string) trees.TreeEntry {
	return trees.TreeEntry{Name: path, Kind: trees.Inline, Size: 1, Oid: gitobj.Oid{root[0], byte(len(path))}}
}

func (r *run) Stat(root trees.PageID, path string) (e trees.TreeEntry, _ error) {
	if path == trees.AttributesPath || path == "base/.gitattributes" {
		e = r.rules(root, path)
	}
	return e, nil
}

func (r *run) Send(w io.Writer, e trees.TreeEntry) error {
	text := r.nested
	if e.Name == trees.AttributesPath {
		text = fmt.Sprintf("/base/w.dat -text filter=lfs diff=lfs merge=lfs\n/%d.dat -text filter=lfs diff=lfs merge=lfs\n", e.Oid[0])
	}
	_, err := io.WriteString(w, text)
	return err
}

func TestNestedRulesDoNotMakeEveryAncestorListEveryFolder(t *testing.T) {
	var sent []*revisions.Commit
	for n := range byte(runLength) {
		sent = append(sent, &revisions.Commit{ID: gitobj.Oid{n + 1}, Root: trees.PageID{n + 1}, Covered: true, Excepted: true})
	}
	r := &run{nested: "*.bin filter=lfs\n"}
	if err := checkSent(t.Context(), r, sent, nil); err != nil || r.lists > 4*(runLength+runFolders) {
		t.Errorf("%d listings: %v", r.lists, err)
	}
	if checkSent(t.Context(), &run{nested: "*.dat -filter\n"}, sent, nil) == nil {
		t.Error("a nested rule that leaves a pointer was accepted")
	}
}
