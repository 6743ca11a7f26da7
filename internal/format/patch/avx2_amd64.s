//go:build !purego

// kernels.go says what each of these does.

#include "textflag.h"

// Fills a register with copies of a 32-bit pattern.
#define FILL(pattern, x, y) MOVL $pattern, AX; VMOVD AX, x; VPBROADCASTD x, y

// The loops over elements keep the codes or classes in BX, their number in CX, the base in SI, the data in DI, and the
// element's index in AX.
#define EACH_32 XORL AX, AX; JMP test; loop:
#define NEXT_32 ADDQ $32, AX; test: CMPQ AX, CX; JB loop; VZEROUPPER; RET

// These need zeros in Y15, and 0x7f in each byte of Y14.
#define RANK8(y) VPCMPGTB y, Y15, Y9; VPAND Y14, Y9, Y9; VPXOR Y9, y, y
#define FOLD8(y) VPCMPGTB y, Y15, Y9; VPADDB y, y, y; VPXOR Y9, y, y
#define UNFOLD8(y) VPSLLW $7, y, Y9; VPCMPGTB Y9, Y15, Y9; VPSRLW $1, y, y; VPAND Y14, y, y; VPXOR Y9, y, y

#define RANK16(y) VPSRAW $15, y, Y9; VPSRLW $1, Y9, Y9; VPXOR Y9, y, y
#define FOLD16(y) VPSRAW $15, y, Y9; VPADDW y, y, y; VPXOR Y9, y, y
#define UNFOLD16(y) VPSLLW $15, y, Y9; VPSRAW $15, Y9, Y9; VPSRLW $1, y, y; VPXOR Y9, y, y

TEXT ·subtract8AVX2(SB), NOSPLIT, $0-72
	MOVQ codes_base+0(FP), BX
	MOVQ codes_len+8(FP), CX
	MOVQ base_base+24(FP), SI
	MOVQ data_base+48(FP), DI
	VPXOR Y15, Y15, Y15
	FILL(0x7f7f7f7f, X14, Y14)
	EACH_32
	VMOVDQU (SI)(AX*1), Y0
	VMOVDQU (DI)(AX*1), Y1
	RANK8(Y0)
	RANK8(Y1)
	VPSUBB Y0, Y1, Y1
	FOLD8(Y1)
	VMOVDQU Y1, (BX)(AX*1)
	NEXT_32

TEXT ·add8AVX2(SB), NOSPLIT, $0-72
	MOVQ codes_base+0(FP), BX
	MOVQ codes_len+8(FP), CX
	MOVQ base_base+24(FP), SI
	MOVQ data_base+48(FP), DI
	VPXOR Y15, Y15, Y15
	FILL(0x7f7f7f7f, X14, Y14)
	EACH_32
	VMOVDQU (SI)(AX*1), Y0
	VMOVDQU (BX)(AX*1), Y1
	RANK8(Y0)
	UNFOLD8(Y1)
	VPADDB Y0, Y1, Y1
	RANK8(Y1)
	VMOVDQU Y1, (DI)(AX*1)
	NEXT_32

// Leaves the codes of 16 elements in the words of y. Y14 has 255 in each word.
#define CODES16(offset, y) \
	VMOVDQU offset(SI)(AX*2), Y0; VMOVDQU offset(DI)(AX*2), y; \
	RANK16(Y0); RANK16(y); VPSUBW Y0, y, y; FOLD16(y); VPMINUW Y14, y, y

// Stores the words of Y1 and then of Y2 as bytes.
#define STORE_BYTES VPACKUSWB Y2, Y1, Y1; VPERMQ $0xd8, Y1, Y1; VMOVDQU Y1, (BX)(AX*1)

TEXT ·subtract16AVX2(SB), NOSPLIT, $0-72
	MOVQ codes_base+0(FP), BX
	MOVQ codes_len+8(FP), CX
	MOVQ base_base+24(FP), SI
	MOVQ data_base+48(FP), DI
	FILL(0x00ff00ff, X14, Y14)
	EACH_32
	PREFETCHT0 2048(SI)(AX*2)
	PREFETCHT0 2048(DI)(AX*2)
	CODES16(0, Y1)
	CODES16(32, Y2)
	STORE_BYTES
	NEXT_32

#define MOVE16(codes, offset) \
	VMOVDQU offset(SI)(AX*2), Y0; VPMOVZXBW codes(BX)(AX*1), Y1; \
	RANK16(Y0); UNFOLD16(Y1); VPADDW Y0, Y1, Y1; RANK16(Y1); VMOVDQU Y1, offset(DI)(AX*2)

TEXT ·add16AVX2(SB), NOSPLIT, $0-72
	MOVQ codes_base+0(FP), BX
	MOVQ codes_len+8(FP), CX
	MOVQ base_base+24(FP), SI
	MOVQ data_base+48(FP), DI
	EACH_32
	PREFETCHT0 2048(DI)(AX*2)
	MOVE16(0, 0)
	MOVE16(16, 32)
	NEXT_32

