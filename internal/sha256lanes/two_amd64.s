//go:build !purego

#include "textflag.h"

// The first stream has its state in X1 and X2, and its last 16 words in X3 to X6. The second has X7 and X8, and X9 to X12.

// ROUNDS does four rounds of one stream, with the constants at offset at.
#define ROUNDS(at, words, abef, cdgh) \
	VPADDD      at(DX), words, X0; \
	SHA256RNDS2 X0, abef, cdgh;    \
	VPSHUFD     $0x0e, X0, X0;     \
	SHA256RNDS2 X0, cdgh, abef

// EXTEND replaces the oldest four words, w0, with the next four.
#define EXTEND(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0;          \
	VPALIGNR   $4, w2, w3, X13; \
	VPADDD     X13, w0, w0;     \
	SHA256MSG2 w3, w0

// EARLY does four of the first 16 rounds of both streams, whose words come from the data.
#define EARLY(at, wa, wb) \
	VMOVDQU at(SI), wa;     \
	VMOVDQU at(DI), wb;     \
	VPSHUFB X14, wa, wa;    \
	VPSHUFB X14, wb, wb;    \
	ROUNDS(at, wa, X1, X2); \
	ROUNDS(at, wb, X7, X8)

// LATE does four of the other rounds of both streams.
#define LATE(at, a0, a1, a2, a3, b0, b1, b2, b3) \
	EXTEND(a0, a1, a2, a3); \
	EXTEND(b0, b1, b2, b3); \
	ROUNDS(at, a0, X1, X2); \
	ROUNDS(at, b0, X7, X8)

#define SIXTEEN(at) \
	LATE(at, X3, X4, X5, X6, X9, X10, X11, X12);      \
	LATE((at+16), X4, X5, X6, X3, X10, X11, X12, X9); \
	LATE((at+32), X5, X6, X3, X4, X11, X12, X9, X10); \
	LATE((at+48), X6, X3, X4, X5, X12, X9, X10, X11)

DATA bigEndian<>+0(SB)/8, $0x0405060700010203
DATA bigEndian<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL bigEndian<>(SB), RODATA|NOPTR, $16

// func twoStreams(a, b *state, dataA, dataB *byte, n int, k *[64]uint32)
TEXT ·twoStreams(SB), NOSPLIT, $0-48
	MOVQ    a+0(FP), AX
	MOVQ    b+8(FP), BX
	MOVQ    dataA+16(FP), SI
	MOVQ    dataB+24(FP), DI
	MOVQ    n+32(FP), CX
	MOVQ    k+40(FP), DX
	VMOVDQU bigEndian<>(SB), X14
	VMOVDQU (AX), X1
	VMOVDQU 16(AX), X2
	VMOVDQU (BX), X7
	VMOVDQU 16(BX), X8

block:
	PREFETCHT0 1024(SI)
	PREFETCHT0 1024(DI)
	EARLY(0, X3, X9)
	EARLY(16, X4, X10)
	EARLY(32, X5, X11)
	EARLY(48, X6, X12)
	SIXTEEN(64)
	SIXTEEN(128)
	SIXTEEN(192)
	VPADDD  (AX), X1, X1
	VPADDD  16(AX), X2, X2
	VPADDD  (BX), X7, X7
	VPADDD  16(BX), X8, X8
	VMOVDQU X1, (AX)
	VMOVDQU X2, 16(AX)
	VMOVDQU X7, (BX)
	VMOVDQU X8, 16(BX)
	ADDQ    $64, SI
	ADDQ    $64, DI
	SUBQ    $64, CX
	JNZ     block
	RET

#define EARLY_ONE(at, w) VMOVDQU at(SI), w; VPSHUFB X14, w, w; ROUNDS(at, w, X1, X2)
#define LATE_ONE(at, w0, w1, w2, w3) EXTEND(w0, w1, w2, w3); ROUNDS(at, w0, X1, X2)

#define SIXTEEN_ONE(at) \
	LATE_ONE(at, X3, X4, X5, X6);      \
	LATE_ONE((at+16), X4, X5, X6, X3); \
	LATE_ONE((at+32), X5, X6, X3, X4); \
	LATE_ONE((at+48), X6, X3, X4, X5)

// func oneStream(s *state, data *byte, n int, k *[64]uint32)
TEXT ·oneStream(SB), NOSPLIT, $0-32
	MOVQ    s+0(FP), AX
	MOVQ    data+8(FP), SI
	MOVQ    n+16(FP), CX
	MOVQ    k+24(FP), DX
	VMOVDQU bigEndian<>(SB), X14
	VMOVDQU (AX), X1
	VMOVDQU 16(AX), X2

block:
	PREFETCHT0 2048(SI)
	VMOVDQA    X1, X7
	VMOVDQA    X2, X8
	EARLY_ONE(0, X3)
	EARLY_ONE(16, X4)
	EARLY_ONE(32, X5)
	EARLY_ONE(48, X6)
	SIXTEEN_ONE(64)
	SIXTEEN_ONE(128)
	SIXTEEN_ONE(192)
	VPADDD     X7, X1, X1
	VPADDD     X8, X2, X2
	ADDQ       $64, SI
	SUBQ       $64, CX
	JNZ        block

	VMOVDQU X1, (AX)
	VMOVDQU X2, 16(AX)
	RET
