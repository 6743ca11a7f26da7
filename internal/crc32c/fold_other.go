//go:build !amd64 || purego

package crc32c

func updateByVectors(sum uint32, b []byte) (_ uint32, rest []byte) { return sum, b }
