package catalog

import (
	"testing"
)

func TestNewFieldsRaiseTheVersionThatAValueNeeds(t *testing.T) {
	type item struct {
		Old int
		New string `since:"2"`
	}
	type command struct {
		Items []item
		ByKey map[int]*item
	}
	for i, test := range []struct {
		value command
		want  Version
	}{
		{command{}, V1},
		{command{Items: []item{{Old: 1}}, ByKey: map[int]*item{1: {Old: 1}, 2: nil}}, V1},
		{command{Items: []item{{}, {New: "x"}}}, V2},
		{command{ByKey: map[int]*item{1: {New: "x"}}}, V2},
	} {
		if got := versionNeeded(test.value); got != test.want {
			t.Errorf("value %d needs version %d, want %d", i, got, test.want)
		}
	}
}
