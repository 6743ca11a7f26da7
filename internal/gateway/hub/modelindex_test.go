package hub_test

import (
	"encoding/json"
	"strings"
	"testing"

	"granary/internal/must"
)

func TestAModelIndexThatTheClientCannotLoadIsRefused(t *testing.T) {
	r := newRig(t)
	validate := func(status int, kind, index string) string {
		t.Helper()
		body := must.Get(json.Marshal(map[string]any{"repoType": kind, "content": "---\nmodel-index: " + index + "\n---\n"}))
		return r.Want(status, "ann", "POST /api/validate-yaml", string(body)).Body
	}
	const whole = "[{name: m, results: [{task: {type: t}, dataset: {type: d, name: D}, source: {name: s, url: u}, metrics: [{type: a, value: .nan}]}]}]"
	for _, index := range []string{whole, "", "[]", "[{name: m, results: []}]", strings.Replace(whole, ".nan", "null", 1)} {
		validate(200, "model", index)
	}
	for part, want := range map[string]string{
		"name: m, ": "model-index[0] must", "task: {type: t}, ": "results[0] must", ", name: D": "results[0].dataset must",
		", url: u": "results[0].source must", ", value: .nan": "metrics[0] must",
	} {
		if got := validate(400, "model", strings.Replace(whole, part, "", 1)); !strings.Contains(got, want) {
			t.Errorf("without %q: %s", part, got)
		}
	}
	validate(400, "model", "oops")
	validate(200, "dataset", "oops")
}

func TestACardThatNeverClosesGetsAWarning(t *testing.T) {
	r := newRig(t)
	for readme, warned := range map[string]bool{`---\nlicense: mit\n# Title`: true, `---\n---\n`: false, `# Title\n---\n`: false} {
		if got := r.Want(200, "ann", "POST /api/validate-yaml", `{"content":"`+readme+`"}`).Body; strings.Contains(got, "no metadata") != warned {
			t.Errorf("%s gave %s", readme, got)
		}
	}
}
