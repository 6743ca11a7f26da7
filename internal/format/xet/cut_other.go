//go:build !amd64 || purego

package xet

var hasVectorCut = false

func lanesWithCut(*[gearWindow + lanes*laneLen]byte) uint8 { panic("there is no vector code") }

func skipUncut(data *[2 * stripeLen]byte, from int, first, second uint64) (_ int, _, _ uint64) {
	return skipUncutPlain(data, from, first, second, &shiftedGear, mayCutBelow)
}
