package hub

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
)

const (
	bom          = "\ufeff"
	maxCardTags  = 64
	maxTagLen    = 100
	maxCardDepth = 64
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

var errCardSize = fmt.Errorf("the metadata is larger than %d bytes or nested more than %d deep", catalog.MaxCardData, maxCardDepth)

// parseCard returns what listings filter on, and all the metadata as JSON.
func parseCard(readme string, t catalog.RepoType) (card catalog.Card, data []byte, _ error) {
	text, _ := SplitCard(readme)
	if len(text) > catalog.MaxCardData {
		return card, nil, errCardSize
	}
	var doc yaml.Node
	if err := yaml.Unmarshal([]byte(text), &doc); err != nil || len(doc.Content) == 0 {
		return card, nil, err
	}
	budget := catalog.MaxCardData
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
	if data, err = json.Marshal(fields); err == nil && len(data) > catalog.MaxCardData {
		return card, nil, errCardSize
	}
	return summarise(fields, t), data, err
}

// plain converts YAML to what JSON can hold. Aliases spend the budget each time they are used.
func plain(n *yaml.Node, depth int, budget *int) (_ any, err error) {
	if *budget -= 1 + len(n.Value); *budget < 0 || depth > maxCardDepth {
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
var tagFields = map[catalog.RepoType][][2]string{
	catalog.Model: {
		{"library_name", ""}, {"pipeline_tag", ""}, {"license", "license:"}, {"base_model", "base_model:"},
		{"tags", ""}, {"datasets", "dataset:"}, {"language", ""},
	},
	catalog.Dataset: {
		{"license", "license:"}, {"task_categories", "task_categories:"}, {"task_ids", "task_ids:"},
		{"size_categories", "size_categories:"}, {"tags", ""}, {"multilinguality", "multilinguality:"}, {"language", "language:"},
	},
}

func summarise(fields object, t catalog.RepoType) (card catalog.Card) {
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

// validateCard needs no token: ModelCard.validate sends none, and it reads nothing of the hub's.
func (s *Server) validateCard(w http.ResponseWriter, r *http.Request) error {
	body, release, err := s.cardBodies.reserve(w, r)
	if err != nil {
		return err
	}
	defer release()
	var req struct{ Content, RepoType string }
	err = json.NewDecoder(http.MaxBytesReader(w, body, 2*maxRegular)).Decode(&req)
	if err == nil {
		_, _, err = parseCard(req.Content, catalog.RepoType(req.RepoType))
	}
	if err != nil {
		e := api.Errorf(http.StatusBadRequest, "invalid metadata in %s: %.500v", catalog.CardPath, err)
		e.Fields = object{"errors": []object{{"message": e.Message}}, "warnings": []object{}}
		return e
	}
	return api.JSON(w, http.StatusOK, object{"errors": []object{}, "warnings": []object{}})
}
