package hub

import (
	"encoding/json"

	"granary/internal/gateway/answers"
)

const renderedBytes = 64 << 20

// rendered caches listings as JSON.
type rendered struct{ *answers.Cache }

func newRendered(most int) *rendered { return &rendered{answers.New(most)} }

// get returns the JSON of what build makes, which must depend on nothing but the key.
func (r *rendered) get(key string, build func() any) ([]byte, error) {
	return r.Get(key, func() ([]byte, error) { return json.Marshal(build()) })
}
