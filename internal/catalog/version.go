package catalog

import (
	"granary/internal/rpc"
)

// Version numbers the behaviour that all control nodes, stagers and gateways share. The cluster's
// version is stored in the catalog. The leader raises it, with the command RaiseVersion, once
// those nodes all support a higher one. There is no way back.
//
// A release works at the versions from Floor to Latest, so a cluster can be upgraded one node at a
// time. Below Floor it serves nobody and does no background work: it only applies the log and
// raises the version (see floor.go in package control). So there are two kinds of code:
//
//   - A command's Apply must do at every version exactly what the releases of that version did, even
//     below Floor. Replicas of two releases may share one log, and replicas that were stopped at
//     different entries of an old log replay the rest under a new release.
//   - All other code, queries included, may assume that the version is at least Floor.
//
// # Changing the catalog
//
// Until the version has risen to N, a change that comes with N must have no effect:
//
//  1. Register a new operation with VN, and declare a new table AddedIn(VN). Below VN the operation
//     is refused, and the table reads as empty and drops its writes, so neither needs a check.
//  2. Tag a new field of a command, query, result or row `since:"N"` and `cbor:",omitzero"`,
//     and leave it zero below VN.
//  3. For any other change, add a constant that names the new behaviour to behaviours.go, and ask
//     for it with Has. That goes for everything that a command writes or returns, even the text of
//     a refusal, and for what it reads, because reads count against its budget.
//  4. If existing rows must be converted, do so in OnReaching(VN).
//
// wire_test.go checks the first two rules against what was released. test/upgrade runs two releases
// on one log and compares their replicas. test/layers refuses whatever another version of Go or of a library
// could change, such as Unicode's tables: see package frozen.
//
// # Adding a version
//
// When Latest is released, run `go test ./internal/catalog -run WireForm -release` to record its wire
// form, and add its commit to test/upgrade/releases_test.go. Then declare the next version below, and
// raise rpc.Supported to it.
//
// # Raising the floor
//
// Raise rpc.Floor to the Latest of the oldest release from which upgrading node by node is to work, and
// say in the changelog that older clusters must be stopped to be upgraded. Nothing else has to change.
// Outside of Apply, every check for a behaviour at or below the new floor is then true and can be deleted.
type Version int

const (
	// V1 is the version of the first release, and of any node that does not state one.
	V1 Version = 1
	// V2 is the version of the second release. behaviours.go says what each version adds.
	V2 Version = 2
	// V3 is the version of the third release.
	V3 Version = 3
	// V4 is the version of the fourth release.
	V4 Version = 4
	// V5 is the version of the fifth release.
	V5 Version = 5
	// V6 is the version of the sixth release.
	V6 Version = 6
	// V7 is the version of the seventh release.
	V7 Version = 7
	// V8 has not been released yet.
	V8 Version = 8

	// Floor is the lowest version at which this release serves users and does background work.
	Floor Version = rpc.Floor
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
