#include "textflag.h"

// Each Z register holds one limb of eight field elements. Z30 is 2^51-1, Z31 is 19, and Z28 and Z29 are temporary.
#define LOAD_CONSTANTS \
	MOVQ $0x7ffffffffffff, AX; VPBROADCASTQ AX, Z30; \
	MOVQ $19, AX; VPBROADCASTQ AX, Z31

#define LOAD(p, r0, r1, r2, r3, r4) \
	VMOVDQU64 (p), r0; VMOVDQU64 64(p), r1; VMOVDQU64 128(p), r2; VMOVDQU64 192(p), r3; VMOVDQU64 256(p), r4

// LOAD_MASKED loads the lanes of K1. It advances p, as STORE does.
#define LOAD_MASKED(p, r0, r1, r2, r3, r4) \
	VMOVDQU64 (p), K1, r0; VMOVDQU64 64(p), K1, r1; VMOVDQU64 128(p), K1, r2; VMOVDQU64 192(p), K1, r3; VMOVDQU64 256(p), K1, r4; \
	ADDQ $320, p

#define STORE(p, r0, r1, r2, r3, r4) \
	VMOVDQU64 r0, (p); VMOVDQU64 r1, 64(p); VMOVDQU64 r2, 128(p); VMOVDQU64 r3, 192(p); VMOVDQU64 r4, 256(p); \
	ADDQ $320, p

// CARRY takes any limbs, and leaves each below 2^51 + 2^18. It overwrites Z23 to Z27.
#define CARRY(r0, r1, r2, r3, r4) \
	VPSRLQ $51, r0, Z23; VPSRLQ $51, r1, Z24; VPSRLQ $51, r2, Z25; VPSRLQ $51, r3, Z26; VPSRLQ $51, r4, Z27; \
	VPANDQ Z30, r0, r0; VPANDQ Z30, r1, r1; VPANDQ Z30, r2, r2; VPANDQ Z30, r3, r3; VPANDQ Z30, r4, r4; \
	VPMADD52LUQ Z31, Z27, r0; VPADDQ Z23, r1, r1; VPADDQ Z24, r2, r2; VPADDQ Z25, r3, r3; VPADDQ Z26, r4, r4

// NEGATE subtracts from 2p, whose limbs are 2^52-38 and 2^52-2.
#define NEGATE(r0, r1, r2, r3, r4) \
	MOVQ $0xfffffffffffda, AX; VPBROADCASTQ AX, Z28; VPADDQ Z30, Z30, Z29; \
	VPSUBQ r0, Z28, r0; VPSUBQ r1, Z29, r1; VPSUBQ r2, Z29, r2; VPSUBQ r3, Z29, r3; VPSUBQ r4, Z29, r4

#define LOAD_OPERANDS \
	LOAD_CONSTANTS; LOAD(SI, Z0, Z1, Z2, Z3, Z4); LOAD(DX, Z5, Z6, Z7, Z8, Z9)

#define STORE_SUM \
	VPADDQ Z5, Z0, Z0; VPADDQ Z6, Z1, Z1; VPADDQ Z7, Z2, Z2; VPADDQ Z8, Z3, Z3; VPADDQ Z9, Z4, Z4; \
	CARRY(Z0, Z1, Z2, Z3, Z4); STORE(DI, Z0, Z1, Z2, Z3, Z4)