#define RANK32(y) VPSRAD $31, y, Y9; VPSRLD $1, Y9, Y9; VPXOR Y9, y, y
#define CONSTANTS32 VPXOR Y15, Y15, Y15; FILL(0x7f7f7f7f, X14, Y14); FILL(0x80808080, X13, Y13)

TEXT ·subtract32AVX2(SB), NOSPLIT, $0-72
	MOVQ codes_base+0(FP), BX
	MOVQ codes_len+8(FP), CX
	MOVQ base_base+24(FP), SI
	MOVQ data_base+48(FP), DI
	CONSTANTS32
	EACH_32
	VMOVDQU (SI)(AX*1), Y0
	VMOVDQU (DI)(AX*1), Y1
	RANK32(Y0)
	RANK32(Y1)
	VPSUBD Y0, Y1, Y1
	VPADDD Y13, Y1, Y1
	VPXOR Y13, Y1, Y1
	FOLD8(Y1)
	VMOVDQU Y1, (BX)(AX*1)
	NEXT_32

TEXT ·add32AVX2(SB), NOSPLIT, $0-72
	MOVQ codes_base+0(FP), BX
	MOVQ codes_len+8(FP), CX
	MOVQ base_base+24(FP), SI
	MOVQ data_base+48(FP), DI
	CONSTANTS32
	EACH_32
	VMOVDQU (SI)(AX*1), Y0
	VMOVDQU (BX)(AX*1), Y1
	RANK32(Y0)
	UNFOLD8(Y1)
	VPXOR Y13, Y1, Y1
	VPSUBD Y13, Y1, Y1
	VPADDD Y0, Y1, Y1
	RANK32(Y1)
	VMOVDQU Y1, (DI)(AX*1)
	NEXT_32

TEXT ·classes8AVX2(SB), NOSPLIT, $0-56
	MOVQ classes_base+0(FP), BX
	MOVQ classes_len+8(FP), CX
	MOVQ base_base+24(FP), SI
	MOVQ shift+48(FP), AX
	VMOVQ AX, X13
	FILL(0x07070707, X14, Y14)
	EACH_32
	VMOVDQU (SI)(AX*1), Y1
	VPSRLW X13, Y1, Y1
	VPAND Y14, Y1, Y1
	VMOVDQU Y1, (BX)(AX*1)
	NEXT_32

#define CLASSES16(offset, y) VMOVDQU offset(SI)(AX*2), y; VPSRLW X13, y, y; VPAND Y14, y, y

TEXT ·classes16AVX2(SB), NOSPLIT, $0-56
	MOVQ classes_base+0(FP), BX
	MOVQ classes_len+8(FP), CX
	MOVQ base_base+24(FP), SI
	MOVQ shift+48(FP), AX
	VMOVQ AX, X13
	FILL(0x00070007, X14, Y14)
	EACH_32
	PREFETCHT0 2048(SI)(AX*2)
	CLASSES16(0, Y1)
	CLASSES16(32, Y2)
	STORE_BYTES
	NEXT_32

#define MARK(i, sum) VPSHUFB (32*(i))(SI), Y13, Y0; VPADDB Y0, sum, sum
#define MARK3(i) MARK(i, Y1); MARK(i+1, Y2); MARK(i+2, Y3)

// Adds the low halves of the bytes of y to the four numbers in total.
#define ADD_HALVES(y, total) VPAND Y14, y, y; VPSADBW Y15, y, y; VPADDQ y, total, total
#define SUM(y, x) VEXTRACTI128 $1, y, X0; VPADDQ X0, x, x; VPSRLDQ $8, x, X0; VPADDQ X0, x, x; VMOVQ x, AX

TEXT ·countPairAVX2(SB), NOSPLIT, $0-48
	MOVQ classes_base+0(FP), SI
	MOVQ classes_len+8(FP), CX
	MOVQ marks+24(FP), AX
	VBROADCASTI128 (AX), Y13
	FILL(0x0f0f0f0f, X14, Y14)
	VPXOR Y15, Y15, Y15
	VPXOR Y4, Y4, Y4
	VPXOR Y5, Y5, Y5
	JMP test

loop:
	VPSHUFB (SI), Y13, Y1
	VPSHUFB 32(SI), Y13, Y2
	VPSHUFB 64(SI), Y13, Y3
	MARK3(3)
	MARK3(6)
	MARK3(9)
	MARK3(12)
	VPADDB Y2, Y1, Y1
	VPADDB Y3, Y1, Y1
	VPSRLW $4, Y1, Y2
	ADD_HALVES(Y1, Y4)
	ADD_HALVES(Y2, Y5)
	ADDQ $480, SI

test:
	SUBQ $480, CX
	JGE loop
	SUM(Y4, X4)
	MOVQ AX, first+32(FP)
	SUM(Y5, X5)
	MOVQ AX, second+40(FP)
	VZEROUPPER
	RET

