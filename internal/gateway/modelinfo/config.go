package modelinfo

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"unicode/utf8"

	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/jsonobj"
	"granary/internal/gateway/reporead"
)

// configFiles lists what the field `config` takes from each file, and under which name, as on the public Hub.
var configFiles = []struct {
	path, under string
	members     []string
}{
	{"config.json", "", []string{"architectures", "model_type", "auto_map", "quantization_config"}},
	{"tokenizer_config.json", "tokenizer_config", []string{
		"bos_token", "cls_token", "eos_token", "mask_token", "pad_token", "sep_token", "unk_token", "chat_template", "use_default_system_prompt",
	}},
	{"adapter_config.json", "peft", []string{"base_model_name_or_path", "task_type"}},
	{"model_index.json", "diffusers", []string{"_class_name"}},
}

const (
	maxConfig = 256 << 10 // bytes taken from one file
	maxDepth  = 64        // of a value that is taken
)

// stringOrPythonNumber matches a JSON string, or the NaN and Infinity that Python writes as values although JSON lacks them.
var stringOrPythonNumber = regexp.MustCompile(`"(?:[^"\\]|\\.)*"?|-?Infinity|NaN`)

// asJSON replaces those numbers with null.
func asJSON(text []byte) []byte {
	return stringOrPythonNumber.ReplaceAllFunc(text, func(match []byte) []byte {
		if match[0] == '"' {
			return match
		}
		return []byte("null")
	})
}

// Config collects the main settings from a revision's configuration files, and returns the Hub API's field `config`.
func (c *Cache) Config(repo reporead.Reader, at revisions.Commit) (json.RawMessage, error) {
	out := map[string]any{}
	for _, f := range configFiles {
		e, err := repo.Stat(at, f.path)
		if err != nil {
			return nil, err
		} else if !e.IsFile() {
			continue
		}
		members, err := summarise(c, repo, e, f.path, wholeFile, func(text []byte) (map[string]json.RawMessage, error) {
			return pickMembers(text, f.members)
		})
		if err != nil {
			return nil, err
		}
		if f.under != "" {
			out[f.under] = members
			continue
		}
		for name, value := range members {
			out[name] = value
		}
	}
	return json.Marshal(out)
}

// pickMembers returns the wanted members of a JSON object that Python wrote.
func pickMembers(text []byte, wanted []string) (map[string]json.RawMessage, error) {
	members, size := map[string]json.RawMessage{}, 0
	return members, jsonobj.EachMember(asJSON(text), func(name string, value []byte) error {
		if !slices.Contains(wanted, name) {
			return nil
		}
		size += len(value)
		if size > maxConfig {
			return fmt.Errorf("its settings are longer than %d bytes", maxConfig)
		}
		// The value goes into listings as it is, and a client that cannot decode it would lose the whole page.
		if !utf8.Valid(value) {
			return fmt.Errorf("its %s is not UTF-8", name)
		} else if !isDecodable(value) {
			return fmt.Errorf("its %s is nested more than %d deep, or has too large a number", name, maxDepth)
		}
		members[name] = slices.Clone(value)
		return nil
	})
}

// isDecodable reports whether Python could decode a JSON value. Python limits both nesting and the digits of a number.
func isDecodable(value []byte) bool {
	dec := json.NewDecoder(bytes.NewReader(value))
	for depth := 0; depth <= maxDepth; {
		switch token, err := dec.Token(); {
		case err != nil:
			return errors.Is(err, io.EOF)
		case token == json.Delim('[') || token == json.Delim('{'):
			depth++
		case token == json.Delim(']') || token == json.Delim('}'):
			depth--
		}
	}
	return false
}
