package safetensors

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"granary/internal/format/jsonobj"
)

// maxIndexedFiles is the most files that an index may name.
const maxIndexedFiles = 1024

// ParseIndex returns the files that a checkpoint's index, such as model.safetensors.index.json, names. They are sorted
// and distinct, and checkPath has accepted each.
func ParseIndex(text []byte, checkPath func(string) error) ([]string, error) {
	paths := map[string]bool{}
	err := jsonobj.EachMember(bytes.TrimPrefix(text, []byte("\ufeff")), func(name string, weightMap []byte) error {
		if name != "weight_map" {
			return nil
		}
		return jsonobj.EachMember(weightMap, func(_ string, value []byte) error {
			var path string
			if err := json.Unmarshal(value, &path); err != nil {
				return err
			}
			paths[path] = true
			if len(paths) > maxIndexedFiles {
				return fmt.Errorf("it names more than %d files", maxIndexedFiles)
			}
			return checkPath(path)
		})
	})
	if err != nil {
		return nil, err
	} else if len(paths) == 0 {
		return nil, errors.New("its weight_map names no file")
	}
	return slices.Sorted(maps.Keys(paths)), nil
}
