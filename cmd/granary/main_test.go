package main

import "testing"

func TestACommandStartsWithoutDescribingTheOthers(t *testing.T) {
	for _, command := range newParser(t.Context()).Model.Children {
		if known := parserFor(t.Context(), command.Name).Model.Children; len(known) != 1 || known[0].Name != command.Name {
			t.Errorf("the parser for %s knows %d commands", command.Name, len(known))
		}
	}
}
