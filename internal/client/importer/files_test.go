package importer

import (
	"fmt"
	"path"
	"slices"
	"testing"

	"granary/internal/client/hubapi"
)

func TestRulesAreCommittedBeforeTheFilesThatNeedThem(t *testing.T) {
	var order []string
	for _, change := range differences([]hubapi.File{{Path: "old"}}, []hubapi.File{{Path: "a/w.dat", Oid: "1"}, {Path: ".gitattributes", Oid: "2"}}) {
		order = append(order, change.Path)
	}
	if !slices.Equal(order, []string{"old", ".gitattributes", "a/w.dat"}) {
		t.Errorf("the order is %q", order)
	}
}

func TestALargeFileThatTurnsRegularGoesBeforeItsRuleDoes(t *testing.T) {
	changes := differences([]hubapi.File{{Path: "rows", Large: true, SHA256: "1"}}, []hubapi.File{{Path: "rows", Oid: "2"}, {Path: ".gitattributes", Oid: "3"}})
	if len(changes) != 3 || changes[0].Path != "rows" || !changes[0].deleted || changes[2].Path != "rows" || changes[2].deleted {
		t.Errorf("the changes are %+v", changes)
	}
}

func TestRulesChangeTogetherAndAfterAllOtherDeletions(t *testing.T) {
	// The root's rules go, and those of a file that stays move to its own folder.
	wanted := []hubapi.File{{Path: "kept/.gitattributes", Oid: "1"}, {Path: "kept/w", Large: true, SHA256: "2"}}
	for _, gone := range []int{maxCommitChanges - 2, maxCommitChanges - 1, maxCommitChanges, maxCommitChanges + 1} {
		present := []hubapi.File{{Path: ".gitattributes", Oid: "3"}, wanted[1]}
		for i := range gone {
			present = append(present, hubapi.File{Path: fmt.Sprint("images/", i), Large: true, SHA256: "4"})
		}
		has := map[string]bool{}
		for _, f := range present {
			has[f.Path] = true
		}
		for changes := differences(present, wanted); len(changes) > 0; {
			n := fitInOneCommit(changes)
			for _, c := range changes[:n] {
				has[c.Path] = !c.deleted
			}
			changes = changes[n:]
			for _, f := range present {
				if f.Large && has[f.Path] && !has[".gitattributes"] && !has[path.Dir(f.Path)+"/.gitattributes"] {
					t.Fatalf("with %d files to delete, a commit leaves %s without a rule", gone, f.Path)
				}
			}
		}
	}
}
