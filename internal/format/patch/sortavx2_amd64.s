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

// Y1 has 32 classes, inverted so that none equals the zeros that are shifted in. This counts those that have the class of
// the element so many places before.
#define SAME(places, count) VPSLLDQ $(places), Y1, Y2; VPCMPEQB Y1, Y2, Y2; VPSUBB Y2, count, count
#define SAME2(places) SAME(places, Y5); SAME(places+1, Y6)

// Y0 has the classes, and Y5 each element's place among those of its class in its half. This puts one class's codes into Y4.
#define TAKE(class, y, z, end) \
	VPCMPEQB y, Y0, Y2; VPMOVMSKB Y2, AX; MOVWLZX AX, BX; POPCNTL BX, BX; POPCNTL AX, AX; \
	VMOVDQU (end), X3; VINSERTI128 $1, (end)(BX*1), Y3, Y3; ADDQ AX, end; VPSHUFB Y5, Y3, Y3; VPBLENDVB Y2, Y3, Y4, Y4

// Y0 has 32 classes, and Y7 has every bit set. This leaves their codes in Y4.
#define GATHER \
	VPXOR Y7, Y0, Y1; VPXOR Y4, Y4, Y4; VPXOR Y5, Y5, Y5; VPXOR Y6, Y6, Y6; \
	SAME2(1); SAME2(3); SAME2(5); SAME2(7); SAME2(9); SAME2(11); SAME2(13); SAME(15, Y5); \
	VPADDB Y6, Y5, Y5; EACH_CLASS(TAKE)

TEXT ·gatherAVX2(SB), NOSPLIT, $0-56
	EACH_CLASS(NUMBER)
	MOVQ s+0(FP), AX
	EACH_CLASS(OPEN)
	MOVQ classes_base+8(FP), SI
	MOVQ classes_len+16(FP), CX
	MOVQ codes_base+32(FP), DI
	VPCMPEQB Y7, Y7, Y7
	JMP test

loop:
	VMOVDQU (SI), Y0
	GATHER
	VMOVDQU Y4, (DI)
	ADDQ $32, SI
	ADDQ $32, DI

test:
	SUBQ $32, CX
	JGE loop
	VZEROUPPER
	MOVQ s+0(FP), AX
	EACH_CLASS(CLOSE)
	RET

// Moves 16 elements of the base at R15 by the signed bytes of x.
#define RANKS VPSRAW $15, Y0, Y2; VPSRLW $1, Y2, Y2; VPXOR Y2, Y0, Y0
#define MOVE(at, x) VPMOVSXBW x, Y1; VMOVDQU at(R15), Y0; RANKS; VPADDW Y1, Y0, Y0; RANKS; VMOVDQU Y0, at(DI)

#define CLASSES(at, y) VMOVDQU at(R15), y; VPSLLW (SP), y, y; VPSRLW $13, y, y

TEXT ·apply16AVX2(SB), NOSPLIT, $16-88
	EACH_CLASS(NUMBER)
	MOVQ $13, AX
	SUBQ shift+80(FP), AX
	MOVQ AX, (SP)
	MOVQ s+0(FP), AX
	EACH_CLASS(OPEN)
	MOVQ codes_base+8(FP), SI
	MOVQ codes_len+16(FP), CX
	MOVQ base_base+32(FP), R15
	MOVQ data_base+56(FP), DI
	VPCMPEQB Y7, Y7, Y7
	JMP test

loop:
	PREFETCHT0 2048(R15)
	PREFETCHT0 2048(DI)
	CLASSES(0, Y0)
	CLASSES(32, Y1)
	VPACKUSWB Y1, Y0, Y0
	VPERMQ $0xd8, Y0, Y0
	GATHER
	VMOVDQU Y4, (SI)

	// A move is half its code, rounded up, and is negative if that is odd.
	VPAND Y9, Y4, Y2
	VPCMPEQB Y9, Y2, Y2
	VPAVGB Y8, Y4, Y4
	VPXOR Y2, Y4, Y4
	VPSUBB Y2, Y4, Y4
	VEXTRACTI128 $1, Y4, X5
	MOVE(0, X4)
	MOVE(32, X5)
	ADDQ $32, SI
	ADDQ $64, R15
	ADDQ $64, DI

test:
	SUBQ $32, CX
	JGE loop
	VZEROUPPER
	MOVQ s+0(FP), AX
	EACH_CLASS(CLOSE)
	RET
