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
