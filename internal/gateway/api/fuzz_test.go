package api

import (
	"encoding/json"
	"testing"
)

// A request's memory is reserved by this count, before the body is decoded.
func FuzzJSONIsNeverLargerThanCounted(f *testing.F) {
	f.Add([]byte(`{"a\\": [1, {}, "\"]"], "b": [[[null]]]}`))
	var measure func(v any) (values, depth int)
	measure = func(v any) (values, depth int) {
		items, _ := v.([]any)
		members, _ := v.(map[string]any)
		for _, member := range members {
			items = append(items, member)
		}
		for _, item := range items {
			n, d := measure(item)
			values, depth = values+n, max(depth, d+1)
		}
		return values + 1, depth
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var v any
		_ = json.Unmarshal(text, &v) // what is malformed stays nil
		values, depth := measure(v)
		if counted, deepest := countJSON(text); counted < values || deepest < depth {
			t.Fatalf("%d values, %d deep, were counted as %d and %d", values, depth, counted, deepest)
		}
	})
}
