package catalog_test

import (
	"errors"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/storage"
	"granary/internal/must"
)

func TestOnlyWhatEveryReplicaUnderstandsIsAdmitted(t *testing.T) {
	known := catalog.NewRequest(storage.CloseAttempts{IDs: []uint64{1}})
	must.Do(known.Admit(catalog.V1))
	must.Do(catalog.NewRequest(catalog.RaiseVersion{catalog.Latest}).Admit(catalog.V1))

	early := catalog.Request{known.Op, known.Args, catalog.V2}
	if err := early.Admit(catalog.V1); catalog.CodeOf(err) != catalog.Upgrading {
		t.Errorf("a command of version 2 at version 1: %v", err)
	}
	must.Do(early.Admit(catalog.V2))

	for name, request := range map[string]catalog.Request{
		"operation": {"NotYetInvented", known.Args, catalog.V1},
		"field":     {known.Op, catalog.Marshal(map[string]any{"IDs": []int{1}, "NotYetInvented": true}), catalog.V1},
		"version":   {known.Op, known.Args, catalog.Latest + 1},
	} {
		if err := request.Admit(catalog.Latest); !errors.Is(err, catalog.ErrUnknown) {
			t.Errorf("an unknown %s: %v", name, err)
		}
	}
}

func TestSkippedEntryStaysRefusedWhenItIsSentAgain(t *testing.T) {
	r := catalogtest.New(t)
	raw := catalog.Marshal(catalog.Entry{Request: catalog.NewRequest(accounts.AddAccount{By: r.Admin, Name: "ada", Kind: accounts.Person}), ID: [16]byte{15: 1}})
	b := r.DB.NewIndexedBatch()
	defer b.Close()
	catalog.Machine{}.Refuse(b, raw)
	var reply catalog.Reply
	must.Do(catalog.Unmarshal(catalog.Machine{}.Apply(b, 0, raw), &reply))
	if _, err := (accounts.GetAccount{Name: "ada"}).Run(catalog.NewView(b)); reply.Err == nil || err == nil {
		t.Fatalf("the entry was answered with %v, and looking for its account gave %v", reply.Err, err)
	}
}
