//go:build !purego

// AVX2 cannot pack chosen bytes together or spread them out, so these find each element's place in its stream by counting.
// They avoid PDEP and PEXT, which take hundreds of cycles on some processors.

#include "textflag.h"
#include "streams_amd64.h"

#define NUMBER(class, y, z, end) MOVL $class, AX; VMOVD AX, X0; VPBROADCASTB X0, y

// Y0 and Y1 have the classes of a group. This notes on the stack which elements have one class, and where the first goes.
#define MARK(class, y, z, end) \
	VPCMPEQB y, Y0, Y2; VPCMPEQB y, Y1, Y3; VPMOVMSKB Y2, AX; VPMOVMSKB Y3, BX; SHLQ $32, BX; ORQ BX, AX; \
	MOVQ AX, (8*class)(SP); MOVQ end, (64+8*class)(SP); POPCNTQ AX, AX; ADDQ AX, end

TEXT ·scatterNonzeroAVX2(SB), NOSPLIT, $136-56
	EACH_CLASS(NUMBER)
	MOVQ s+0(FP), AX
	EACH_CLASS(OPEN)
	MOVQ classes_base+8(FP), SI
	MOVQ classes_len+16(FP), CX
	MOVQ codes_base+32(FP), DI
	ADDQ SI, CX
	MOVQ CX, 128(SP)
	JMP test

group:
	VPCMPEQB (DI), Y8, Y2
	VPCMPEQB 32(DI), Y8, Y3
	VPMOVMSKB Y2, CX
	VPMOVMSKB Y3, BX
	SHLQ $32, BX
	ORQ BX, CX
	VMOVDQU (SI), Y0
	VMOVDQU 32(SI), Y1
	EACH_CLASS(MARK)
	XORQ $-1, CX // It now marks the codes that are not zero.
	JZ next

code:
	TZCNTQ CX, AX
	MOVBLZX (SI)(AX*1), BX
	BZHIQ AX, (SP)(BX*8), R15
	POPCNTQ R15, R15
	MOVQ 64(SP)(BX*8), BX
	MOVBLZX (DI)(AX*1), AX
	MOVB AX, (BX)(R15*1)
	BLSRQ CX, CX
	JNZ code

next:
	ADDQ $64, SI
	ADDQ $64, DI

test:
	CMPQ SI, 128(SP)
	JB group
	VZEROUPPER
	MOVQ s+0(FP), AX
	EACH_CLASS(CLOSE)
	RET

// Gathering takes two passes over a tile, in rows of 16 elements. The first gives each element its place, which has its class in the
// high half of a byte, and in the low half how many of that class precede it in the row. It also notes where each row starts in each
// stream. The second then picks the codes. Both take two rows at a time, and have the starts in BX.

#define BOTH_HALVES(low, high, x, y) MOVQ $low, AX; VMOVQ AX, x; MOVQ $high, AX; VPINSRQ $1, AX, x, x; VINSERTI128 $1, x, y, y
#define EACH_8(bytes, x, y) MOVQ $bytes, AX; VMOVQ AX, x; VPBROADCASTQ x, y

// A tally is a byte that counts the classes k and k+4 in its halves. Y8 to Y11 turn a class into the tallies for k from 0 to 3.
#define BEGIN_PLACING \
	EACH_8(0x0000001000000001, X8, Y8); VPSLLQ $8, Y8, Y9; VPSLLQ $16, Y8, Y10; VPSLLQ $24, Y8, Y11; \
	EACH_8(0x0101010101010101, X12, Y12); EACH_8(0x0f0f0f0f0f0f0f0f, X13, Y13); \
	BOTH_HALVES(0x0101010100000000, 0x0303030302020202, X14, Y14); VPXOR Y15, Y15, Y15

// Gives each element the tally of itself and those before it in its four.
#define TALLY(marks, y) VPSHUFB Y0, marks, y; VPMULLD Y12, y, y

// Of the tallies in Y1 to Y4, this leaves each element's own in Y5. Byte 4k+i of a row of Y1 gets tally k of all the i-th four.
#define COLLECT \
	VPSLLW $7, Y0, Y6; VPBLENDVB Y6, Y2, Y1, Y5; VPBLENDVB Y6, Y4, Y3, Y7; VPSLLW $6, Y0, Y6; VPBLENDVB Y6, Y7, Y5, Y5; \
	VPSRLD $24, Y1, Y1; VPSRLD $24, Y2, Y2; VPSRLD $24, Y3, Y3; VPSRLD $24, Y4, Y4; \
	VPACKUSDW Y2, Y1, Y1; VPACKUSDW Y4, Y3, Y3; VPACKUSWB Y3, Y1, Y1

// Adds up the tallies in Y1, and notes the starts of two rows. X15 has those of the next.
#define NOTE_STARTS \
	VPSRLW $4, Y1, Y4; VPAND Y13, Y1, Y3; VPAND Y13, Y4, Y4; VPMADDUBSW Y12, Y3, Y3; VPMADDUBSW Y12, Y4, Y4; \
	VPACKUSWB Y4, Y3, Y3; VPMADDUBSW Y12, Y3, Y3; VEXTRACTI128 $1, Y3, X4; \
	VMOVDQU X15, (BX); VPADDW X3, X15, X15; VMOVDQU X15, 16(BX); VPADDW X4, X15, X15; ADDQ $32, BX

