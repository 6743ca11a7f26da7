//go:build !amd64

package bundle

func extendVector(sum uint32, _ []byte) (_ uint32, done int) { return sum, 0 }
