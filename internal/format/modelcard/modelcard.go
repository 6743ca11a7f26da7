// Package modelcard reads the YAML metadata at the top of a model's or a dataset's README.
//
// Anyone can send a card, and a few lines of YAML can expand to gigabytes. So the size of the text, its number of
// values, its depth and the expansion of its aliases are all bounded, and ParseMemory says beforehand how much memory
// parsing can take.
package modelcard

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// MaxMetadata is the most bytes that a card's metadata may have, both as YAML and as JSON.
const MaxMetadata = 1 << 20

// Kind says what a card describes, which decides the fields that become tags.
type Kind string

// The kinds of card. One of any other kind has no tags.
const (
	Model   Kind = "model"
	Dataset Kind = "dataset"
)

// Summary is the part of a card by which repositories are listed and searched.
type Summary struct {
	Tags              []string
	Pipeline, Library string
}

type object = map[string]any

const (
	bom       = "\ufeff"
	maxTags   = 64
	maxTagLen = 100
	maxDepth  = 64
	// maxIndicators bounds what the YAML parser builds. An indicator is a character that can start a value, such as a
	// colon or a comma. The largest real cards have about one in 25 bytes.
	maxIndicators = 1 << 16
	// aliasedValues is how many more values a card may have than its own text could hold.
	aliasedValues = 20_000
)

var (
	cardStart = regexp.MustCompile(`^\s*---[ \t]*[\r\n]`)
	cardEnd   = regexp.MustCompile(`(?:^|[\r\n])(---[ \t]*(?:[\r\n]|$))`)
	// tagDirective starts a line, by any of YAML's line breaks. The parser copies the text that it declares into every
	// tagged value, before anything can count those bytes.
	tagDirective = regexp.MustCompile(`(?:^|[\r\n\x{85}\x{2028}\x{2029}\x{feff}])%TAG[ \t]`)
)

// Split separates a README's YAML metadata, if it has any, from its Markdown.
func Split(readme string) (metadata, markdown string) {
	readme = strings.TrimPrefix(readme, bom)
	if start := cardStart.FindString(readme); start != "" {
		rest := readme[len(start):]
		if end := cardEnd.FindStringSubmatchIndex(rest); end != nil {
			return rest[:end[2]], rest[end[3]:]
		}
	}
	return "", readme
}

// Unclosed reports whether a README begins as if it had metadata, which never ends. Clients take all of it for Markdown.
func Unclosed(readme string) bool {
	readme = strings.TrimPrefix(readme, bom)
	_, markdown := Split(readme)
	return cardStart.MatchString(readme) && len(markdown) == len(readme)
}

var errTooLarge = fmt.Errorf("the metadata is larger than %d bytes, has more than %d keys and list items, or is nested more than %d deep",
	MaxMetadata, maxIndicators, maxDepth)

// countIndicators counts the characters that can start a YAML value. None starts more than three values, so the count
// bounds the size of the parsed document without parsing it.
func countIndicators(metadata string) (n int) {
	for i, c := range []byte(metadata) {
		if strings.IndexByte(",:?[{", c) >= 0 || c == '-' && (i+1 == len(metadata) || metadata[i+1] <= ' ' || metadata[i+1] >= 0x80) {
			n++
		}
	}
	return n
}

// The memory that parsing a card's metadata takes.
const (
	perIndicator, perByte = 900, 24
	forAliases            = perByte * MaxMetadata
)

// WorstParseMemory is the most that ParseMemory can be for the metadata of any README of this many bytes.
func WorstParseMemory(size int64) int64 { return perIndicator*min(size, maxIndicators) + forAliases }

// ParseMemory is the most memory that Parse takes for this metadata.
func ParseMemory(metadata string) int64 {
	indicators := countIndicators(metadata)
	if len(metadata) > MaxMetadata || indicators > maxIndicators {
		return 0 // it is refused unparsed
	}
	if strings.Contains(metadata, "*") && strings.Contains(metadata, "&") {
		return int64(perIndicator*indicators + forAliases)
	}
	return int64(perIndicator*indicators + perByte*len(metadata))
}

// Parse returns a card's summary, and all its metadata as JSON. The JSON is nil if the metadata is empty.
func Parse(text string, kind Kind) (Summary, []byte, error) {
	fields, err := parseFields(text)
	if err != nil || fields == nil {
		return Summary{}, nil, err
	}
	data, err := encodeForClients(fields)
	if err != nil {
		return Summary{}, nil, err
	}
	return summarise(fields, kind), data, nil
}

// Validate refuses what Parse does, and also a model's card that huggingface_hub could not load.
func Validate(text string, kind Kind) error {
	fields, err := parseFields(text)
	if err == nil && kind != Dataset {
		err = checkModelIndex(fields["model-index"])
	}
	if err == nil {
		_, err = encodeForClients(fields)
	}
	return err
}

