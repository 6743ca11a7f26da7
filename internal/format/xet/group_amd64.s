#include "textflag.h"

// Transposes a 4x4 matrix of bytes.
DATA transpose<>+0(SB)/8, $0x0d0905010c080400
DATA transpose<>+8(SB)/8, $0x0f0b07030e0a0602
GLOBL transpose<>(SB), RODATA|NOPTR, $16

// func groupAVX2(chunk, a, b, c, d *byte, words int)
TEXT ·groupAVX2(SB), NOSPLIT, $0-48
	MOVQ chunk+0(FP), SI
	MOVQ a+8(FP), R8
	MOVQ b+16(FP), R9
	MOVQ c+24(FP), R10
	MOVQ d+32(FP), R11
	MOVQ words+40(FP), CX
	XORQ AX, AX
	VBROADCASTI128 transpose<>(SB), Y8

loop:
	// The low lanes take the first 16 words, the high lanes the next 16.
	VMOVDQU (SI), X0
	VMOVDQU 16(SI), X1
	VMOVDQU 32(SI), X2
	VMOVDQU 48(SI), X3
	VINSERTI128 $1, 64(SI), Y0, Y0
	VINSERTI128 $1, 80(SI), Y1, Y1
	VINSERTI128 $1, 96(SI), Y2, Y2
	VINSERTI128 $1, 112(SI), Y3, Y3

	// Each lane becomes aaaa bbbb cccc dddd.
	VPSHUFB Y8, Y0, Y0
	VPSHUFB Y8, Y1, Y1
	VPSHUFB Y8, Y2, Y2
	VPSHUFB Y8, Y3, Y3

	// Transpose those runs of four across the registers.
	VPUNPCKLDQ Y1, Y0, Y4
	VPUNPCKHDQ Y1, Y0, Y5
	VPUNPCKLDQ Y3, Y2, Y6
	VPUNPCKHDQ Y3, Y2, Y7
	VPUNPCKLQDQ Y6, Y4, Y0
	VPUNPCKHQDQ Y6, Y4, Y1
	VPUNPCKLQDQ Y7, Y5, Y2
	VPUNPCKHQDQ Y7, Y5, Y3

	VMOVDQU Y0, (R8)(AX*1)
	VMOVDQU Y1, (R9)(AX*1)
	VMOVDQU Y2, (R10)(AX*1)
	VMOVDQU Y3, (R11)(AX*1)
	ADDQ $128, SI
	ADDQ $32, AX
	CMPQ AX, CX
	JB   loop
	VZEROUPPER
	RET

// func ungroupAVX2(chunk, a, b, c, d *byte, words int)
TEXT ·ungroupAVX2(SB), NOSPLIT, $0-48
	MOVQ chunk+0(FP), DI
	MOVQ a+8(FP), R8
	MOVQ b+16(FP), R9
	MOVQ c+24(FP), R10
	MOVQ d+32(FP), R11
	MOVQ words+40(FP), CX
	XORQ AX, AX

loop:
	VMOVDQU (R8)(AX*1), Y0
	VMOVDQU (R9)(AX*1), Y1
	VMOVDQU (R10)(AX*1), Y2
	VMOVDQU (R11)(AX*1), Y3

	// Pair a with b and c with d, then the pairs with each other.
	VPUNPCKLBW Y1, Y0, Y4
	VPUNPCKHBW Y1, Y0, Y5
	VPUNPCKLBW Y3, Y2, Y6
	VPUNPCKHBW Y3, Y2, Y7
	VPUNPCKLWD Y6, Y4, Y0
	VPUNPCKHWD Y6, Y4, Y1
	VPUNPCKLWD Y7, Y5, Y2
	VPUNPCKHWD Y7, Y5, Y3

	// The low lanes hold the first 16 words, the high lanes the next 16.
	VPERM2I128 $0x20, Y1, Y0, Y4
	VPERM2I128 $0x20, Y3, Y2, Y5
	VPERM2I128 $0x31, Y1, Y0, Y6
	VPERM2I128 $0x31, Y3, Y2, Y7
	VMOVDQU Y4, (DI)
	VMOVDQU Y5, 32(DI)
	VMOVDQU Y6, 64(DI)
	VMOVDQU Y7, 96(DI)
	ADDQ $128, DI
	ADDQ $32, AX
	CMPQ AX, CX
	JB   loop
	VZEROUPPER
	RET

// func shiftAVX2(dst, src *byte, n int, bits uint)
TEXT ·shiftAVX2(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ src+8(FP), SI
	MOVQ n+16(FP), CX
	MOVQ bits+24(FP), AX
	MOVQ $64, DX
	SUBQ AX, DX
	VMOVQ AX, X2
	VMOVQ DX, X3
	VPBROADCASTQ X2, Y2
	VPBROADCASTQ X3, Y3
	XORQ AX, AX

loop:
	VMOVDQU (SI)(AX*1), Y0
	VMOVDQU 8(SI)(AX*1), Y1
	VPSRLVQ Y2, Y0, Y0
	VPSLLVQ Y3, Y1, Y1
	VPOR    Y0, Y1, Y0
	VMOVDQU Y0, (DI)(AX*1)
	ADDQ $32, AX
	CMPQ AX, CX
	JB   loop
	VZEROUPPER
	RET
