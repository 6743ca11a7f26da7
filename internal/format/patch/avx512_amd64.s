//go:build !purego

// kernels.go says what each of these does.

#include "textflag.h"
#include "streams_amd64.h"

#define FILL(value, z) MOVL $value, AX; VPBROADCASTB AX, z

// Loops over the groups of CX bytes at SI.
#define EACH_GROUP JMP test; loop:
#define END_GROUP ADDQ $64, SI; test: SUBQ $64, CX; JGE loop; VZEROUPPER
#define NEXT_GROUP END_GROUP; RET

// Fills a class's vector with its number, shifted left by CX.
#define NUMBER(class, y, z, end) MOVL $class, AX; SHLL CX, AX; VPBROADCASTB AX, z

// Z6 has the classes of a group, and Z4 its codes. These move the codes of one class to its stream, and back.
// Some processors wait for the old value of VPCOMPRESSB's destination, so it is given one that is ready.
#define ADVANCE(end) KMOVQ K1, AX; POPCNTQ AX, AX; ADDQ AX, end
#define PUT(class, y, z, end) VPCMPEQB z, Z6, K1; VMOVDQA64 Z4, Z8; VPCOMPRESSB Z4, K1, Z8; VMOVDQU64 Z8, (end); ADVANCE(end)
#define GET(class, y, z, end) VPCMPEQB z, Z6, K1; VMOVDQU64 (end), Z8; VPEXPANDB Z8, K1, Z4; ADVANCE(end)

TEXT ·scatterAVX512(SB), NOSPLIT, $0-56
	XORL CX, CX
	EACH_CLASS(NUMBER)
	MOVQ s+0(FP), AX
	EACH_CLASS(OPEN)
	MOVQ classes_base+8(FP), SI
	MOVQ classes_len+16(FP), CX
	MOVQ codes_base+32(FP), DI
	EACH_GROUP
	VMOVDQU64 (SI), Z6
	VMOVDQU64 (DI), Z4
	EACH_CLASS(PUT)
	ADDQ $64, DI
	END_GROUP
	MOVQ s+0(FP), AX
	EACH_CLASS(CLOSE)
	RET

TEXT ·gatherAVX512(SB), NOSPLIT, $0-56
	XORL CX, CX
	EACH_CLASS(NUMBER)
	MOVQ s+0(FP), AX
	EACH_CLASS(OPEN)
	MOVQ classes_base+8(FP), SI
	MOVQ classes_len+16(FP), CX
	MOVQ codes_base+32(FP), DI
	EACH_GROUP
	VMOVDQU64 (SI), Z6
	VPXORQ Z4, Z4, Z4
	EACH_CLASS(GET)
	VMOVDQU64 Z4, (DI)
	ADDQ $64, DI
	END_GROUP
	MOVQ s+0(FP), AX
	EACH_CLASS(CLOSE)
	RET

// A 16-bit element's class lies in its high byte, and is compared where it is. This takes the shift in CX. It leaves the
// permutations for low and high bytes in Z24 and Z25, and 0x7fff in each word of Z26.
#define CONSTANTS16 \
	SUBL $8, CX; EACH_CLASS(NUMBER); \
	VMOVDQU64 ·evenBytes(SB), Z24; FILL(1, Z25); VPADDB Z24, Z25, Z25; MOVL $0x7fff, AX; VPBROADCASTW AX, Z26

// Loads a group of the base at BX into Z0 and Z1, and leaves its classes in Z6. The last class has all the bits set.
#define CLASSES16 \
	PREFETCHT0 2048(BX); PREFETCHT0 2112(BX); PREFETCHT0 2048(DI); PREFETCHT0 2112(DI); \
	VMOVDQU64 (BX), Z0; VMOVDQU64 64(BX), Z1; VMOVDQA64 Z0, Z6; VPERMT2B Z1, Z25, Z6; VPANDQ Z23, Z6, Z6

#define RANK16(z) VPSRAW $15, z, Z9; VPTERNLOGD $0x78, Z26, Z9, z

// Leaves the codes of 32 elements in the words of z. Z27 has 255 in each word.
#define CODES16(base, offset, z) \
	VMOVDQU64 offset(DI), z; RANK16(base); RANK16(z); VPSUBW base, z, z; \
	VPSRAW $15, z, Z9; VPSLLW $1, z, z; VPXORQ Z9, z, z; VPMINUW Z27, z, z

TEXT ·sort16AVX512(SB), NOSPLIT, $0-88
	MOVQ shift+80(FP), CX
	CONSTANTS16
	VPSRLW $7, Z26, Z27
	MOVQ s+0(FP), AX
	EACH_CLASS(OPEN)
	MOVQ codes_base+8(FP), SI
	MOVQ codes_len+16(FP), CX
	MOVQ base_base+32(FP), BX
	MOVQ data_base+56(FP), DI
	EACH_GROUP
	CLASSES16
	CODES16(Z0, 0, Z4)
	CODES16(Z1, 64, Z5)
	VPERMT2B Z5, Z24, Z4
	VMOVDQU64 Z4, (SI)
	EACH_CLASS(PUT)
	ADDQ $128, BX
	ADDQ $128, DI
	END_GROUP
	MOVQ s+0(FP), AX
	EACH_CLASS(CLOSE)
	RET

// Moves the 32 elements in z by the signed bytes of y.
#define MOVE16(y, z, offset) VPMOVSXBW y, Z8; RANK16(z); VPADDW Z8, z, z; RANK16(z); VMOVDQU64 z, offset(DI)

TEXT ·apply16AVX512(SB), NOSPLIT, $0-88
	MOVQ shift+80(FP), CX
	CONSTANTS16
	MOVQ $0x0305091121418101, AX // the matrix that turns a code into its move: each bit is the next one, plus the lowest
	VPBROADCASTQ AX, Z27
	MOVQ s+0(FP), AX
	EACH_CLASS(OPEN)
	MOVQ codes_base+8(FP), SI
	MOVQ codes_len+16(FP), CX
	MOVQ base_base+32(FP), BX
	MOVQ data_base+56(FP), DI
	EACH_GROUP
	CLASSES16
	VPXORQ Z4, Z4, Z4
	EACH_CLASS(GET)
	VMOVDQU64 Z4, (SI)
	VGF2P8AFFINEQB $0, Z27, Z4, Z4
	VEXTRACTI64X4 $1, Z4, Y5
	MOVE16(Y4, Z0, 0)
	MOVE16(Y5, Z1, 64)
	ADDQ $128, BX
	ADDQ $128, DI
	END_GROUP
	MOVQ s+0(FP), AX
	EACH_CLASS(CLOSE)
	RET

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