TEXT ·halveAVX2(SB), NOSPLIT, $0-48
	MOVQ values_base+0(FP), SI
	MOVQ values_len+8(FP), CX
	MOVQ bitmap_base+24(FP), BX
	FILL(0x7f7f7f7f, X14, Y14)
	EACH_32
	VMOVDQU (SI)(AX*1), Y0
	VPSLLW $7, Y0, Y1
	VPMOVMSKB Y1, DX
	MOVL DX, (BX)
	VPSRLW $1, Y0, Y0
	VPAND Y14, Y0, Y0
	VMOVDQU Y0, (SI)(AX*1)
	ADDQ $4, BX
	NEXT_32

// For each of 32 values, this has the byte of the bitmap that holds its bit.
DATA byteOf<>+0(SB)/8, $0x0000000000000000
DATA byteOf<>+8(SB)/8, $0x0101010101010101
DATA byteOf<>+16(SB)/8, $0x0202020202020202
DATA byteOf<>+24(SB)/8, $0x0303030303030303
GLOBL byteOf<>(SB), RODATA|NOPTR, $32

TEXT ·doubleAVX2(SB), NOSPLIT, $0-48
	MOVQ values_base+0(FP), SI
	MOVQ values_len+8(FP), CX
	MOVQ bitmap_base+24(FP), BX
	VMOVDQU byteOf<>(SB), Y13
	MOVQ $0x8040201008040201, AX
	VMOVQ AX, X14
	VPBROADCASTQ X14, Y14
	EACH_32
	VPBROADCASTD (BX), Y1
	VPSHUFB Y13, Y1, Y1
	VPAND Y14, Y1, Y1
	VPCMPEQB Y14, Y1, Y1
	VMOVDQU (SI)(AX*1), Y0
	VPADDB Y0, Y0, Y0
	VPSUBB Y1, Y0, Y0
	VMOVDQU Y0, (SI)(AX*1)
	ADDQ $4, BX
	NEXT_32

// The loops over streams keep the stream in SI, its end in CX, the bitmap in BX, the next value in DI, and the table of
// shuffles in R8. Y14 has -1 in each byte.

// Packs eight bytes, whose marks are the low byte of AX.
#define PACK(offset) \
	MOVBLZX AX, DX; SHRQ $8, AX; VMOVQ offset(SI), X0; VMOVQ (R8)(DX*8), X1; \
	VPADDB X14, X0, X0; VPSHUFB X1, X0, X0; VMOVQ X0, (DI); POPCNTL DX, DX; ADDQ DX, DI

// Takes the first value that AX marks. If there is none, it takes the byte after the group.
#define PICK(i) TZCNTQ AX, DX; BLSRQ AX, AX; MOVBLZX (SI)(DX*1), DX; DECL DX; MOVB DX, i(DI)

TEXT ·siftAVX2(SB), NOSPLIT, $0-48
	MOVQ stream_base+0(FP), SI
	MOVQ stream_len+8(FP), CX
	MOVQ bitmap_base+24(FP), BX
	LEAQ ·packing(SB), R8
	MOVQ SI, DI
	ADDQ SI, CX
	VPXOR Y15, Y15, Y15
	VPCMPEQB Y14, Y14, Y14
	JMP test

many:
	PACK(0); PACK(8); PACK(16); PACK(24); PACK(32); PACK(40); PACK(48); PACK(56)
	JMP next

loop:
	VPCMPEQB (SI), Y15, Y0
	VPCMPEQB 32(SI), Y15, Y1
	VPMOVMSKB Y0, AX
	VPMOVMSKB Y1, DX
	SHLQ $32, DX
	ORQ DX, AX
	NOTQ AX
	MOVQ AX, (BX)
	POPCNTQ AX, R9
	CMPQ R9, $4
	JA many
	PICK(0); PICK(1); PICK(2); PICK(3)
	ADDQ R9, DI

next:
	ADDQ $64, SI
	ADDQ $8, BX

test:
	CMPQ SI, CX
	JB loop
	VZEROUPPER
	RET

#define SPREAD(i) \
	MOVBLZX i(BX), DX; VMOVQ (DI), X0; VMOVQ (R8)(DX*8), X1; \
	VPSUBB X14, X0, X0; VPSHUFB X1, X0, X0; VMOVQ X0, (8*i)(SI); POPCNTL DX, DX; ADDQ DX, DI

TEXT ·unsiftAVX2(SB), NOSPLIT, $0-56
	MOVQ stream_base+0(FP), SI
	MOVQ stream_len+8(FP), CX
	MOVQ bitmap_base+24(FP), BX
	LEAQ ·spreading(SB), R8
	ADDQ SI, CX
	MOVQ CX, DI
	SUBQ values+48(FP), DI
	VPCMPEQB X14, X14, X14
	JMP test

loop:
	SPREAD(0)
	SPREAD(1)
	SPREAD(2)
	SPREAD(3)
	ADDQ $32, SI
	ADDQ $4, BX

test:
	CMPQ SI, CX
	JB loop
	RET
