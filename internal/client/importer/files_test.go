package importer

import (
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
