//go:build !purego

package xet

import "github.com/klauspost/cpuid/v2"

// hasVectorCut leaves out Intel's processors, whose one port for shuffles would take as long as the scalar loop.
var hasVectorCut = cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512BW, cpuid.AVX512VBMI) && cpuid.CPU.VendorID == cpuid.AMD

// gearBytes has a table for each byte of gear's entries.
var gearBytes = func() (tables [8][256]byte) {
	for i := range tables {
		for b, g := range gear {
			tables[i][b] = byte(g >> (8 * i))
		}
	}
	return tables
}()

// lanesWithCut has a bit for each of the lanes that has a cut. The data starts with the window before them.
func lanesWithCut(data *[gearWindow + lanes*laneLen]byte) uint8 {
	return lanesWithCutAVX512(data, &gearBytes)
}

//go:noescape
func lanesWithCutAVX512(data *[gearWindow + lanes*laneLen]byte, tables *[8][256]byte) uint8

var hasBMI2 = cpuid.CPU.Supports(cpuid.BMI2)

// skipUncut takes 3.3 instructions a byte in assembly, and 4.6 as compiled.
func skipUncut(data *[2 * stripeLen]byte, from int, first, second uint64) (_ int, _, _ uint64) {
	if hasBMI2 {
		from, first, second = skipUncutBMI2(data, from, first, second, &shiftedGear)
	}
	return skipUncutPlain(data, from, first, second, &shiftedGear, mayCutBelow)
}

// skipUncutBMI2 may also stop within the last 32 bytes of the stripes.
//
//go:noescape
func skipUncutBMI2(data *[2 * stripeLen]byte, from int, first, second uint64, table *[groupLen][256]uint64) (at int, firstAt, secondAt uint64)
