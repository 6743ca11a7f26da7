package catalog

import (
	"errors"
	"testing"

	"granary/internal/must"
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

func TestOnlyWhatEveryReplicaUnderstandsIsAdmitted(t *testing.T) {
	known := NewRequest(CloseAttempts{IDs: []uint64{1}})
	must.Do(known.Admit(V1))
	must.Do(NewRequest(RaiseVersion{Latest}).Admit(V1))

	early := Request{known.Op, known.Args, V2}
	if err := early.Admit(V1); CodeOf(err) != Upgrading {
		t.Errorf("a command of version 2 at version 1: %v", err)
	}
	must.Do(early.Admit(V2))

	for name, request := range map[string]Request{
		"operation": {"NotYetInvented", known.Args, V1},
		"field":     {known.Op, Marshal(map[string]any{"IDs": []int{1}, "NotYetInvented": true}), V1},
		"version":   {known.Op, known.Args, Latest + 1},
	} {
		if err := request.Admit(Latest); !errors.Is(err, ErrUnknown) {
			t.Errorf("an unknown %s: %v", name, err)
		}
	}
}

func TestSkippedEntryStaysRefusedWhenItIsSentAgain(t *testing.T) {
	r := newHubRig(t)
	raw := Marshal(Entry{Request: NewRequest(AddAccount{By: r.admin, Name: "ada", Kind: Person}), ID: [16]byte{15: 1}})
	b := r.db.NewIndexedBatch()
	defer b.Close()
	Machine{}.Refuse(b, raw)
	var reply Reply
	must.Do(Unmarshal(Machine{}.Apply(b, 0, raw), &reply))
	if _, err := (GetAccount{"ada"}).Run(NewView(b)); reply.Err == nil || err == nil {
		t.Fatalf("the entry was answered with %v, and looking for its account gave %v", reply.Err, err)
	}
}
