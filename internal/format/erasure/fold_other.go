//go:build !amd64

package erasure

const foldsInRegisters = false

func foldInRegisters(*fold, *byte, int) { panic("erasure: no assembly for this processor") }
