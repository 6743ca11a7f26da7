//go:build !amd64

package xet

func decodeCommon(_, _ []byte) (written, read int) { return 0, 0 }
