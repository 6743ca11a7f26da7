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

// Copies 32 elements from BX to DI, and leaves their high bytes in y, with the class in the top three bits.
#define TOPS(at, y) \
	VMOVDQU at(BX), y; VMOVDQU (at+32)(BX), Y2; VMOVDQU y, at(DI); VMOVDQU Y2, (at+32)(DI); \
	VPSRLW $8, y, y; VPSRLW $8, Y2, Y2; VPACKUSWB Y2, y, y; VPERMQ $0xd8, y, y; VPSLLW X3, y, y

// Moves the top bit of each byte of Y0 and Y1 into a register.
#define PLANE(to) VPMOVMSKB Y0, to; VPMOVMSKB Y1, AX; SHLQ $32, AX; ORQ AX, to; VPADDB Y0, Y0, Y0; VPADDB Y1, Y1, Y1

// Divides the members of two classes by their lowest bit, which is in R10.
#define NOTE(class, mask) MOVQ mask, (512*class)(SI)(DX*8); POPCNTQ mask, mask; MOVW mask, (4096+128*class)(SI)(DX*2)
#define DIVIDE(even, odd, both) ANDNQ both, R10, AX; ANDQ R10, both; NOTE(even, AX); NOTE(odd, both)

TEXT ·survey16AVX2(SB), NOSPLIT, $0-64
	MOVQ m+0(FP), SI
	MOVQ base_base+8(FP), BX
	MOVQ base_len+16(FP), CX
	MOVQ data_base+32(FP), DI
	MOVQ $13, AX
	SUBQ shift+56(FP), AX
	VMOVQ AX, X3
	XORL DX, DX

loop:
	PREFETCHT0 7680(BX); PREFETCHT0 7744(BX); PREFETCHT0 7680(DI); PREFETCHT0 7744(DI)
	TOPS(0, Y0)
	TOPS(64, Y1)
	PLANE(R8); PLANE(R9); PLANE(R10)
	ANDNQ R9, R8, R11
	DIVIDE(2, 3, R11)
	ANDNQ R8, R9, R11
	DIVIDE(4, 5, R11)
	MOVQ R8, R11
	ANDQ R9, R11
	DIVIDE(6, 7, R11)
	ORQ R9, R8
	NOTQ R8
	DIVIDE(0, 1, R8)
	INCL DX
	ADDQ $128, BX
	ADDQ $128, DI
	SUBQ $128, CX
	JG loop
	VZEROUPPER
	RET

// Turns 16 counts into running sums in y, which continue from those in Y4. It stores the sums before each in their place.
// Y5 is the shuffle that spreads the last word of each half.
#define RUNNING(at, y) \
	VMOVDQU at(R9), Y6; VPSLLDQ $2, Y6, y; VPADDW Y6, y, y; VPSLLDQ $4, y, Y7; VPADDW Y7, y, y; VPSLLDQ $8, y, Y7; VPADDW Y7, y, y; \
	VPSHUFB Y5, y, Y7; VPERM2I128 $0x08, Y7, Y7, Y7; VPADDW Y7, y, y; VPADDW Y4, y, y; \
	VPSHUFB Y5, y, Y4; VPERMQ $0xff, Y4, Y4; VPSUBW Y6, y, Y6; VMOVDQU Y6, at(R9)

// Lists the lowest one of BX, whose bits stand for the places from CX on.
#define LIST(i) TZCNTQ BX, AX; ADDL CX, AX; MOVW AX, (2*i)(R12); BLSRQ BX, BX

#define RANK(w) MOVL w, R13; SHRL $17, R13; XORL R13, w

TEXT ·moveClassAVX2(SB), NOSPLIT, $0-56
	MOVQ stream+0(FP), SI
	MOVQ members+8(FP), R8
	MOVQ counts+16(FP), R9
	MOVQ places+24(FP), R10
	MOVQ codes+32(FP), R14
	MOVQ data+40(FP), DI
	MOVL $0x0f0e, AX
	VMOVD AX, X5
	VPBROADCASTW X5, Y5
	VPXOR Y4, Y4, Y4
	RUNNING(0, Y0); RUNNING(32, Y1); RUNNING(64, Y2); RUNNING(96, Y3)
	VPEXTRW $0, X4, DX
	MOVQ DX, taken+48(FP)
	TESTL DX, DX
	JZ done

	// List the places of the codes that are not zero, four at a time, so that the branch is seldom a surprise.
	VPXOR Y4, Y4, Y4
	MOVQ R10, R11
	XORL CX, CX

scan:
	VPCMPEQB (SI)(CX*1), Y4, Y6
	VPCMPEQB 32(SI)(CX*1), Y4, Y7
	VPMOVMSKB Y6, BX
	VPMOVMSKB Y7, AX
	SHLQ $32, AX
	ORQ AX, BX
	NOTQ BX
	MOVL $64, AX
	CMPL DX, AX
	CMOVLLT DX, AX
	BZHIQ AX, BX, BX
	MOVQ R11, R12
	POPCNTQ BX, AX
	LEAQ (R11)(AX*2), R11

four:
	LIST(0); LIST(1); LIST(2); LIST(3)
	LEAQ 8(R12), R12
	JNZ four
	ADDL $64, CX
	SUBL $64, DX
	JG scan
	JMP test

move:
	// The place's group is the first whose running sum exceeds it.
	VPBROADCASTW (R10), Y4
	VPCMPGTW Y4, Y0, Y5
	VPCMPGTW Y4, Y1, Y6
	VPCMPGTW Y4, Y2, Y7
	VPCMPGTW Y4, Y3, Y4
	VPACKSSWB Y6, Y5, Y5
	VPACKSSWB Y4, Y7, Y7
	VPMOVMSKB Y5, AX
	VPMOVMSKB Y7, BX
	SHLQ $32, BX
	ORQ AX, BX
	NOTQ BX
	POPCNTQ BX, BX
	MOVWLZX (R10), CX
	MOVBLZX (SI)(CX*1), DX
	MOVWLZX (R9)(BX*2), AX
	SUBL AX, CX
	MOVL $1, AX
	SHLXQ CX, AX, AX
	PDEPQ (R8)(BX*8), AX, AX
	TZCNTQ AX, AX
	SHLL $6, BX
	ADDL AX, BX

	MOVB DX, (R14)(BX*1)
	SHRL $1, DX
	SBBL CX, CX
	XORL CX, DX
	MOVWLSX (DI)(BX*2), AX
	RANK(AX)
	ADDL DX, AX
	MOVWLSX AX, AX
	RANK(AX)
	MOVW AX, (DI)(BX*2)
	ADDQ $2, R10

test:
	CMPQ R10, R11
	JB move

done:
	VZEROUPPER
	RET
