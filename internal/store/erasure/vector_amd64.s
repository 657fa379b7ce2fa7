#include "textflag.h"

#define MULTIPLY_ADD(offset, product, sum) VGF2P8AFFINEQB.BCST $0, offset(R11), Z8, product; VPXORQ product, sum, sum

#define STORE_ROW(sum) VMOVDQU64 sum, (R10); ADDQ R8, R10

// func computeParityRows(parity, data *byte, matrices *uint64, dataRowCount, stride, size int)
TEXT ·computeParityRows(SB), NOSPLIT, $0-48
	MOVQ parity+0(FP), DI
	MOVQ data+8(FP), SI
	MOVQ stride+32(FP), R8
	XORQ AX, AX

nextColumn:
	VPXORQ Z0, Z0, Z0; VPXORQ Z1, Z1, Z1; VPXORQ Z2, Z2, Z2; VPXORQ Z3, Z3, Z3
	VPXORQ Z4, Z4, Z4; VPXORQ Z5, Z5, Z5; VPXORQ Z6, Z6, Z6; VPXORQ Z7, Z7, Z7
	LEAQ (SI)(AX*1), R10
	MOVQ matrices+16(FP), R11
	MOVQ dataRowCount+24(FP), CX

nextDataRow:
	VMOVDQU64 (R10), Z8
	MULTIPLY_ADD(0, Z16, Z0); MULTIPLY_ADD(8, Z17, Z1); MULTIPLY_ADD(16, Z18, Z2); MULTIPLY_ADD(24, Z19, Z3)
	MULTIPLY_ADD(32, Z20, Z4); MULTIPLY_ADD(40, Z21, Z5); MULTIPLY_ADD(48, Z22, Z6); MULTIPLY_ADD(56, Z23, Z7)
	ADDQ R8, R10
	ADDQ $64, R11
	DECQ CX
	JNZ nextDataRow

	LEAQ (DI)(AX*1), R10
	STORE_ROW(Z0); STORE_ROW(Z1); STORE_ROW(Z2); STORE_ROW(Z3); STORE_ROW(Z4); STORE_ROW(Z5); STORE_ROW(Z6); STORE_ROW(Z7)
	ADDQ $64, AX
	CMPQ AX, size+40(FP)
	JLT nextColumn
	VZEROUPPER
	RET

// SHA-256 of FIPS 180-4, with one message per lane. Z0 to Z7 are the working variables, Z16 to Z31 the schedule,
// Z8 to Z11 temporary, and Z12 reverses the bytes of each word. VPTERNLOGD computes XOR with 0x96, Ch with 0xca and Maj with 0xe8.

#define LOAD_ROW(w) VMOVDQU32 (R10), w; VPSHUFB Z12, w, w; ADDQ R8, R10

// LOAD_ROWS loads a block of each of four messages, and transposes the words within each 128 bits.
#define LOAD_ROWS(w0, w1, w2, w3) \
	LOAD_ROW(w0); LOAD_ROW(w1); LOAD_ROW(w2); LOAD_ROW(w3); \
	VPUNPCKLDQ w1, w0, Z8; VPUNPCKHDQ w1, w0, Z9; VPUNPCKLDQ w3, w2, Z10; VPUNPCKHDQ w3, w2, Z11; \
	VPUNPCKLQDQ Z10, Z8, w0; VPUNPCKHQDQ Z10, Z8, w1; VPUNPCKLQDQ Z11, Z9, w2; VPUNPCKHQDQ Z11, Z9, w3

#define TRANSPOSE_128(w0, w1, w2, w3) \
	VSHUFI32X4 $0x44, w1, w0, Z8; VSHUFI32X4 $0xee, w1, w0, Z9; VSHUFI32X4 $0x44, w3, w2, Z10; VSHUFI32X4 $0xee, w3, w2, Z11; \
	VSHUFI32X4 $0x88, Z10, Z8, w0; VSHUFI32X4 $0xdd, Z10, Z8, w1; VSHUFI32X4 $0x88, Z11, Z9, w2; VSHUFI32X4 $0xdd, Z11, Z9, w3

#define ADD_SIGMA(x, first, second, lastOperation, last, sum) \
	VPRORD $first, x, Z8; VPRORD $second, x, Z9; lastOperation $last, x, Z10; VPTERNLOGD $0x96, Z10, Z9, Z8; VPADDD Z8, sum, sum

