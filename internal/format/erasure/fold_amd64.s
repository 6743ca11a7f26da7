#include "go_asm.h"
#include "textflag.h"

#define EACH(step) \
	step(0, Z0); step(1, Z1); step(2, Z2); step(3, Z3); step(4, Z4); step(5, Z5); step(6, Z6); step(7, Z7); \
	step(8, Z8); step(9, Z9); step(10, Z10); step(11, Z11); step(12, Z12); step(13, Z13); step(14, Z14); step(15, Z15); \
	step(16, Z16); step(17, Z17); step(18, Z18); step(19, Z19); step(20, Z20); step(21, Z21); step(22, Z22); step(23, Z23); \
	step(24, Z24); step(25, Z25); step(26, Z26); step(27, Z27); step(28, Z28); step(29, Z29); step(30, Z30)

#define CLEAR(i, z) VPXORQ z, z, z
#define ADD(i, z) VPXORQ (i*64)(SI), z, z
#define STORE(i, z) VMOVDQU64 z, (i*64)(DI)

// func foldInRegisters(f *fold, block *byte, n int)
TEXT ·foldInRegisters(SB), NOSPLIT, $0-24
	MOVQ f+0(FP), DI
	MOVQ block+8(FP), SI
	MOVQ n+16(FP), CX
	EACH(CLEAR)

slice:
	EACH(ADD)
	ADDQ $const_foldLen, SI
	SUBQ $const_foldLen, CX
	JNZ  slice

	EACH(STORE)
	VZEROUPPER
	RET
