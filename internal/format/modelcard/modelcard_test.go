package modelcard

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"granary/internal/must"
)

func TestCards(t *testing.T) {
	const card = "---\nlicense: mit\ntags:\n- 日本語\n- 7\nlanguage: no\ndate: 2024-01-02\nloss: .nan\nnames: {0: cat}\n---\n# Title\n"
	const want = `{"date":"2024-01-02","language":"no","license":"mit","loss":".nan","names":{"0":"cat"},"tags":["日本語","7"]}`
	for _, readme := range []string{
		card, bom + card, "\n" + card, strings.ReplaceAll(card, "\n", "\r\n"), strings.ReplaceAll(card, "\n", "\r"),
		strings.ReplaceAll(card, "---", "--- "), strings.TrimSuffix(card, "\n# Title\n"),
	} {
		got, data, err := Parse(Metadata(readme), Model)
		if err != nil || string(data) != want || !slices.Equal(got.Tags, []string{"license:mit", "日本語", "7", "no"}) {
			t.Errorf("%q gave %v %s %v", readme, got, data, err)
		}
	}
	for _, readme := range []string{"", "# Title\n---\na: [\n---\n", "---\n---\n", "---\n# nothing\n---\n", "---\nno end"} {
		if _, data, err := Parse(Metadata(readme), Model); data != nil || err != nil {
			t.Errorf("%q gave %s %v", readme, data, err)
		}
	}
	bomb := "a0: &a0 [x, x]\n"
	for i := range 40 {
		bomb += fmt.Sprintf("a%d: &a%[1]d [*a%d, *a%[2]d]\n", i+1, i)
	}
	for _, metadata := range []string{"a: [\n", "- a list\n", bomb, "a: &a [*a]\n", "a: " + strings.Repeat("[", 100) + strings.Repeat("]", 100) + "\n"} {
		if _, _, err := Parse(metadata, Model); err == nil {
			t.Errorf("%.40q was accepted", metadata)
		}
	}
}

func TestMetadataCannotDeclareAPrefixForTags(t *testing.T) {
	const tagged = "%TAG ! tag:a-long-prefix\n--- #\nx: !b c\n"
	utf16 := must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(tagged))
	for _, metadata := range []string{tagged, bom + tagged, "#\r" + tagged, "#\u0085" + tagged, "#\u2028" + tagged, "#\u2029" + tagged, utf16} {
		if _, _, err := Parse(metadata, Model); err == nil {
			t.Errorf("%q was accepted", metadata)
		}
	}
	if _, _, err := Parse("prompt: |\n  %TAG is replaced\n", Model); err != nil {
		t.Error(err)
	}
}

func TestEscapesOfJSONAreReadOnlyInDoubleQuotes(t *testing.T) {
	for value, want := range map[string]string{
		`"a\/b"`: "a/b", `"\ud83e\udd17\/\u00e9"`: "\U0001f917/é", `"\ud83e"`: "\ufffd", `"a\\/b"`: `a\/b`, `"a\\\/b"`: `a\/b`,
		`a\/b`: `a\/b`, `'\ud83e\udd17'`: `\ud83e\udd17`, "|-\n  \"a\\/b\"": `"a\/b"`, hiddenBackslash + "/": hiddenBackslash + "/",
	} {
		if fields, err := parseFields("text: " + value); err != nil || fields["text"] != want {
			t.Errorf("%s gave %q, %v", value, fields["text"], err)
		}
	}
}

func TestASourceThatIsNoMappingNeverReachesAClient(t *testing.T) {
	for _, source := range []string{"", "text", "[]", "{name: n}", "{name: n, url: null}"} {
		card := "model-index: [{name: m, results: [{task: {type: t}, dataset: {type: d, name: D}, metrics: [], source: " + source + "}]}]"
		if _, data, err := Parse(card, Model); err != nil || strings.Contains(string(data), "source") || Validate(card, Model) == nil {
			t.Errorf("%q gave %s, %v, or was found valid", source, data, err)
		}
	}
}

func FuzzCard(f *testing.F) {
	f.Add("---\nbase: &b {tags: x}\n<<: *b\nlibrary_name: [a, {b: c}]\n---\ntext")
	f.Fuzz(func(t *testing.T, readme string) {
		card, data, err := Parse(Metadata(readme), Model)
		if len(card.Tags) > maxTags || len(data) > MaxMetadata || data != nil && (err != nil || !json.Valid(data) || data[0] != '{') {
			t.Errorf("got %v %s %v", card, data, err)
		}
	})
}

func FuzzModelIndex(f *testing.F) {
	f.Add([]byte(`{"model-index":[{"name":"m","results":[{"task":{"type":"t"},"dataset":{"type":"d","name":"d"},"source":{"url":"u"},"metrics":[{"type":"a","value":1}]}]}]}`))
	f.Fuzz(func(_ *testing.T, text []byte) { _ = Validate(string(text), Model) })
}
