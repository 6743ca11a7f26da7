//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define VLEN 64
#define MOVE VMOVDQU64
#define XOR VPXORQ
#define BROADCAST VBROADCASTI32X4
#define ADD_UPPER_LANES VEXTRACTI64X4 $1, Z12, Y13; VPXOR Y13, Y12, Y12

#define V0 Z0
#define V1 Z1
#define V2 Z2
#define V3 Z3
#define V4 Z4
#define V5 Z5
#define V6 Z6
#define V7 Z7
#define V8 Z8
#define V9 Z9
#define V10 Z10
#define V11 Z11
#define V12 Z12
#define V13 Z13
#define V14 Z14
#define V15 Z15

// func run512(k *vectorKey, m *message, dst, src, hashed *byte, n int)
TEXT ·run512(SB), NOSPLIT, $0-48
	MOVQ k+0(FP), AX
	MOVQ m+8(FP), BX
	MOVQ dst+16(FP), DI
	MOVQ src+24(FP), SI
	MOVQ hashed+32(FP), DX
	MOVQ n+40(FP), CX

#include "run_amd64.h"
