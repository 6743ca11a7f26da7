// Each class has a register that points to the end of its stream, and a vector of each width for its number.
#define EACH_CLASS(DO) \
	DO(0, Y8, Z16, R8); DO(1, Y9, Z17, R9); DO(2, Y10, Z18, R10); DO(3, Y11, Z19, R11); \
	DO(4, Y12, Z20, R12); DO(5, Y13, Z21, R13); DO(6, Y14, Z22, R14); DO(7, Y15, Z23, DX)

// These take the address of the streams in AX.
#define OPEN(class, y, z, end) MOVQ (24*class)(AX), end; ADDQ (24*class+8)(AX), end
#define CLOSE(class, y, z, end) SUBQ (24*class)(AX), end; MOVQ end, (24*class+8)(AX)