// Y0 has 32 classes. This leaves their places in Y5. If a row has only one class its last count wraps, and taking one off undoes that.
#define PLACE \
	TALLY(Y8, Y1); TALLY(Y9, Y2); TALLY(Y10, Y3); TALLY(Y11, Y4); COLLECT; \
	VPSLLD $8, Y1, Y2; VPMULLD Y12, Y2, Y2; NOTE_STARTS; \
	VPSLLW $2, Y0, Y3; VPOR Y14, Y3, Y3; VPSHUFB Y3, Y2, Y3; VPADDB Y3, Y5, Y5; \
	VPSLLW $4, Y0, Y0; VPADDB Y0, Y0, Y6; VPSRLW $4, Y5, Y7; VPBLENDVB Y6, Y7, Y5, Y5; \
	VPSUBB Y12, Y5, Y5; VPAND Y13, Y5, Y5; VPOR Y0, Y5, Y5

TEXT ·placeAVX2(SB), NOSPLIT, $0-56
	BEGIN_PLACING
	MOVQ starts+0(FP), BX
	MOVQ places_base+8(FP), DI
	MOVQ places_len+16(FP), CX
	MOVQ classes_base+32(FP), SI
	JMP test

loop:
	VMOVDQU (SI), Y0
	PLACE
	VMOVDQU Y5, (DI)
	ADDQ $32, SI
	ADDQ $32, DI

test:
	SUBQ $32, CX
	JGE loop
	VMOVDQU X15, (BX)
	VZEROUPPER
	RET

#define CLASSES(at, y) VMOVDQU at(SI), y; VPSLLW (SP), y, y; VPSRLW $13, y, y

TEXT ·place16AVX2(SB), NOSPLIT, $16-64
	BEGIN_PLACING
	MOVQ $13, AX
	SUBQ shift+56(FP), AX
	MOVQ AX, (SP)
	MOVQ starts+0(FP), BX
	MOVQ places_base+8(FP), DI
	MOVQ places_len+16(FP), CX
	MOVQ base_base+32(FP), SI
	JMP test

loop:
	PREFETCHT0 2048(SI)
	CLASSES(0, Y0)
	CLASSES(32, Y1)
	VPACKUSWB Y1, Y0, Y0
	VPERMQ $0xd8, Y0, Y0
	PLACE
	VMOVDQU Y5, (DI)
	ADDQ $64, SI
	ADDQ $32, DI

test:
	SUBQ $32, CX
	JGE loop
	VMOVDQU X15, (BX)
	VZEROUPPER
	RET

// These give each element its code, if it has one of so many classes.
#define FROM_1(class, end, x, y) \
	MOVWLZX (2*(class))(BX), AX; VMOVDQU (end)(AX*1), x; MOVWLZX (16+2*(class))(BX), AX; VINSERTI128 $1, (end)(AX*1), y, y; VPSHUFB Y0, y, y
#define FROM_2(class, a, b, x, y) FROM_1(class, a, x, y); FROM_1(class+1, b, X3, Y3); VPBLENDVB Y1, Y3, y, y
#define FROM_4(class, a, b, c, d, x, y) FROM_2(class, a, b, x, y); FROM_2(class+2, c, d, X6, Y6); VPBLENDVB Y2, Y6, y, y

// Replaces the 32 places at SI with their codes, and also leaves those in Y4.
#define PICK \
	VMOVDQU (SI), Y0; VPADDB Y0, Y0, Y7; VPADDB Y7, Y7, Y2; VPADDB Y2, Y2, Y1; \
	FROM_4(0, R8, R9, R10, R11, X4, Y4); FROM_4(4, R12, R13, R14, DX, X5, Y5); VPBLENDVB Y7, Y5, Y4, Y4; \
	VMOVDQU Y4, (SI); ADDQ $32, SI; ADDQ $32, BX

TEXT ·pickAVX2(SB), NOSPLIT, $0-40
	MOVQ s+0(FP), AX
	EACH_CLASS(OPEN)
	MOVQ starts+8(FP), BX
	MOVQ codes_base+16(FP), SI
	MOVQ codes_len+24(FP), CX
	JMP test

loop:
	PICK

test:
	SUBQ $32, CX
	JGE loop
	VZEROUPPER
	RET

// Moves 16 elements of the base at R15 by the signed bytes of x.
#define RANKS VPSRAW $15, Y0, Y2; VPSRLW $1, Y2, Y2; VPXOR Y2, Y0, Y0
#define MOVE(at, x) VPMOVSXBW x, Y1; VMOVDQU at(R15), Y0; RANKS; VPADDW Y1, Y0, Y0; RANKS; VMOVDQU Y0, at(DI)

TEXT ·pickAndAdd16AVX2(SB), NOSPLIT, $0-88
	VPXOR Y8, Y8, Y8
	EACH_8(0x0101010101010101, X9, Y9)
	MOVQ s+0(FP), AX
	EACH_CLASS(OPEN)
	MOVQ starts+8(FP), BX
	MOVQ codes_base+16(FP), SI
	MOVQ codes_len+24(FP), CX
	MOVQ base_base+40(FP), R15
	MOVQ data_base+64(FP), DI
	JMP test

loop:
	PREFETCHT0 7680(R15) // for the next tile's first pass
	PREFETCHT0 2048(DI)
	PICK

	// A move is half its code, rounded up, and is negative if that is odd.
	VPAND Y9, Y4, Y2
	VPCMPEQB Y9, Y2, Y2
	VPAVGB Y8, Y4, Y4
	VPXOR Y2, Y4, Y4
	VPSUBB Y2, Y4, Y4
	VEXTRACTI128 $1, Y4, X5
	MOVE(0, X4)
	MOVE(32, X5)
	ADDQ $64, R15
	ADDQ $64, DI

test:
	SUBQ $32, CX
	JGE loop
	VZEROUPPER
	RET
