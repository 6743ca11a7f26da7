package modelinfo

import (
	"bytes"
	"encoding/json"
	"testing"
)

func FuzzSettingsAreAlwaysJSON(f *testing.F) {
	f.Add([]byte(`{"a":[NaN,-Infinity,{"b":1e3}],"c":Infinity}`))
	f.Add([]byte(`{"a":"\"NaN\\","b":"Infinity"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if got := asJSON(text); json.Valid(text) && !bytes.Equal(got, text) {
			t.Fatalf("valid JSON became %q", got)
		}
		members, _ := pickMembers(text, []string{"a", "b"})
		if _, err := json.Marshal(members); err != nil {
			t.Fatal(err)
		}
	})
}
