//go:build !amd64 || purego

package sha256pair

var canPair = false

func hashTwo(_, _ *state, _, _ []byte) { panic("this processor cannot hash two streams at once") }
