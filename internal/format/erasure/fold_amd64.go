package erasure

import "github.com/klauspost/cpuid/v2"

// A whole fold fits in the registers of AVX-512, so folding then only reads.
var foldsInRegisters = cpuid.CPU.Supports(cpuid.AVX512F)

// foldInRegisters sets f to the fold of n bytes. n must be a positive multiple of foldLen.
//
//go:noescape
func foldInRegisters(f *fold, block *byte, n int)