// func addElements(result, a, b *elements)
TEXT ·addElements(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_OPERANDS
	STORE_SUM
	VZEROUPPER
	RET

// func subtractElements(result, a, b *elements)
TEXT ·subtractElements(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_OPERANDS
	NEGATE(Z5, Z6, Z7, Z8, Z9)
	STORE_SUM
	VZEROUPPER
	RET

#define CLEAR(r0, r1, r2) VPXORQ r0, r0, r0; VPXORQ r1, r1, r1; VPXORQ r2, r2, r2

#define MULTIPLY(x, y, low, high) VPMADD52LUQ x, y, low; VPMADD52HUQ x, y, high

#define MULTIPLY_ROW(x, low0, low1, low2, low3, low4, high0, high1, high2, high3, high4) \
	MULTIPLY(x, Z5, low0, high0); MULTIPLY(x, Z6, low1, high1); MULTIPLY(x, Z7, low2, high2); \
	MULTIPLY(x, Z8, low3, high3); MULTIPLY(x, Z9, low4, high4)

// A product's high half has the weight 2^52, which is twice that of the next column.
#define ADD_TWICE(high, column) VPADDQ high, high, high; VPADDQ high, column, column

// FOLD adds 19 times upper to column, because 2^255 is 19 modulo p.
#define FOLD(upper, column) \
	VPADDQ upper, column, column; VPSLLQ $4, upper, Z28; VPADDQ upper, upper, upper; VPADDQ Z28, upper, upper; VPADDQ upper, column, column

// func multiplyElements(result, a, b *elements)
// Z10 to Z18 sum the low halves of the nine columns, and Z19 to Z27 the high halves. A column stays below 2^56, and below 2^61 after FOLD.
TEXT ·multiplyElements(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD_OPERANDS
	CLEAR(Z10, Z11, Z12); CLEAR(Z13, Z14, Z15); CLEAR(Z16, Z17, Z18)
	CLEAR(Z19, Z20, Z21); CLEAR(Z22, Z23, Z24); CLEAR(Z25, Z26, Z27)
	MULTIPLY_ROW(Z0, Z10, Z11, Z12, Z13, Z14, Z19, Z20, Z21, Z22, Z23)
	MULTIPLY_ROW(Z1, Z11, Z12, Z13, Z14, Z15, Z20, Z21, Z22, Z23, Z24)
	MULTIPLY_ROW(Z2, Z12, Z13, Z14, Z15, Z16, Z21, Z22, Z23, Z24, Z25)
	MULTIPLY_ROW(Z3, Z13, Z14, Z15, Z16, Z17, Z22, Z23, Z24, Z25, Z26)
	MULTIPLY_ROW(Z4, Z14, Z15, Z16, Z17, Z18, Z23, Z24, Z25, Z26, Z27)
	ADD_TWICE(Z19, Z11); ADD_TWICE(Z20, Z12); ADD_TWICE(Z21, Z13); ADD_TWICE(Z22, Z14)
	ADD_TWICE(Z23, Z15); ADD_TWICE(Z24, Z16); ADD_TWICE(Z25, Z17); ADD_TWICE(Z26, Z18)
	VPADDQ Z27, Z27, Z27
	FOLD(Z15, Z10); FOLD(Z16, Z11); FOLD(Z17, Z12); FOLD(Z18, Z13); FOLD(Z27, Z14)
	CARRY(Z10, Z11, Z12, Z13, Z14)
	STORE(DI, Z10, Z11, Z12, Z13, Z14)
	VZEROUPPER
	RET

#define SWAP_MASKED(x, y) VMOVDQA64 x, Z28; VMOVDQA64 y, K1, x; VMOVDQA64 Z28, K1, y

// func selectMultiples(result *addends, table *multiples, digits *[laneCount]int8)
TEXT ·selectMultiples(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ table+8(FP), SI
	MOVQ digits+16(FP), DX
	LOAD_CONSTANTS
	VPMOVSXBQ (DX), Z20
	VPABSQ Z20, Z21
	XORQ CX, CX

nextMultiple:
	VPBROADCASTQ CX, Z22
	VPCMPEQQ Z21, Z22, K1
	LOAD_MASKED(SI, Z0, Z1, Z2, Z3, Z4)
	LOAD_MASKED(SI, Z5, Z6, Z7, Z8, Z9)
	LOAD_MASKED(SI, Z10, Z11, Z12, Z13, Z14)
	LOAD_MASKED(SI, Z15, Z16, Z17, Z18, Z19)
	INCQ CX
	CMPQ CX, $8
	JLE nextMultiple

	// A negative digit exchanges y+x and y-x, and negates 2dt.
	VPCMPGTQ Z20, Z21, K1
	SWAP_MASKED(Z0, Z5); SWAP_MASKED(Z1, Z6); SWAP_MASKED(Z2, Z7); SWAP_MASKED(Z3, Z8); SWAP_MASKED(Z4, Z9)
	STORE(DI, Z0, Z1, Z2, Z3, Z4)
	STORE(DI, Z5, Z6, Z7, Z8, Z9)
	STORE(DI, Z10, Z11, Z12, Z13, Z14)
	VMOVDQA64 Z15, Z0; VMOVDQA64 Z16, Z1; VMOVDQA64 Z17, Z2; VMOVDQA64 Z18, Z3; VMOVDQA64 Z19, Z4
	NEGATE(Z0, Z1, Z2, Z3, Z4)
	CARRY(Z0, Z1, Z2, Z3, Z4)
	VMOVDQA64 Z0, K1, Z15; VMOVDQA64 Z1, K1, Z16; VMOVDQA64 Z2, K1, Z17; VMOVDQA64 Z3, K1, Z18; VMOVDQA64 Z4, K1, Z19
	STORE(DI, Z15, Z16, Z17, Z18, Z19)
	VZEROUPPER
	RET
