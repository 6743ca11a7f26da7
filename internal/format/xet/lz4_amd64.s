#include "textflag.h"

// MARGIN is how many bytes must be left in both slices, at the start of a sequence and after a long part of it. It
// covers short literals, a short match, the next token, and the bytes that a copy moves past its end.
#define MARGIN 64

// SI, DI  the start of the sequence in the block, and in dst
// R8, R9  MARGIN before the ends of those
// R11     the start of dst
// AX      the token
// CX      the distance from SI to the offset, less one; for short literals that is their length
// DX      the match's length, less four
// R10     where the match goes
// BX      the offset, and then where the match comes from

// func decodeCommon(dst, block []byte) (written, read int)
TEXT ·decodeCommon(SB), NOSPLIT, $0-64
	MOVQ dst_base+0(FP), DI
	MOVQ dst_len+8(FP), R9
	MOVQ block_base+24(FP), SI
	MOVQ block_len+32(FP), R8
	MOVQ DI, R11
	SUBQ $MARGIN, R8
	JLE  done
	SUBQ $MARGIN, R9
	JLE  done
	ADDQ SI, R8
	ADDQ DI, R9
	MOVBLZX (SI), AX
	PCALIGN $64

sequence:
	MOVL  AX, CX
	SHRL  $4, CX
	MOVL  AX, DX
	ANDL  $15, DX
	CMPL  AX, $0xf0
	JAE   longLiterals
	MOVOU 1(SI), X0
	MOVOU X0, (DI)
	LEAQ  (DI)(CX*1), R10

match:
	MOVWLZX 1(SI)(CX*1), R12
	MOVQ    R10, BX
	SUBQ    R12, BX
	CMPQ    BX, R11
	JLT     done
	CMPL    R12, $16
	JB      unusualMatch
	CMPL    DX, $12
	JA      unusualMatch
	MOVOU   (BX), X0
	MOVOU   X0, (R10)

next:
	MOVBLZX 3(SI)(CX*1), AX
	LEAQ    3(SI)(CX*1), SI
	LEAQ    4(R10)(DX*1), DI
	CMPQ    SI, R8
	JAE     done
	CMPQ    DI, R9
	JB      sequence

done:
	SUBQ R11, DI
	SUBQ block_base+24(FP), SI
	MOVQ DI, written+48(FP)
	MOVQ SI, read+56(FP)
	RET

longLiterals:
	MOVQ SI, R12 // the last byte of the length that has been read

literalLength:
	INCQ    R12
	CMPQ    R12, R8
	JAE     done
	MOVBLZX (R12), BX
	ADDQ    BX, CX
	CMPL    BX, $255
	JEQ     literalLength
	LEAQ    (R12)(CX*1), R13
	LEAQ    (DI)(CX*1), R10
	CMPQ    R13, R8
	JAE     done
	CMPQ    R10, R9
	JAE     done
	XORL    BX, BX

copyLiterals:
	MOVOU 1(R12)(BX*1), X0
	MOVOU 17(R12)(BX*1), X1
	MOVOU 33(R12)(BX*1), X2
	MOVOU X0, (DI)(BX*1)
	MOVOU X1, 16(DI)(BX*1)
	MOVOU X2, 32(DI)(BX*1)
	ADDQ  $48, BX
	CMPQ  BX, CX
	JB    copyLiterals
	MOVQ  R13, CX
	SUBQ  SI, CX
	JMP   match

unusualMatch:
	TESTL   R12, R12
	JZ      done
	CMPL    DX, $15
	JB      copyMatch
	MOVBLZX 3(SI)(CX*1), R13
	CMPL    R13, $255
	JEQ     done
	INCQ    CX
	ADDQ    R13, DX
	LEAQ    (R10)(DX*1), R13
	CMPQ    R13, R9
	JAE     done

copyMatch:
	MOVQ $-4, R13 // the bytes copied, less four
	CMPL R12, $16
	JB   copyBytes

copyVectors:
	MOVOU 4(BX)(R13*1), X0
	MOVOU X0, 4(R10)(R13*1)
	ADDQ  $16, R13
	CMPQ  R13, DX
	JLT   copyVectors
	JMP   next

copyBytes:
	MOVBLZX 4(BX)(R13*1), AX
	MOVB    AX, 4(R10)(R13*1)
	INCQ    R13
	CMPQ    R13, DX
	JLT     copyBytes
	JMP     next
