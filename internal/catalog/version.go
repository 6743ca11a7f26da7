package catalog

import (
	"fmt"
	"reflect"
	"strconv"
	"sync"

	"granary/internal/rpc"
)

// Version numbers the behaviour that all control nodes, stagers and gateways share.
// The cluster's version is in the catalog and only rises. The leader raises it once
// every one of those nodes runs a release that supports the next.
//
// Until then a newer release must act exactly as the older one does, since both
// apply the same log. So a change to the catalog follows three rules:
//
//  1. A new operation or table is registered with the version that brings it.
//  2. A new field of a command, query, result or row is tagged `since:"N"` and
//     `cbor:",omitzero"`, and stays zero until the cluster is at version N.
//  3. Any other change to what a command writes or returns, if only to the text of a
//     refusal, or to what it reads, which counts against its budget, is made under
//     `if tx.Version() >= VN`.
//
// wire_test.go checks the first two against what was released. The upgrade test in
// test/upgrade runs both releases on one log and compares their replicas.
type Version int

const (
	// V1 is the first release. It is also the version of any node that does not state one.
	V1 Version = 1
	// V2 is the second release. docs/formats.md says what each version adds.
	V2 Version = 2
	// V3 is the release in the making.
	V3 Version = 3

	// Latest is the highest version that this release supports.
	Latest Version = rpc.Supported
)

// Upgrading refuses a request that needs a higher version than the cluster's. It is safe to retry.
const Upgrading Code = "Upgrading"

// Allows refuses with Upgrading unless v is at least the version needed.
func (v Version) Allows(needed Version) error {
	if v < needed {
		return Refuse(Upgrading, "this needs cluster version %d, and the upgrade is not finished: `granary status` names the nodes that are behind", needed)
	}
	return nil
}

// Version is the cluster's version.
func (v *View) Version() Version { return max(v.Meta().Version, V1) }

// Has reports whether the cluster's version has reached one of the behaviours in behaviours.go.
func (v *View) Has(behaviour Version) bool { return v.Version() >= behaviour }

// checkVersion stops a command from storing what a replica of an older release would not.
func (tx *Tx) checkVersion(value any) {
	if now := tx.Version(); now < Latest && now < versionNeeded(value) {
		panic(fmt.Sprintf("catalog: a %T that needs a later version was stored at version %d", value, now))
	}
}

func init() { RegisterCommand(V2, "RaiseVersion", RaiseVersion{}) }

var upgrades = map[Version][]func(*Tx){}

// OnReaching adds a step to the command that raises the cluster to the version.
func OnReaching(version Version, step func(*Tx)) { upgrades[version] = append(upgrades[version], step) }

// RaiseVersion raises the cluster's version. It never lowers it.
type RaiseVersion struct{ To Version }

// Apply implements Command.
func (c RaiseVersion) Apply(tx *Tx) (struct{}, error) {
	if c.To > Latest {
		panic(ErrUnknown)
	}
	for tx.Version() < c.To {
		tx.meta.Version = tx.Version() + 1
		for _, step := range upgrades[tx.meta.Version] {
			step(tx)
		}
	}
	tx.NamesChanged()
	return struct{}{}, nil
}

// versionNeeded is the highest `since` tag on any field of value that is set, or V1.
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

// since is the version in a field's tag, or zero.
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
