//go:build !amd64 || purego

package tiers

var hasVector = false //nolint:unused // tests set it

func splitVector(_, _ []byte, _ [3]byte) (done, left int)       { return 0, 0 }
func joinVector(_, _ []byte, _ [3]byte, next int) (done, _ int) { return 0, next }
func peelVector(_, _ []byte, _ int) (done int)                  { return 0 }
func unpeelVector(_, _ []byte, _ int) (done int)                { return 0 }
