package catalog

import (
	"encoding"
	"flag"
	"fmt"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/must"
)

var release = flag.Bool("release", false, "record the present wire form as released")

// releasedForm lists every operation, table and field of the last release.
const releasedForm = "testdata/released.txt"

// retired matches the released lines that may be gone. They are queries or parts of their answers, which are never
// stored, and which no node uses from the floor on.
var retired = regexp.MustCompile(`^query (GetEpoch|ReplacedAt)\b`)

// leftOutWhenZero asks the encoder, which ignores omitzero on a struct that it writes as an array.
func leftOutWhenZero(field reflect.StructField) bool {
	alone := reflect.StructOf([]reflect.StructField{{Name: "Field", Type: field.Type, Tag: field.Tag}})
	return len(Marshal(reflect.Zero(alone).Interface())) == 1
}

// describe adds a line for each value that a type encodes, with the version that brought it. outer has the
// structs that the value lies in.
func describe(t *testing.T, lines map[string]Version, path string, typ reflect.Type, added Version, outer ...reflect.Type) {
	kind := typ.Kind()
	switch {
	case slices.Contains(outer, typ):
		lines[path+" recursive"] = added
	case typ == reflect.TypeFor[time.Time]():
		lines[path+" time"] = added
	case typ.Implements(reflect.TypeFor[encoding.BinaryMarshaler]()):
		lines[path+" packed"] = added
	case kind == reflect.Struct:
		lines[path+" struct"] = added
		array := false
		for field := range typ.Fields() {
			name, options, _ := strings.Cut(field.Tag.Get("cbor"), ",")
			array = array || options == "toarray"
			if !field.IsExported() && !field.Anonymous || name == "-" {
				continue
			}
			if array {
				name = fmt.Sprint("#", field.Index[0])
			} else if name == "" {
				name, _, _ = strings.Cut(field.Tag.Get("json"), ",")
			}
			if since(field) != 0 && (array || !strings.Contains(options, "omitzero") || !leftOutWhenZero(field)) {
				t.Errorf("%s.%s is new, so it must be left out while it is zero", path, field.Name)
			}
			inner := path + "." + name
			if name == "" && field.Anonymous && field.Type.Kind() == reflect.Struct {
				inner = path
			} else if name == "" {
				inner += field.Name
			}
			if since(field) == 0 && strings.Contains(options, "omit") {
				inner += "?"
			}
			describe(t, lines, inner, field.Type, max(added, since(field)), append(outer, typ)...)
		}
	case kind == reflect.Array && typ.Elem().Kind() == reflect.Uint8:
		lines[fmt.Sprintf("%s [%d]byte", path, typ.Len())] = added
	case kind == reflect.Slice || kind == reflect.Array:
		describe(t, lines, path+"[]", typ.Elem(), added, outer...)
	case kind == reflect.Map:
		describe(t, lines, path+"["+typ.Key().Kind().String()+"]", typ.Elem(), added, outer...)
	case kind == reflect.Pointer:
		describe(t, lines, path, typ.Elem(), added, outer...)
	default:
		lines[path+" "+kind.String()] = added
	}
}

// Renaming a Go type or field must not change what is sent or stored, and
// whatever is new must wait for the version that brings it.
func TestWireFormKeepsWhatWasReleased(t *testing.T) {
	now := map[string]Version{}
	describe(t, now, "entry", reflect.TypeFor[Entry](), V1)
	for name, op := range operations {
		kind, resultSince := "command ", op.since
		if op.apply == nil {
			kind, resultSince = "query ", Latest // an answer is not stored, and its reader skips what it does not know
		}
		describe(t, now, kind+name, op.args, op.since)
		describe(t, now, kind+name+":result", op.result, resultSince)
	}
	for prefix, table := range tables {
		describe(t, now, fmt.Sprintf("table %#x", prefix), table.row, table.since)
	}
	if *release {
		must.Do(os.WriteFile(releasedForm, []byte(strings.Join(slices.Sorted(maps.Keys(now)), "\n")+"\n"), 0o644))
	}
	for line := range strings.Lines(string(must.Get(os.ReadFile(releasedForm)))) {
		line = strings.TrimSpace(line)
		if _, ok := now[line]; !ok && !retired.MatchString(line) {
			t.Errorf("%q was released, and is gone", line)
		}
		delete(now, line)
	}
	for line, added := range now {
		if added < Latest {
			t.Errorf("%q is new, and does not wait for version %d", line, Latest)
		}
	}
}
