//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Z0 has the rolling hashes of eight lanes, and Z1 the least of each so far. Gathering the table's entries would be slow, so
// each of their eight bytes is looked up for 64 indexes at once, and the results are interleaved.

// LOAD fills z with the next 16 bytes of every second lane, from the given one on.
#define LOAD(lane, x, z) \
	VMOVDQU      (lane*const_laneLen)(SI), x;            \
	VINSERTI32X4 $1, ((lane+2)*const_laneLen)(SI), z, z; \
	VINSERTI32X4 $2, ((lane+4)*const_laneLen)(SI), z, z; \
	VINSERTI32X4 $3, ((lane+6)*const_laneLen)(SI), z, z

// Registers hold the first and the third quarter of each table.
#define KEEP(i, first, third, z) \
	VMOVDQU64 (256*i)(DX), first; \
	VMOVDQU64 (256*i+128)(DX), third

// LOOK_UP gives byte i of the entries for the indexes in Z2. K1 marks those from 128 on, and K2 the others.
#define LOOK_UP(i, first, third, z) \
	VMOVDQA64 Z2, z;                        \
	VPERMI2B  (256*i+64)(DX), first, K2, z; \
	VPERMI2B  (256*i+192)(DX), third, K1, z

#define EACH_TABLE(DO) \
	DO(0, Z16, Z17, Z4); DO(1, Z18, Z19, Z5); DO(2, Z20, Z21, Z6); DO(3, Z22, Z23, Z7); \
	DO(4, Z24, Z25, Z8); DO(5, Z26, Z27, Z9); DO(6, Z28, Z29, Z10); DO(7, Z30, Z31, Z11)

#define INTERLEAVE(LOW, HIGH, a, b) \
	HIGH      b, a, Z12; \
	LOW       b, a, a;   \
	VMOVDQA64 Z12, b

#define BYTES(a, b) INTERLEAVE(VPUNPCKLBW, VPUNPCKHBW, a, b)
#define WORDS(a, b) INTERLEAVE(VPUNPCKLWD, VPUNPCKHWD, a, b)

// ROLL_TWO takes the halves of two entries for each lane. The second hash does not wait for the first.
#define ROLL_TWO(low, high) \
	INTERLEAVE(VPUNPCKLDQ, VPUNPCKHDQ, low, high); \
	VPADDQ  Z0, Z0, Z13;    \
	VPADDQ  low, Z13, Z13;  \
	VPADDQ  low, low, low;  \
	VPADDQ  high, low, low; \
	VPSLLQ  $2, Z0, Z0;     \
	VPADDQ  low, Z0, Z0;    \
	VPMINUQ Z0, Z13, Z13;   \
	VPMINUQ Z13, Z1, Z1

// ROLL_EIGHT rolls in the eight bytes of each lane that are in Z2.
#define ROLL_EIGHT \
	VPMOVB2M Z2, K1;     \
	KNOTQ    K1, K2;     \
	EACH_TABLE(LOOK_UP); \
	BYTES(Z4, Z5); BYTES(Z6, Z7); BYTES(Z8, Z9); BYTES(Z10, Z11); \
	WORDS(Z4, Z6); WORDS(Z5, Z7); WORDS(Z8, Z10); WORDS(Z9, Z11); \
	ROLL_TWO(Z4, Z8); ROLL_TWO(Z6, Z10); ROLL_TWO(Z5, Z9); ROLL_TWO(Z7, Z11)

// func lanesWithCutAVX512(data *[gearWindow + lanes*laneLen]byte, tables *[8][256]byte) uint8
TEXT ·lanesWithCutAVX512(SB), NOSPLIT, $0-17
	MOVQ   data+0(FP), SI
	MOVQ   tables+8(FP), DX
	LEAQ   const_gearWindow(SI), BX
	LEAQ   const_laneLen(BX), CX
	VPXORQ Z0, Z0, Z0
	EACH_TABLE(KEEP)

forget: // The hashes within the first window are not true ones.
	VPTERNLOGQ $0xff, Z1, Z1, Z1

next:
	LOAD(0, X2, Z2)
	LOAD(1, X3, Z3)
	BYTES(Z2, Z3)
	ROLL_EIGHT
	VMOVDQA64 Z3, Z2
	ROLL_EIGHT
	ADDQ $16, SI
	CMPQ SI, BX
	JEQ  forget
	CMPQ SI, CX
	JB   next

	VPSRLQ    $48, Z1, Z1
	VPTESTNMQ Z1, Z1, K1
	KMOVW     K1, AX
	MOVB      AX, ret+16(FP)
	VZEROUPPER
	RET

// SI points to the next bytes of the first stripe, and DX to the tables. R12 has mayCutBelow, and R13 groupLen.

#define BYTE_OF_EACH(at, i, a, b, stop) \
	MOVBLZX (at+i)(SI), AX;                 \
	MOVBLZX (const_stripeLen+at+i)(SI), BX; \
	ADDQ    (2048*i)(DX)(AX*8), a;          \
	ADDQ    (2048*i)(DX)(BX*8), b;          \
	CMPQ    a, R12;                         \
	JB      stop;                           \
	CMPQ    b, R12;                         \
	JB      stop

// GROUP rolls both hashes from one pair of registers into the other, so that the old ones are still there if it stops.
#define GROUP(at, first, second, a, b, stop) \
	SHLXQ R13, first, a;             \
	SHLXQ R13, second, b;            \
	BYTE_OF_EACH(at, 0, a, b, stop); \
	BYTE_OF_EACH(at, 1, a, b, stop); \
	BYTE_OF_EACH(at, 2, a, b, stop); \
	BYTE_OF_EACH(at, 3, a, b, stop)

#define TWO_GROUPS(at, even, odd) GROUP(at, R8, R9, R10, R11, even); GROUP(at+4, R10, R11, R8, R9, odd)

#define STOPS(at, even, odd) \
odd:  MOVQ R10, R8; MOVQ R11, R9; ADDQ $4, SI; \
even: ADDQ $(at), SI; JMP done

TEXT ·skipUncutBMI2(SB), NOSPLIT, $0-64
	MOVQ data+0(FP), DI
	MOVQ from+8(FP), SI
	MOVQ first+16(FP), R8
	MOVQ second+24(FP), R9
	MOVQ table+32(FP), DX
	MOVQ $const_mayCutBelow, R12
	MOVL $const_groupLen, R13
	ADDQ DI, SI
	LEAQ (const_stripeLen-32)(DI), CX
	JMP  test

	PCALIGN $32

loop:
	// These are the same places in the next pair of stripes.
	PREFETCHT0 (2*const_stripeLen)(SI)
	PREFETCHT0 (3*const_stripeLen)(SI)
	TWO_GROUPS(0, at0, at4)
	TWO_GROUPS(8, at8, at12)
	TWO_GROUPS(16, at16, at20)
	TWO_GROUPS(24, at24, at28)
	ADDQ $32, SI

test:
	CMPQ SI, CX
	JBE  loop

done:
	SUBQ DI, SI
	MOVQ SI, at+40(FP)
	MOVQ R8, firstAt+48(FP)
	MOVQ R9, secondAt+56(FP)
	RET

	STOPS(0, at0, at4)
	STOPS(8, at8, at12)
	STOPS(16, at16, at20)
	STOPS(24, at24, at28)
