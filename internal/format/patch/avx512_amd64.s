//go:build !purego

// kernels.go says what each of these does.

#include "textflag.h"

#define EACH_CLASS(DO) \
	DO(0, Z16); DO(1, Z17); DO(2, Z18); DO(3, Z19); \
	DO(4, Z20); DO(5, Z21); DO(6, Z22); DO(7, Z23); \
	DO(8, Z24); DO(9, Z25); DO(10, Z26); DO(11, Z27); \
	DO(12, Z28); DO(13, Z29); DO(14, Z30); DO(15, Z31)

#define FILL(value, z) MOVL $value, AX; VPBROADCASTB AX, z

// Loops over the groups of CX bytes at SI.
#define EACH_GROUP JMP test; loop:
#define NEXT_GROUP ADDQ $64, SI; test: SUBQ $64, CX; JGE loop; VZEROUPPER; RET

// Z6 has the classes of a group. This marks those of one class in K1, leaves the offset of its stream in DX, and
// advances its cursor.
#define CLAIM(class, z) \
	VPCMPEQB z, Z6, K1; MOVL (4*class)(R9), DX; KMOVQ K1, AX; POPCNTQ AX, AX; ADDL DX, AX; MOVL AX, (4*class)(R9)

// Some processors wait for the old value of VPCOMPRESSB's destination, so it is given one that is ready.
#define PUT(class, z) CLAIM(class, z); VMOVDQA64 Z4, Z8; VPCOMPRESSB Z4, K1, Z8; VMOVDQU64 Z8, (R8)(DX*1)
#define GET(class, z) CLAIM(class, z); VMOVDQU64 (R8)(DX*1), Z8; VPEXPANDB.Z Z8, K1, Z8; VPORQ Z8, Z4, Z4

TEXT ·scatterAVX512(SB), NOSPLIT, $0-80
	MOVQ sorted_base+0(FP), R8
	MOVQ at+24(FP), R9
	MOVQ classes_base+32(FP), SI
	MOVQ classes_len+40(FP), CX
	MOVQ codes_base+56(FP), DI
	EACH_CLASS(FILL)
	EACH_GROUP
	VMOVDQU64 (SI), Z6
	VMOVDQU64 (DI), Z4
	EACH_CLASS(PUT)
	ADDQ $64, DI
	NEXT_GROUP

TEXT ·gatherAVX512(SB), NOSPLIT, $0-80
	MOVQ sorted_base+0(FP), R8
	MOVQ at+24(FP), R9
	MOVQ classes_base+32(FP), SI
	MOVQ classes_len+40(FP), CX
	MOVQ codes_base+56(FP), DI
	EACH_CLASS(FILL)
	EACH_GROUP
	VMOVDQU64 (SI), Z6
	VPXORQ Z4, Z4, Z4
	EACH_CLASS(GET)
	VMOVDQU64 Z4, (DI)
	ADDQ $64, DI
	NEXT_GROUP

TEXT ·siftAVX512(SB), NOSPLIT, $0-48
	MOVQ stream_base+0(FP), SI
	MOVQ stream_len+8(FP), CX
	MOVQ bitmap_base+24(FP), BX
	MOVQ SI, DI
	FILL(1, Z1)
	EACH_GROUP
	VMOVDQU64 (SI), Z0
	VPTESTMB Z0, Z0, K1
	VPSUBB Z1, Z0, Z0
	VPCOMPRESSB Z0, K1, Z0
	VMOVDQU64 Z0, (DI)
	KMOVQ K1, AX
	MOVQ AX, (BX)
	POPCNTQ AX, AX
	ADDQ AX, DI
	ADDQ $8, BX
	NEXT_GROUP

TEXT ·unsiftAVX512(SB), NOSPLIT, $0-56
	MOVQ stream_base+0(FP), SI
	MOVQ stream_len+8(FP), CX
	MOVQ bitmap_base+24(FP), BX
	LEAQ (SI)(CX*1), DI
	SUBQ values+48(FP), DI
	FILL(1, Z1)
	EACH_GROUP
	MOVQ (BX), AX
	KMOVQ AX, K1
	VPADDB (DI), Z1, Z0
	VPEXPANDB.Z Z0, K1, Z0
	VMOVDQU64 Z0, (SI)
	POPCNTQ AX, AX
	ADDQ AX, DI
	ADDQ $8, BX
	NEXT_GROUP
