package main

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"granary/internal/must"
)

func TestANameCannotSteerTheTerminalThroughJSONOrAnError(t *testing.T) {
	const steering = "\u009b\u202e\x7f\U000e0041"
	name := "é" + steering + "31m"
	text, back := printableJSON(string(must.Get(json.Marshal(name)))), ""
	must.Do(json.Unmarshal([]byte(text), &back))
	if back != name || strings.ContainsAny(text, steering) {
		t.Errorf("%+q is printed as %+q", name, text)
	}
	if text := (printableError{errors.New("first\n" + name)}).Error(); strings.ContainsAny(text, steering) || !strings.HasPrefix(text, "first\né") {
		t.Errorf("the error is printed as %+q", text)
	}
}
