// This is the body of run512 and run256. Each defines V0 to V15 as its vector registers, VLEN as their length in
// bytes, and the instructions whose names differ.
//
//	AX        the vectorKey
//	BX        the message
//	DI SI DX  dst, src and hashed
//	CX        the bytes that are left
//	R8        the multipliers of this group
//	V0 to V7  the group's blocks of the key stream
//	V8        a round key
//	V9        the next counters, with their bytes reversed so that they can be added to
//	V10 to V12  the low, middle and high parts of the hash's product. Between groups, V12 is the hash
//	V13 to V15  temporary

#define COUNT(v) \
	VPSHUFB vectorKey_reverse(AX), V9, v; \
	VPADDD  vectorKey_laneCount(AX), V9, V9

#define EACH(op, key) \
	BROADCAST (vectorKey_roundKeys+16*key)(AX), V8; \
	op V8, V0, V0; op V8, V1, V1; op V8, V2, V2; op V8, V3, V3; \
	op V8, V4, V4; op V8, V5, V5; op V8, V6, V6; op V8, V7, V7

#define LOAD(i) \
	MOVE    (i*VLEN)(DX), V13; \
	VPSHUFB vectorKey_reverse(AX), V13, V13

// MULTIPLY multiplies V13 by a multiplier, in three parts.
#define MULTIPLY(i, low, middle, high) \
	VPSHUFD    $0x4e, V13, V14; \
	XOR        V13, V14, V14; \
	VPCLMULQDQ $0x00, (i*multiplier__size+multiplier_halves)(R8), V14, middle; \
	VPCLMULQDQ $0x00, (i*multiplier__size+multiplier_power)(R8), V13, low; \
	VPCLMULQDQ $0x11, (i*multiplier__size+multiplier_power)(R8), V13, high

#define HASH(i) \
	LOAD(i); \
	MULTIPLY(i, V15, V14, V13); \
	XOR V15, V10, V10; \
	XOR V14, V11, V11; \
	XOR V13, V12, V12

// REDUCE adds a multiple of the polynomial that cancels the low half of from, and carries the rest into to.
#define REDUCE(from, to) \
	VPCLMULQDQ $0x00, vectorKey_polynomial(AX), from, V13; \
	VPSHUFD    $0x4e, from, from; \
	XOR        from, to, to; \
	XOR        V13, to, to

// STORE also asks for the next page of both buffers. The processor does not by itself fetch ahead across the end of a page.
#define STORE(i, v) \
	PREFETCHT0 (i*VLEN+4096)(SI); \
	PREFETCHT0 (i*VLEN+4096)(DI); \
	XOR        (i*VLEN)(SI), v, v; \
	MOVE       v, (i*VLEN)(DI)

	BROADCAST message_counter(BX), V9
	VPSHUFB   vectorKey_reverse(AX), V9, V9
	VPADDD    vectorKey_laneNumber(AX), V9, V9
	VMOVDQU   message_sum(BX), X12
	VPSHUFB   vectorKey_reverse(AX), X12, X12
	LEAQ      vectorKey_between(AX), R8
	LEAQ      vectorKey_last(AX), R9

group:
	CMPQ    CX, $(8*VLEN)
	CMOVQEQ R9, R8
	COUNT(V0); COUNT(V1); COUNT(V2); COUNT(V3); COUNT(V4); COUNT(V5); COUNT(V6); COUNT(V7)
	LOAD(0)
	XOR     V12, V13, V13
	MULTIPLY(0, V10, V11, V12)
	CMPB    vectorKey_long(AX), $0
	JNE     long
	EACH(XOR, 4)
	JMP     rounds

long:
	EACH(XOR, 0)
	EACH(VAESENC, 1)
	EACH(VAESENC, 2)
	EACH(VAESENC, 3)
	EACH(VAESENC, 4)

rounds:
	HASH(1)
	EACH(VAESENC, 5)
	HASH(2)
	EACH(VAESENC, 6)
	HASH(3)
	EACH(VAESENC, 7)
	HASH(4)
	EACH(VAESENC, 8)
	HASH(5)
	EACH(VAESENC, 9)
	HASH(6)
	EACH(VAESENC, 10)
	HASH(7)
	EACH(VAESENC, 11)
	XOR V10, V11, V11
	XOR V12, V11, V11
	REDUCE(V10, V11)
	EACH(VAESENC, 12)
	REDUCE(V11, V12)
	EACH(VAESENC, 13)
	EACH(VAESENCLAST, 14)
	STORE(0, V0); STORE(1, V1); STORE(2, V2); STORE(3, V3); STORE(4, V4); STORE(5, V5); STORE(6, V6); STORE(7, V7)
	ADDQ $(8*VLEN), DI
	ADDQ $(8*VLEN), SI
	ADDQ $(8*VLEN), DX
	SUBQ $(8*VLEN), CX
	JNZ  group

	ADD_UPPER_LANES
	VEXTRACTI128 $1, Y12, X13
	VPXOR        X13, X12, X12
	VPSHUFB      vectorKey_reverse(AX), X12, X12
	VMOVDQU      X12, message_sum(BX)
	VPSHUFB      vectorKey_reverse(AX), X9, X9
	VMOVDQU      X9, message_counter(BX)
	VZEROUPPER
	RET
