//go:build !purego

#include "textflag.h"

#define EACH_VECTOR(DO) DO(0, Z0); DO(64, Z1); DO(128, Z2); DO(192, Z3)
#define LOAD(at, z) VMOVDQU64 at(SI), z
#define STORE(at, z) VMOVDQU64 z, at(SP)

// Replaces z with 64 bytes that have the same remainder a row later, plus that row's own.
#define FOLD(at, z) \
	PREFETCHT0 (2048+at)(SI);    \
	VPCLMULQDQ $0x00, Z4, z, Z5; \
	VPCLMULQDQ $0x11, Z4, z, z;  \
	VPTERNLOGD $0x96, at(SI), Z5, z

TEXT ·fold(SB), NOSPLIT, $256-44
	MOVQ rows_base+8(FP), SI
	MOVQ rows_len+16(FP), CX
	MOVQ factors+32(FP), AX
	VBROADCASTI32X4 (AX), Z4
	EACH_VECTOR(LOAD)
	MOVL state+0(FP), AX
	VMOVD AX, X5
	VPXORQ Z5, Z0, Z0
	LEAQ -256(SI)(CX*1), DI

row:
	ADDQ $256, SI
	EACH_VECTOR(FOLD)
	CMPQ SI, DI
	JB   row

	// What is left is one row with the checksum of them all.
	EACH_VECTOR(STORE)
	VZEROUPPER
	XORL AX, AX
	XORL CX, CX

word:
	CRC32Q (SP)(CX*8), AX
	INCL CX
	CMPL CX, $32
	JB   word
	MOVL AX, ret+40(FP)
	RET
