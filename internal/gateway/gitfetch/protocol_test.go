package gitfetch

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/go-git/go-git/v5/plumbing/protocol/packp/sideband"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// line is a repository of three commits with no files. test/e2e compares real ones with git's own server.
type line struct{}

func (line) Resolve(string) (revisions.Commit, error) {
	return revisions.Commit{ID: gitobj.Oid{1}, Depth: 1}, nil
}

func (line) History(from gitobj.Oid) ([]revisions.Commit, error) {
	if n := from[0]; n <= 3 && from == (gitobj.Oid{n}) {
		return []revisions.Commit{{ID: from, Parent: gitobj.Oid{n - 1}, Depth: int(n), Tree: gitobj.TreeOid(nil)}}, nil
	}
	return nil, catalog.Refuse(trees.RevisionNotFound, "no such commit")
}

// squashed is a commit that the repository once had.
var squashed = gitobj.Oid{7}

func (line) HasHad(id gitobj.Oid) (bool, error) { return id == squashed, nil }

func (line) List(trees.PageID, string, string) (browsing.Listing, error) {
	return browsing.Listing{}, nil
}
func (line) Stat(trees.PageID, string) (trees.TreeEntry, error) { return trees.TreeEntry{}, nil }
func (line) Send(io.Writer, trees.TreeEntry) error              { return nil }

func packets(lines ...string) (out string) {
	for _, text := range lines {
		if text == "" {
			out += "0000"
		} else {
			out += fmt.Sprintf("%04x%s\n", len(text)+5, text)
		}
	}
	return out
}

// A compressor may write a block of 65,535 bytes at once.
func TestAnyWriteFitsIntoPackets(t *testing.T) {
	var wire bytes.Buffer
	want := bytes.Repeat([]byte("pack"), 50_000)
	_, err := packBand{sideband.NewMuxer(sideband.Sideband64k, &wire)}.Write(want)
	if got, _ := io.ReadAll(sideband.NewDemuxer(sideband.Sideband64k, &wire)); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d of %d bytes arrived: %v", len(got), len(want), err)
	}
}

// The first answer of such a fetch may have told git that the commit's ancestors are coming.
func TestNoPackDeepensAHistoryThatEndsAtASquashedCommit(t *testing.T) {
	for _, test := range []struct {
		end         gitobj.Oid
		able, depth string
		refused     bool
	}{
		{squashed, "", "2147483647", true},
		{squashed, " deepen-relative", "1", true},
		{squashed, "", "1000000", false},
		{gitobj.Oid{9}, "", "2147483647", false}, // a commit from another remote
	} {
		var out bytes.Buffer
		body := packets("want "+gitobj.Oid{3}.String()+test.able, "shallow "+test.end.String(), "deepen "+test.depth, "", "done")
		err := Answer(t.Context(), &out, strings.NewReader(body), line{}, false)
		if (err != nil) != test.refused || strings.Contains(out.String(), "PACK") == test.refused {
			t.Errorf("%+v gave %q, with %v", test, &out, err)
		}
	}
}

func FuzzEveryRequestGetsAPackOrAReason(f *testing.F) {
	id := func(n byte) string { return gitobj.Oid{n}.String() }
	f.Add(packets("want "+id(3), "", "have "+id(1), "have "+id(9), "done"))
	f.Add(packets("want "+id(3)+" deepen-relative side-band-64k", "shallow "+id(2), "deepen 1", "", "done"))
	f.Add(packets("want "+id(3), "want "+id(0), "deepen-not tag", "", "done"))
	f.Add(packets("want "+id(9), "", "done"))
	f.Add("")
	f.Fuzz(func(t *testing.T, body string) {
		var out bytes.Buffer
		err := Answer(t.Context(), &out, strings.NewReader(body), line{}, false)
		req, _ := readRequest(strings.NewReader(body))
		if err != nil && !strings.Contains(out.String(), "ERR ") || err == nil && req.done != strings.Contains(out.String(), "PACK") {
			t.Errorf("the answer is %q, with %v", &out, err)
		}
	})
}
