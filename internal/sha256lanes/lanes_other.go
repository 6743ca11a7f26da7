//go:build !amd64 || purego

package sha256lanes

const hasSixteen, narrowLanes = false, 1

func hashTogether(lanes []lane) { hashEach(lanes) }
