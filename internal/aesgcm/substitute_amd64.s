//go:build !purego

#include "textflag.h"

// func substitute(word uint32) uint32
//
// The first word of the instruction's result is the substitution of the second word of its operand.
TEXT ·substitute(SB), NOSPLIT, $0-12
	VBROADCASTSS     word+0(FP), X0
	VAESKEYGENASSIST $0, X0, X0
	VMOVD            X0, AX
	MOVL             AX, ret+8(FP)
	RET
