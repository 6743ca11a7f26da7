//go:build !purego

#include "textflag.h"

// Gives each byte of a vector the byte of a broadcast word that has its bit.
DATA spread<>+0(SB)/8, $0x0000000000000000
DATA spread<>+8(SB)/8, $0x0101010101010101
DATA spread<>+16(SB)/8, $0x0202020202020202
DATA spread<>+24(SB)/8, $0x0303030303030303
GLOBL spread<>(SB), RODATA|NOPTR, $32

DATA eachBit<>+0(SB)/8, $0x8040201008040201
GLOBL eachBit<>(SB), RODATA|NOPTR, $8

// Moves those of the eight bytes at the offset that the low byte of AX marks to DI.
#define PACK(offset) \
	MOVBLZX AL, BX            \
	SHRL    $8, AX            \
	VMOVQ   offset(SI), X0    \
	VMOVQ   (R9)(BX*8), X1    \
	VPSHUFB X1, X0, X0        \
	VMOVQ   X0, (DI)          \
	POPCNTL BX, BX            \
	ADDQ    BX, DI

// func splitAVX2(codes, stream *byte, n int, values *[3]byte, packing *[256][8]byte) (left int)
TEXT ·splitAVX2(SB), NOSPLIT, $0-48
	MOVQ codes+0(FP), R8
	MOVQ stream+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ values+24(FP), AX
	MOVQ packing+32(FP), R9
	MOVQ SI, DI
	ADDQ SI, CX
	VPBROADCASTB (AX), Y8
	VPBROADCASTB 1(AX), Y9
	VPBROADCASTB 2(AX), Y10

loop:
	VPCMPEQB  (SI), Y8, Y0
	VPCMPEQB  (SI), Y9, Y1
	VPCMPEQB  (SI), Y10, Y2
	VPOR      Y0, Y2, Y2
	VPOR      Y0, Y1, Y1
	VPMOVMSKB Y2, AX
	VPMOVMSKB Y1, DX
	NOTL      AX
	NOTL      DX
	MOVL      AX, (R8)
	MOVL      DX, 4(R8)
	ANDL      DX, AX
	PACK(0)
	PACK(8)
	PACK(16)
	PACK(24)
	ADDQ $8, R8
	ADDQ $32, SI
	CMPQ SI, CX
	JB   loop
	SUBQ stream+8(FP), DI
	MOVQ DI, left+40(FP)
	VZEROUPPER
	RET

// Makes each bit of a word a whole byte.
#define WIDEN(word, Y) \
	VPBROADCASTD word, Y \
	VPSHUFB      Y11, Y, Y \
	VPAND        Y12, Y, Y \
	VPCMPEQB     Y12, Y, Y

// func joinAVX2(codes, stream *byte, n int, values *[3]byte, next int) (after int)
TEXT ·joinAVX2(SB), NOSPLIT, $0-48
	MOVQ codes+0(FP), R8
	MOVQ stream+8(FP), DI
	MOVQ n+16(FP), CX
	MOVQ values+24(FP), AX
	MOVQ next+32(FP), SI
	ADDQ DI, SI
	ADDQ DI, CX
	VPBROADCASTB (AX), Y8
	VPBROADCASTB 1(AX), Y9
	VPBROADCASTB 2(AX), Y10
	VMOVDQU      spread<>(SB), Y11
	VPBROADCASTQ eachBit<>(SB), Y12
	VPCMPEQB     Y13, Y13, Y13

loop:
	WIDEN((R8), Y0)
	WIDEN(4(R8), Y1)
	VPAND     Y0, Y1, Y2
	VPBLENDVB Y0, Y9, Y8, Y3
	VPBLENDVB Y1, Y10, Y3, Y3

	// Y2 is -1 where a byte was left. The complement of its running sum numbers those bytes within each lane.
	VPSLLDQ $1, Y2, Y4
	VPADDB  Y2, Y4, Y4
	VPSLLDQ $2, Y4, Y5
	VPADDB  Y5, Y4, Y4
	VPSLLDQ $4, Y4, Y5
	VPADDB  Y5, Y4, Y4
	VPSLLDQ $8, Y4, Y5
	VPADDB  Y5, Y4, Y4
	VPXOR   Y13, Y4, Y4

	MOVL        (R8), AX
	ANDL        4(R8), AX
	MOVWLZX     AX, BX
	POPCNTL     BX, BX
	POPCNTL     AX, AX
	VMOVDQU     (SI), X5
	VINSERTI128 $1, (SI)(BX*1), Y5, Y5
	VPSHUFB     Y4, Y5, Y5
	VPBLENDVB   Y2, Y5, Y3, Y3
	VMOVDQU     Y3, (DI)
	ADDQ        AX, SI
	ADDQ        $8, R8
	ADDQ        $32, DI
	CMPQ        DI, CX
	JB          loop
	SUBQ        stream+8(FP), SI
	MOVQ        SI, after+40(FP)
	VZEROUPPER
	RET

// func peelAVX2(words, stream *byte, n, peeled int)
TEXT ·peelAVX2(SB), NOSPLIT, $0-32
	MOVQ words+0(FP), R8
	MOVQ stream+8(FP), SI
	MOVQ n+16(FP), DX
	MOVQ peeled+24(FP), CX
	ADDQ SI, DX
	MOVL $0xff, AX
	SHLL CX, AX
	VMOVQ        AX, X8
	VPBROADCASTB X8, Y8
	MOVL         $8, AX
	SUBL         CX, AX
	VMOVQ        AX, X9
	VPBROADCASTQ X9, Y9

loop:
	VMOVDQU (SI), Y0
	VPAND   Y8, Y0, Y1
	VMOVDQU Y1, (SI)
	VPSLLVQ Y9, Y0, Y0 // The highest bit to be peeled is now each byte's top one.
	MOVQ    CX, BX

bit:
	VPMOVMSKB Y0, AX
	MOVL      AX, -4(R8)(BX*4)
	VPADDB    Y0, Y0, Y0
	DECQ      BX
	JNZ       bit
	LEAQ      (R8)(CX*4), R8
	ADDQ      $32, SI
	CMPQ      SI, DX
	JB        loop
	VZEROUPPER
	RET

// func unpeelAVX2(words, stream *byte, n, peeled int)
TEXT ·unpeelAVX2(SB), NOSPLIT, $0-32
	MOVQ words+0(FP), R8
	MOVQ stream+8(FP), SI
	MOVQ n+16(FP), DX
	MOVQ peeled+24(FP), CX
	ADDQ SI, DX
	VMOVDQU      spread<>(SB), Y11
	VPBROADCASTQ eachBit<>(SB), Y12

loop:
	VPXOR Y0, Y0, Y0
	MOVQ  CX, BX

bit:
	WIDEN(-4(R8)(BX*4), Y1)
	VPADDB  Y0, Y0, Y0
	VPSUBB  Y1, Y0, Y0
	DECQ    BX
	JNZ     bit
	VPOR    (SI), Y0, Y0
	VMOVDQU Y0, (SI)
	LEAQ    (R8)(CX*4), R8
	ADDQ    $32, SI
	CMPQ    SI, DX
	JB      loop
	VZEROUPPER
	RET
