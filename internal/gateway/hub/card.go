package hub

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"granary/internal/catalog/repos"
)

const (
	bom          = "\ufeff"
	maxCardTags  = 64
	maxTagLen    = 100
	maxCardDepth = 64
	// maxCardMarks bounds what the YAML parser builds. The largest real cards have about one mark in 25 bytes.
	maxCardMarks = 1 << 16
	// aliasedValues is how many more values a card may have than its own text could hold.
	aliasedValues = 20_000
)

var (
	cardStart = regexp.MustCompile(`^\s*---[ \t]*[\r\n]`)
	cardEnd   = regexp.MustCompile(`(?:^|[\r\n])(---[ \t]*(?:[\r\n]|$))`)
)

// SplitCard separates a README's YAML metadata, if it has any, from its Markdown.
func SplitCard(readme string) (metadata, markdown string) {
	readme = strings.TrimPrefix(readme, bom)
	if start := cardStart.FindString(readme); start != "" {
		rest := readme[len(start):]
		if end := cardEnd.FindStringSubmatchIndex(rest); end != nil {
			return rest[:end[2]], rest[end[3]:]
		}
	}
	return "", readme
}

var errCardSize = fmt.Errorf("the metadata is larger than %d bytes, has more than %d keys and list items, or is nested more than %d deep",
	repos.MaxCardData, maxCardMarks, maxCardDepth)

// cardMarks counts the marks, which are the characters that can start a YAML value. No mark starts
// more than three values.
func cardMarks(metadata string) (n int) {
	for i, c := range []byte(metadata) {
		if strings.IndexByte(",:?[{", c) >= 0 || c == '-' && (i+1 == len(metadata) || metadata[i+1] <= ' ' || metadata[i+1] >= 0x80) {
			n++
		}
	}
	return n
}

// The memory that parsing a card's metadata takes.
const (
	perMark, perByte = 900, 24
	ifAliases        = perByte * repos.MaxCardData
	mostCardMemory   = perMark*maxCardMarks + ifAliases
)

// cardMemory is the most that parsing the metadata takes.
func cardMemory(metadata string) int64 {
	marks := cardMarks(metadata)
	if len(metadata) > repos.MaxCardData || marks > maxCardMarks {
		return 0 // it is refused unparsed
	}
	if strings.Contains(metadata, "*") && strings.Contains(metadata, "&") {
		return int64(perMark*marks + ifAliases)
	}
	return int64(perMark*marks + perByte*len(metadata))
}

// parseCard returns what listings filter on, and all the metadata as JSON. Reserve cardMemory first.
func parseCard(text string, t repos.RepoType) (card repos.Card, data []byte, _ error) {
	marks := cardMarks(text)
	if len(text) > repos.MaxCardData || marks > maxCardMarks {
		return card, nil, errCardSize
	}
	var doc yaml.Node
	if err := yaml.Unmarshal([]byte(text), &doc); err != nil || len(doc.Content) == 0 {
		return card, nil, err
	}
	budget := cardBudget{repos.MaxCardData, 3*marks + aliasedValues}
	value, err := plain(doc.Content[0], 0, &budget)
	if err != nil || value == nil {
		return card, nil, err
	}
	fields, ok := value.(object)
	if !ok {
		return card, nil, errors.New("the metadata must be a mapping of keys to values")
	}
	// The stock client passes the keys to a constructor. These would make it
	// raise on every lookup of the repository, and so would tags that are no list.
	for _, name := range []string{"self", "ignore_metadata_errors", "eval_results"} {
		delete(fields, name)
	}
	if fields["tags"] != nil {
		fields["tags"] = labels(fields["tags"])
	}
	if data, err = json.Marshal(fields); err == nil && len(data) > repos.MaxCardData {
		return card, nil, errCardSize
	}
	return summarise(fields, t), data, err
}

// cardBudget is how much more a card may expand to.
type cardBudget struct{ bytes, values int }

// plain converts YAML to what JSON can hold. Aliases spend the budget each time they are used.
func plain(n *yaml.Node, depth int, budget *cardBudget) (_ any, err error) {
	budget.bytes, budget.values = budget.bytes-1-len(n.Value), budget.values-1
	if budget.bytes < 0 || budget.values < 0 || depth > maxCardDepth {
		return nil, errCardSize
	}
	if n.Kind == yaml.AliasNode {
		return plain(n.Alias, depth+1, budget)
	}
	items := make([]any, len(n.Content))
	for i, child := range n.Content {
		if items[i], err = plain(child, depth+1, budget); err != nil {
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
var tagFields = map[repos.RepoType][][2]string{
	repos.Model: {
		{"library_name", ""}, {"pipeline_tag", ""}, {"license", "license:"}, {"base_model", "base_model:"},
		{"tags", ""}, {"datasets", "dataset:"}, {"language", ""},
	},
	repos.Dataset: {
		{"license", "license:"}, {"task_categories", "task_categories:"}, {"task_ids", "task_ids:"},
		{"size_categories", "size_categories:"}, {"tags", ""}, {"multilinguality", "multilinguality:"}, {"language", "language:"},
	},
}

func summarise(fields object, t repos.RepoType) (card repos.Card) {
	for _, field := range tagFields[t] {
		for _, label := range labels(fields[field[0]]) {
			if tag := field[1] + label; len(card.Tags) < maxCardTags && len(tag) <= maxTagLen && !slices.Contains(card.Tags, tag) {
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

// metadataOf copies a README's metadata, so that the rest can be freed. Metadata that is too long
// to parse is cut to one byte over the limit, so that it is still refused.
func metadataOf(readme string) string {
	metadata, _ := SplitCard(readme)
	return strings.Clone(metadata[:min(len(metadata), repos.MaxCardData+1)])
}
