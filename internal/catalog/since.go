package catalog

import (
	"fmt"
	"reflect"
	"strconv"
	"sync"
)

// This file reads the `since` tags, by which a field states the version that brought it. See Version.

// checkVersion panics if a command is about to store a field that the cluster's version does not have.
// A replica of an older release would not store it, and the two would differ from then on.
func (tx *Tx) checkVersion(value any) {
	if now := tx.Version(); now < Latest && now < versionNeeded(value) {
		panic(fmt.Sprintf("catalog: a %T that needs a later version was stored at version %d", value, now))
	}
}

// versionNeeded returns the highest `since` tag on any field of value that is not zero, or V1 if there is none.
func versionNeeded(value any) Version { return versionInside(reflect.ValueOf(value)) }

func versionInside(v reflect.Value) Version {
	needed := V1
	if !v.IsValid() || !hasSince(v.Type()) {
		return needed
	}
	switch v.Kind() {
	case reflect.Struct:
		for field, value := range v.Fields() {
			if !value.IsZero() {
				needed = max(needed, since(field), versionInside(value))
			}
		}
	case reflect.Slice, reflect.Array, reflect.Map:
		for _, item := range v.Seq2() {
			needed = max(needed, versionInside(item))
		}
	case reflect.Pointer:
		needed = versionInside(v.Elem())
	}
	return needed
}

// since returns the version in a field's tag, or zero if it has none.
func since(field reflect.StructField) Version {
	n, _ := strconv.Atoi(field.Tag.Get("since"))
	return Version(n)
}

var typesWithSince sync.Map // reflect.Type to bool

// hasSince reports whether a value of the type can hold a field with a `since` tag.
func hasSince(t reflect.Type) bool {
	found, ok := typesWithSince.Load(t)
	if !ok {
		found = searchForSince(t, map[reflect.Type]bool{})
		typesWithSince.Store(t, found)
	}
	return found.(bool)
}

func searchForSince(t reflect.Type, seen map[reflect.Type]bool) bool {
	if seen[t] {
		return false
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Struct:
		for field := range t.Fields() {
			if since(field) != 0 || field.IsExported() && searchForSince(field.Type, seen) {
				return true
			}
		}
	case reflect.Slice, reflect.Array, reflect.Map, reflect.Pointer:
		return searchForSince(t.Elem(), seen)
	}
	return false
}
