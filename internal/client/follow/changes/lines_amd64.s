#include "textflag.h"

// TAKE stores the offset of the lowest bit of AX, and clears that. If there is none, what it stores is overwritten later.
#define TAKE(to) \
	TZCNTQ AX, R9; \
	ADDL   CX, R9; \
	MOVW   R9, to; \
	BLSRQ  AX, AX

// Each line's first four differences are stored whether or not it has so many, since no branch on that could be predicted.
//
// func differingBytes(list *offsetList, a, b *byte, length int) int
TEXT ·differingBytes(SB), NOSPLIT, $0-40
	MOVQ list+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	MOVQ length+24(FP), R8
	XORL CX, CX

line:
	VMOVDQU   (SI)(CX*1), Y0
	VMOVDQU   32(SI)(CX*1), Y1
	VPCMPEQB  (DX)(CX*1), Y0, Y0
	VPCMPEQB  32(DX)(CX*1), Y1, Y1
	VPMOVMSKB Y0, AX
	VPMOVMSKB Y1, BX
	SHLQ      $32, BX
	ORQ       BX, AX
	NOTQ      AX
	POPCNTQ   AX, BX
	MOVQ      DI, R10
	LEAQ      (DI)(BX*2), DI

four:
	TAKE(0(R10))
	TAKE(2(R10))
	TAKE(4(R10))
	TAKE(6(R10))
	LEAQ 8(R10), R10
	JNZ  four

	ADDQ $64, CX
	CMPQ CX, R8
	JB   line

	VZEROUPPER
	SUBQ list+0(FP), DI
	SHRQ $1, DI
	MOVQ DI, ret+32(FP)
	RET