#define ROUND(index, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*index)(R11), h, h; VPADDD w, h, h; \
	VMOVDQA32 e, Z11; VPTERNLOGD $0xca, g, f, Z11; VPADDD Z11, h, h; \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, h); VPADDD h, d, d; \
	VMOVDQA32 a, Z11; VPTERNLOGD $0xe8, c, b, Z11; VPADDD Z11, h, h; \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, h)

#define EIGHT_ROUNDS(w0, w1, w2, w3, w4, w5, w6, w7) \
	ROUND(0, w0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); ROUND(1, w1, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	ROUND(2, w2, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); ROUND(3, w3, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	ROUND(4, w4, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); ROUND(5, w5, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	ROUND(6, w6, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); ROUND(7, w7, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); \
	ADDQ $32, R11

// SCHEDULE replaces word t by word t+16. wN is word t+N.
#define SCHEDULE(w0, w1, w9, w14) ADD_SIGMA(w1, 7, 18, VPSRLD, 3, w0); VPADDD w9, w0, w0; ADD_SIGMA(w14, 17, 19, VPSRLD, 10, w0)

#define ADD_STATE(index, x) VPADDD (64*index)(DI), x, x; VMOVDQU32 x, (64*index)(DI)

// func hashBlocks(states *hashStates, messages *byte, stride, blockCount int)
TEXT ·hashBlocks(SB), NOSPLIT, $0-32
	MOVQ states+0(FP), DI
	MOVQ messages+8(FP), SI
	MOVQ stride+16(FP), R8
	MOVQ blockCount+24(FP), DX
	VBROADCASTI32X4 ·byteReversal(SB), Z12
	VMOVDQU32 (DI), Z0; VMOVDQU32 64(DI), Z1; VMOVDQU32 128(DI), Z2; VMOVDQU32 192(DI), Z3
	VMOVDQU32 256(DI), Z4; VMOVDQU32 320(DI), Z5; VMOVDQU32 384(DI), Z6; VMOVDQU32 448(DI), Z7

nextBlock:
	MOVQ SI, R10
	LOAD_ROWS(Z16, Z17, Z18, Z19); LOAD_ROWS(Z20, Z21, Z22, Z23); LOAD_ROWS(Z24, Z25, Z26, Z27); LOAD_ROWS(Z28, Z29, Z30, Z31)
	TRANSPOSE_128(Z16, Z20, Z24, Z28); TRANSPOSE_128(Z17, Z21, Z25, Z29); TRANSPOSE_128(Z18, Z22, Z26, Z30); TRANSPOSE_128(Z19, Z23, Z27, Z31)
	LEAQ ·roundConstants(SB), R11
	MOVQ $4, CX

nextRounds:
	EIGHT_ROUNDS(Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	EIGHT_ROUNDS(Z24, Z25, Z26, Z27, Z28, Z29, Z30, Z31)
	DECQ CX
	JZ endOfBlock
	SCHEDULE(Z16, Z17, Z25, Z30); SCHEDULE(Z17, Z18, Z26, Z31); SCHEDULE(Z18, Z19, Z27, Z16); SCHEDULE(Z19, Z20, Z28, Z17)
	SCHEDULE(Z20, Z21, Z29, Z18); SCHEDULE(Z21, Z22, Z30, Z19); SCHEDULE(Z22, Z23, Z31, Z20); SCHEDULE(Z23, Z24, Z16, Z21)
	SCHEDULE(Z24, Z25, Z17, Z22); SCHEDULE(Z25, Z26, Z18, Z23); SCHEDULE(Z26, Z27, Z19, Z24); SCHEDULE(Z27, Z28, Z20, Z25)
	SCHEDULE(Z28, Z29, Z21, Z26); SCHEDULE(Z29, Z30, Z22, Z27); SCHEDULE(Z30, Z31, Z23, Z28); SCHEDULE(Z31, Z16, Z24, Z29)
	JMP nextRounds

endOfBlock:
	ADD_STATE(0, Z0); ADD_STATE(1, Z1); ADD_STATE(2, Z2); ADD_STATE(3, Z3); ADD_STATE(4, Z4); ADD_STATE(5, Z5); ADD_STATE(6, Z6); ADD_STATE(7, Z7)
	ADDQ $64, SI
	DECQ DX
	JNZ nextBlock
	VZEROUPPER
	RET