// parseFields returns nil if the metadata is empty.
func parseFields(text string) (object, error) {
	indicators := countIndicators(text)
	if len(text) > MaxMetadata || indicators > maxIndicators {
		return nil, errTooLarge
	}
	if !utf8.ValidString(text) { // the parser would also read UTF-16, in which the checks here find nothing
		return nil, errors.New("the metadata is not UTF-8")
	}
	if tagDirective.MatchString(text) {
		return nil, errors.New("the metadata may not have a %TAG directive")
	}
	doc, err := parseYAML(text)
	if err != nil || len(doc.Content) == 0 {
		return nil, err
	}
	budget := expansionBudget{MaxMetadata, 3*indicators + aliasedValues}
	value, err := toJSONValue(doc.Content[0], 0, &budget)
	if err != nil || value == nil {
		return nil, err
	}
	fields, ok := value.(object)
	if !ok {
		return nil, errors.New("the metadata must be a mapping of keys to values")
	}
	return fields, nil
}

// encodeForClients returns the fields as JSON. It first takes out whatever would make the stock client raise an exception
// on every lookup of the repository.
func encodeForClients(fields object) ([]byte, error) {
	for _, name := range []string{"self", "ignore_metadata_errors", "eval_results"} { // the keys become a constructor's arguments
		delete(fields, name)
	}
	if fields["tags"] != nil {
		fields["tags"] = labels(fields["tags"])
	}
	dropOddSources(fields["model-index"])
	data, err := json.Marshal(fields)
	if len(data) > MaxMetadata {
		return nil, errTooLarge
	}
	return data, err
}

// expansionBudget is how many more bytes and values a card may expand to.
type expansionBudget struct{ bytes, values int }

// toJSONValue converts YAML to what JSON can hold. Aliases spend the budget each time they are used.
func toJSONValue(n *yaml.Node, depth int, budget *expansionBudget) (_ any, err error) {
	budget.bytes, budget.values = budget.bytes-1-len(n.Value), budget.values-1
	if budget.bytes < 0 || budget.values < 0 || depth > maxDepth {
		return nil, errTooLarge
	}
	if n.Kind == yaml.AliasNode {
		return toJSONValue(n.Alias, depth+1, budget)
	}
	items := make([]any, len(n.Content))
	for i, child := range n.Content {
		if items[i], err = toJSONValue(child, depth+1, budget); err != nil {
			return nil, err
		}
	}
	switch n.Kind {
	case yaml.SequenceNode:
		return items, nil
	case yaml.MappingNode:
		fields := object{}
		for i := 0; i+1 < len(items); i += 2 {
			if merged, ok := items[i+1].(object); ok && n.Content[i].ShortTag() == "!!merge" {
				for k, v := range merged {
					if _, set := fields[k]; !set {
						fields[k] = v
					}
				}
			} else {
				fields[fmt.Sprint(items[i])] = items[i+1]
			}
		}
		return fields, nil
	}
	var value any
	if slices.Contains([]string{"!!int", "!!float", "!!bool", "!!null"}, n.ShortTag()) && n.Decode(&value) == nil {
		if f, ok := value.(float64); !ok || !math.IsInf(f, 0) && !math.IsNaN(f) {
			return value, nil
		}
	}
	return n.Value, nil
}

// labels reads a field that may be one word or a list of them.
func labels(value any) []string {
	out := []string{}
	switch v := value.(type) {
	case []string:
		return v
	case []any:
		for _, item := range v {
			out = append(out, labels(item)...)
		}
	case object, nil:
	default:
		out = append(out, fmt.Sprint(v))
	}
	return out
}

// tagFields lists the fields that become tags, each with its prefix, as on the public Hub.
var tagFields = map[Kind][][2]string{
	Model: {
		{"library_name", ""}, {"pipeline_tag", ""}, {"license", "license:"}, {"base_model", "base_model:"},
		{"tags", ""}, {"datasets", "dataset:"}, {"language", ""},
	},
	Dataset: {
		{"license", "license:"}, {"task_categories", "task_categories:"}, {"task_ids", "task_ids:"},
		{"size_categories", "size_categories:"}, {"tags", ""}, {"multilinguality", "multilinguality:"}, {"language", "language:"},
	},
}

// summarise collects a card's tags. It leaves out those that are too long or too many.
func summarise(fields object, kind Kind) (card Summary) {
	for _, field := range tagFields[kind] {
		for _, label := range labels(fields[field[0]]) {
			if tag := field[1] + label; len(card.Tags) < maxTags && len(tag) <= maxTagLen && !slices.Contains(card.Tags, tag) {
				card.Tags = append(card.Tags, tag)
				switch field[0] {
				case "library_name":
					card.Library = label
				case "pipeline_tag":
					card.Pipeline = label
				}
			}
		}
	}
	return card
}

// Metadata copies a README's metadata, so that the rest can be freed. It starts with an empty line for each line above
// it, so that an error names the README's line. Metadata that is too long to parse is cut to one byte over the limit,
// so that it is still refused.
func Metadata(readme string) string {
	metadata, _ := Split(readme)
	if metadata == "" {
		return ""
	}
	above := min(strings.Count(cardStart.FindString(strings.TrimPrefix(readme, bom)), "\n"), MaxMetadata)
	return strings.Clone(strings.Repeat("\n", above) + metadata[:min(len(metadata), MaxMetadata+1-above)])
}
