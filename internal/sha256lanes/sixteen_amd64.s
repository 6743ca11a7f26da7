//go:build !purego

#include "textflag.h"

// Each register has one word of all sixteen streams. The state is in Z0 to Z7, and the last 16 words are in Z16 to Z31.

// These are truth tables for VPTERNLOGD.
#define PARITY $0x96
#define CHOICE $0xca
#define MAJORITY $0xe8

// MIX adds to sum the parity of x rotated by first and by second, and of x rotated or shifted by third.
#define MIX(x, first, second, MOVE, third, sum) \
	VPRORD     $first, x, Z8;       \
	VPRORD     $second, x, Z9;      \
	MOVE       $third, x, Z10;      \
	VPTERNLOGD PARITY, Z10, Z9, Z8; \
	VPADDD     Z8, sum, sum

#define COMBINE(table, x, y, z, sum) \
	VMOVDQA32  x, Z11;           \
	VPTERNLOGD table, z, y, Z11; \
	VPADDD     Z11, sum, sum

// ROUND uses constant i of the sixteen at R8.
#define ROUND(i, word, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*i)(R8), h, h;  \
	VPADDD      word, h, h;       \
	COMBINE(CHOICE, e, f, g, h);  \
	MIX(e, 6, 11, VPRORD, 25, h); \
	VPADDD      h, d, d;          \
	COMBINE(MAJORITY, a, b, c, h); \
	MIX(a, 2, 13, VPRORD, 22, h)

// EXTEND replaces the oldest word, w0, with the next.
#define EXTEND(i, w0, w1, w9, w14) \
	MIX(w1, 7, 18, VPSRLD, 3, w0); \
	VPADDD w9, w0, w0;             \
	MIX(w14, 17, 19, VPSRLD, 10, w0)

// PREFETCH asks for a later block of stream i. The processor does not look ahead by itself across pages.
#define PREFETCH(i, w0, w1, w9, w14) \
	MOVQ       (8*i)(SI), R9; \
	PREFETCHT1 512(R9)(BX*1)

// SIXTEEN does sixteen rounds, with BEFORE before each.
#define SIXTEEN(BEFORE) \
	BEFORE(0, Z16, Z17, Z25, Z30); ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7);   \
	BEFORE(1, Z17, Z18, Z26, Z31); ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6);   \
	BEFORE(2, Z18, Z19, Z27, Z16); ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5);   \
	BEFORE(3, Z19, Z20, Z28, Z17); ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4);   \
	BEFORE(4, Z20, Z21, Z29, Z18); ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3);   \
	BEFORE(5, Z21, Z22, Z30, Z19); ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2);   \
	BEFORE(6, Z22, Z23, Z31, Z20); ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1);   \
	BEFORE(7, Z23, Z24, Z16, Z21); ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0);   \
	BEFORE(8, Z24, Z25, Z17, Z22); ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7);   \
	BEFORE(9, Z25, Z26, Z18, Z23); ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6);   \
	BEFORE(10, Z26, Z27, Z19, Z24); ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	BEFORE(11, Z27, Z28, Z20, Z25); ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	BEFORE(12, Z28, Z29, Z21, Z26); ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	BEFORE(13, Z29, Z30, Z22, Z27); ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	BEFORE(14, Z30, Z31, Z23, Z28); ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	BEFORE(15, Z31, Z16, Z24, Z29); ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)

// QUARTERS fills z with the 16 bytes at offset at of the blocks of streams i, i+4, i+8 and i+12.
#define QUARTERS(at, i, x, z) \
	MOVQ         (8*i)(SI), R9;            \
	VMOVDQU      at(R9)(BX*1), x;          \
	MOVQ         (8*i+32)(SI), R9;         \
	VINSERTI32X4 $1, at(R9)(BX*1), z, z;   \
	MOVQ         (8*i+64)(SI), R9;         \
	VINSERTI32X4 $2, at(R9)(BX*1), z, z;   \
	MOVQ         (8*i+96)(SI), R9;         \
	VINSERTI32X4 $3, at(R9)(BX*1), z, z;   \
	VPSHUFB      Z14, z, z

// LOAD gives the four words at offset at of every stream's block.
#define LOAD(at, w0, w1, w2, w3) \
	QUARTERS(at, 0, X8, Z8);   \
	QUARTERS(at, 1, X9, Z9);   \
	QUARTERS(at, 2, X10, Z10); \
	QUARTERS(at, 3, X11, Z11); \
	VPUNPCKLDQ  Z9, Z8, Z12;   \
	VPUNPCKHDQ  Z9, Z8, Z8;    \
	VPUNPCKLDQ  Z11, Z10, Z13; \
	VPUNPCKHDQ  Z11, Z10, Z10; \
	VPUNPCKLQDQ Z13, Z12, w0;  \
	VPUNPCKHQDQ Z13, Z12, w1;  \
	VPUNPCKLQDQ Z10, Z8, w2;   \
	VPUNPCKHQDQ Z10, Z8, w3

#define EACH_WORD(DO) DO(0, Z0); DO(1, Z1); DO(2, Z2); DO(3, Z3); DO(4, Z4); DO(5, Z5); DO(6, Z6); DO(7, Z7)
#define FETCH(i, z) VMOVDQU32 (64*i)(AX), z
#define ACCUMULATE(i, z) VPADDD (64*i)(AX), z, z; VMOVDQU32 z, (64*i)(AX)

DATA bigEndian<>+0(SB)/8, $0x0405060700010203
DATA bigEndian<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL bigEndian<>(SB), RODATA|NOPTR, $16

// func sixteenStreams(words *[8][16]uint32, data *[16]*byte, n int, k *[64]uint32)
TEXT ·sixteenStreams(SB), NOSPLIT, $0-32
	MOVQ            words+0(FP), AX
	MOVQ            data+8(FP), SI
	MOVQ            n+16(FP), CX
	MOVQ            k+24(FP), DX
	LEAQ            192(DX), DI
	XORQ            BX, BX
	VBROADCASTI32X4 bigEndian<>(SB), Z14
	EACH_WORD(FETCH)

block:
	LOAD(0, Z16, Z17, Z18, Z19)
	LOAD(16, Z20, Z21, Z22, Z23)
	LOAD(32, Z24, Z25, Z26, Z27)
	LOAD(48, Z28, Z29, Z30, Z31)
	MOVQ DX, R8
	SIXTEEN(PREFETCH)

later:
	ADDQ $64, R8
	SIXTEEN(EXTEND)
	CMPQ R8, DI
	JB   later
	EACH_WORD(ACCUMULATE)
	ADDQ $64, BX
	CMPQ BX, CX
	JB   block
	VZEROUPPER
	RET
