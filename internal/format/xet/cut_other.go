//go:build !amd64 || purego

package xet

var hasVectorCut = false

func lanesWithCut(*[gearWindow + lanes*laneLen]byte) uint8 { panic("there is no vector code") }
