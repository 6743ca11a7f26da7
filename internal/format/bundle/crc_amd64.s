#include "textflag.h"

// FOLD moves sum ahead by the distance that factors stands for, and adds the vector that lies there.
#define FOLD(factors, next, sum) \
	VPCLMULQDQ $0x00, factors, sum, Z6 \
	VPCLMULQDQ $0x11, factors, sum, sum \
	VPTERNLOGD $0x96, next, Z6, sum

// AHEAD is how far before their use bytes are asked for. Asking for those past the end does no harm.
#define AHEAD 2048

// func crcAVX512(state uint32, b *byte, n int, folds *[4]uint64) uint32
TEXT ·crcAVX512(SB), NOSPLIT, $64-36
	MOVL state+0(FP), AX
	MOVQ b+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ folds+24(FP), DX
	VBROADCASTI32X4 (DX), Z4
	VBROADCASTI32X4 16(DX), Z5

	VMOVD     AX, X0
	VPXORD    (SI), Z0, Z0
	VMOVDQU64 64(SI), Z1
	VMOVDQU64 128(SI), Z2
	VMOVDQU64 192(SI), Z3

round:
	ADDQ $256, SI
	SUBQ $256, CX
	CMPQ CX, $256
	JB   join
	PREFETCHT0 AHEAD(SI)
	PREFETCHT0 (AHEAD+64)(SI)
	PREFETCHT0 (AHEAD+128)(SI)
	PREFETCHT0 (AHEAD+192)(SI)
	FOLD(Z4, (SI), Z0)
	FOLD(Z4, 64(SI), Z1)
	FOLD(Z4, 128(SI), Z2)
	FOLD(Z4, 192(SI), Z3)
	JMP  round

join:
	FOLD(Z5, Z1, Z0)
	FOLD(Z5, Z2, Z0)
	FOLD(Z5, Z3, Z0)

vector:
	TESTQ CX, CX
	JZ    reduce
	FOLD(Z5, (SI), Z0)
	ADDQ  $64, SI
	SUBQ  $64, CX
	JMP   vector

reduce:
	// The 64 bytes that are left have the same CRC as all that was folded into them.
	VMOVDQU64 Z0, (SP)
	VZEROUPPER
	XORL   AX, AX
	CRC32Q (SP), AX
	CRC32Q 8(SP), AX
	CRC32Q 16(SP), AX
	CRC32Q 24(SP), AX
	CRC32Q 32(SP), AX
	CRC32Q 40(SP), AX
	CRC32Q 48(SP), AX
	CRC32Q 56(SP), AX
	MOVL   AX, ret+32(FP)
	RET
