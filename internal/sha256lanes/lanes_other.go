//go:build !amd64 || purego

package sha256lanes

const hasSixteen, pairsAreSlower, narrowLanes = false, false, 1

func hashTogether(lanes []lane) { hashEach(lanes) }
