#include "textflag.h"

// The assembler lacks these instructions. Their arguments are register numbers, in Go's operand order.
#define ENCODE(opcode, m, n, d) WORD $((opcode) | (m)<<16 | (n)<<5 | (d))
#define URHADD_B16(m, n, d) ENCODE(0x6e201400, m, n, d)
#define SMULL_H8(m, n, d)   ENCODE(0x0e20c000, m, n, d)
#define SMLAL_H8(m, n, d)   ENCODE(0x0e208000, m, n, d)
#define SMLAL2_H8(m, n, d)  ENCODE(0x4e208000, m, n, d)
#define SMLAL_S4(m, n, d)   ENCODE(0x0e608000, m, n, d)
#define SMLAL2_S4(m, n, d)  ENCODE(0x4e608000, m, n, d)
#define FADD_S4(m, n, d)    ENCODE(0x4e20d400, m, n, d)
#define FADDP_S4(m, n, d)   ENCODE(0x6e20d400, m, n, d)
#define FSUB_S4(m, n, d)    ENCODE(0x4ea0d400, m, n, d)
#define FCMGT_S4(m, n, d)   ENCODE(0x6ea0e400, m, n, d)
#define SADALP_H8(n, d)     ENCODE(0x4e206800, 0, n, d)
#define SADALP_S4(n, d)     ENCODE(0x4e606800, 0, n, d)
#define SXTL_H8(n, d)       ENCODE(0x0f08a400, 0, n, d)
#define SXTL2_H8(n, d)      ENCODE(0x4f08a400, 0, n, d)
#define UCVTF_S4(n, d)      ENCODE(0x6e21d800, 0, n, d)

#define CLEAR(register) VEOR register.B16, register.B16, register.B16
#define CLEAR_FOUR(a, b, c, d) CLEAR(a); CLEAR(b); CLEAR(c); CLEAR(d)

// ADD_ENTRIES adds the entries of the tables V4 and V6 for 16 columns to their byte sums.
#define ADD_ENTRIES(signs, sums) \
	VAND  V31.B16, signs.B16, V24.B16 \
	VUSHR $4, signs.B16, V25.B16      \
	VTBL  V24.B16, [V4.B16], V24.B16  \
	VTBL  V25.B16, [V6.B16], V25.B16  \
	VADD  V24.B16, sums.B16, sums.B16 \
	VADD  V25.B16, sums.B16, sums.B16

#define ADD_LINE(a, b, c, d) \
	PRFM   4096(R2), PLDL1KEEP                      \
	VLD1.P 64(R2), [V0.B16, V1.B16, V2.B16, V3.B16] \
	VLD1.P 64(R1), [V4.B16, V5.B16, V6.B16, V7.B16] \
	ADD_ENTRIES(V0, a); ADD_ENTRIES(V1, b); ADD_ENTRIES(V2, c); ADD_ENTRIES(V3, d)

#define SUM_GROUP(a, b, c, d) CLEAR_FOUR(a, b, c, d); ADD_LINE(a, b, c, d); ADD_LINE(a, b, c, d); ADD_LINE(a, b, c, d); ADD_LINE(a, b, c, d)

// WIDEN_SUMS adds byte averages to the 16-bit sums of the even and of the odd columns.
#define WIDEN_SUMS(averages, even, odd) \
	VAND  V30.B16, averages.B16, V24.B16 \
	VADD  V24.H8, even.H8, even.H8       \
	VUSRA $8, averages.H8, odd.H8

// TEST_FOUR_ROWS sets the bits V7 in V6 for the rows that fail, and advances V7. shift is 16 for the low half of each
// 32 bits of sums, and 0 for the high half.
#define TEST_FOUR_ROWS(sums, shift) \
	VSHL   $shift, sums.S4, V0.S4  \
	VUSHR  $16, V0.S4, V0.S4       \
	UCVTF_S4(0, 0)                 \
	VMOV   V9.B16, V1.B16          \
	VFMLA  V8.S4, V0.S4, V1.S4     \
	VLD1.P 16(R2), [V2.S4]         \
	VSHL   $16, V2.S4, V3.S4       \
	VAND   V11.B16, V2.B16, V2.B16 \
	VFMLS  V3.S4, V1.S4, V2.S4     \
	FCMGT_S4(10, 2, 2)             \
	VBIT   V7.B16, V2.B16, V6.B16  \
	VSHL   $4, V7.S4, V7.S4

// TEST_QUARTER sets the bits in R4 of those of the 16 rows from firstRow that fail.
#define TEST_QUARTER(a, b, c, d, shift, firstRow) \
	CLEAR(V6)                \
	VMOV  V12.B16, V7.B16    \
	TEST_FOUR_ROWS(a, shift) \
	TEST_FOUR_ROWS(b, shift) \
	TEST_FOUR_ROWS(c, shift) \
	TEST_FOUR_ROWS(d, shift) \
	VADDV V6.S4, V6          \
	VMOV  V6.S[0], R5        \
	ORR   R5<<firstRow, R4, R4

// func scanSignBlockNEON(sums *uint16, tables, block *byte, dimension int, step, offset, limit float32) (failedRows uint64)
TEXT ·scanSignBlockNEON(SB), NOSPLIT, $0-56
	MOVD  sums+0(FP), R0
	MOVD  tables+8(FP), R1
	MOVD  block+16(FP), R2
	MOVD  dimension+24(FP), R3
	VMOVI $15, V31.B16
	MOVD  $0xff, R4
	VDUP  R4, V30.H8
	CLEAR_FOUR(V16, V17, V18, V19)
	CLEAR_FOUR(V20, V21, V22, V23)

components:
	SUM_GROUP(V8, V9, V10, V11)
	SUM_GROUP(V12, V13, V14, V15)
	URHADD_B16(12, 8, 8)
	URHADD_B16(13, 9, 9)
	URHADD_B16(14, 10, 10)
	URHADD_B16(15, 11, 11)
	WIDEN_SUMS(V8, V16, V20)
	WIDEN_SUMS(V9, V17, V21)
	WIDEN_SUMS(V10, V18, V22)
	WIDEN_SUMS(V11, V19, V23)
	SUBS $64, R3
	BGT  components

	VST1.P [V16.H8, V17.H8, V18.H8, V19.H8], 64(R0)
	VST1   [V20.H8, V21.H8, V22.H8, V23.H8], (R0)
	FMOVS  step+32(FP), F8
	FMOVS  offset+36(FP), F9
	FMOVS  limit+40(FP), F10
	VDUP   V8.S[0], V8.S4
	VDUP   V9.S[0], V9.S4
	VDUP   V10.S[0], V10.S4
	MOVD   $0xffff0000, R4
	VDUP   R4, V11.S4
	VMOVQ  $0x0000000200000001, $0x0000000800000004, V12
	MOVD   ZR, R4
	TEST_QUARTER(V16, V17, V18, V19, 16, 0)
	TEST_QUARTER(V20, V21, V22, V23, 16, 16)
	TEST_QUARTER(V16, V17, V18, V19, 0, 32)
	TEST_QUARTER(V20, V21, V22, V23, 0, 48)
	MOVD   R4, failedRows+48(FP)
	RET

// ADD_MASKED_BYTES adds those of 16 codes whose bits are in the bytes V6 of V4 to V7, and advances V6.
#define ADD_MASKED_BYTES(codes) \
	VTBL   V6.B16, [V4.B16], V5.B16  \
	VCMTST V28.B16, V5.B16, V5.B16   \
	VAND   codes.B16, V5.B16, V5.B16 \
	SADALP_H8(5, 7)                  \
	VADD   V30.B16, V6.B16, V6.B16

// func sumMaskedBytesNEON(query *int8, bits *byte, dimension int) int32
TEXT ·sumMaskedBytesNEON(SB), NOSPLIT, $0-28
	MOVD  query+0(FP), R0
	MOVD  bits+8(FP), R1
	MOVD  dimension+16(FP), R2
	VMOVQ $0x8040201008040201, $0x8040201008040201, V28
	VMOVQ $0, $0x0101010101010101, V29
	VMOVI $2, V30.B16
	CLEAR(V16)

components:
	VLD1.P 64(R0), [V0.B16, V1.B16, V2.B16, V3.B16]
	VLD1.P 8(R1), [V4.B8]
	VMOV   V29.B16, V6.B16
	CLEAR(V7)
	ADD_MASKED_BYTES(V0)
	ADD_MASKED_BYTES(V1)
	ADD_MASKED_BYTES(V2)
	ADD_MASKED_BYTES(V3)
	SADALP_S4(7, 16)
	SUBS   $64, R2
	BGT    components
	VADDV  V16.S4, V16
	FMOVS  F16, ret+24(FP)
	RET

// func computeNibbleProductNEON(query *int8, nibbles *byte, dimension int) int32
TEXT ·computeNibbleProductNEON(SB), NOSPLIT, $0-28
	MOVD  query+0(FP), R0
	MOVD  nibbles+8(FP), R1
	MOVD  dimension+16(FP), R2
	VMOVI $15, V31.B16
	CLEAR(V16)

components:
	VLD1.P 64(R0), [V0.B16, V1.B16, V2.B16, V3.B16]
	VLD1.P 32(R1), [V4.B16, V5.B16]
	VUSHR  $4, V4.B16, V6.B16
	VUSHR  $4, V5.B16, V7.B16
	VAND   V31.B16, V4.B16, V4.B16
	VAND   V31.B16, V5.B16, V5.B16
	SMULL_H8(0, 4, 8)
	SMLAL2_H8(0, 4, 8)
	SMLAL_H8(1, 5, 8)
	SMLAL2_H8(1, 5, 8)
	SMLAL_H8(2, 6, 8)
	SMLAL2_H8(2, 6, 8)
	SMLAL_H8(3, 7, 8)
	SMLAL2_H8(3, 7, 8)
	SADALP_S4(8, 16)
	SUBS   $64, R2
	BGT    components
	VADDV  V16.S4, V16
	FMOVS  F16, ret+24(FP)
	RET

// func computeByteProductNEON(query *int16, codes *byte, dimension int) int32
TEXT ·computeByteProductNEON(SB), NOSPLIT, $0-28
	MOVD query+0(FP), R0
	MOVD codes+8(FP), R1
	MOVD dimension+16(FP), R2
	CLEAR_FOUR(V16, V17, V18, V19)

components:
	VLD1.P 32(R0), [V0.H8, V1.H8]
	VLD1.P 16(R1), [V4.B16]
	SXTL_H8(4, 2)
	SXTL2_H8(4, 3)
	SMLAL_S4(0, 2, 16)
	SMLAL2_S4(0, 2, 17)
	SMLAL_S4(1, 3, 18)
	SMLAL2_S4(1, 3, 19)
	SUBS   $16, R2
	BGT    components
	VADD   V17.S4, V16.S4, V16.S4
	VADD   V19.S4, V18.S4, V18.S4
	VADD   V18.S4, V16.S4, V16.S4
	VADDV  V16.S4, V16
	FMOVS  F16, ret+24(FP)
	RET

#define LOAD_OPERANDS \
	VLD1.P 64(R0), [V0.S4, V1.S4, V2.S4, V3.S4] \
	VLD1.P 64(R1), [V4.S4, V5.S4, V6.S4, V7.S4]

// ADD_PRODUCTS multiplies V0 to V3 with its arguments.
#define ADD_PRODUCTS(a, b, c, d) \
	VFMLA V0.S4, a.S4, V16.S4 \
	VFMLA V1.S4, b.S4, V17.S4 \
	VFMLA V2.S4, c.S4, V18.S4 \
	VFMLA V3.S4, d.S4, V19.S4

#define REDUCE_PRODUCTS FADD_S4(17, 16, 16); FADD_S4(19, 18, 18); FADD_S4(18, 16, 16); FADDP_S4(16, 16, 16); FADDP_S4(16, 16, 16)

// func computeDotProductNEON(a, b *float32, count int) float32
TEXT ·computeDotProductNEON(SB), NOSPLIT, $0-28
	MOVD a+0(FP), R0
	MOVD b+8(FP), R1
	MOVD count+16(FP), R2
	CLEAR_FOUR(V16, V17, V18, V19)

components:
	LOAD_OPERANDS
	ADD_PRODUCTS(V4, V5, V6, V7)
	SUBS  $16, R2
	BGT   components
	REDUCE_PRODUCTS
	FMOVS F16, ret+24(FP)
	RET

// func computeSquaredDistanceNEON(a, b *float32, count int) float32
TEXT ·computeSquaredDistanceNEON(SB), NOSPLIT, $0-28
	MOVD a+0(FP), R0
	MOVD b+8(FP), R1
	MOVD count+16(FP), R2
	CLEAR_FOUR(V16, V17, V18, V19)

components:
	LOAD_OPERANDS
	FSUB_S4(4, 0, 0)
	FSUB_S4(5, 1, 1)
	FSUB_S4(6, 2, 2)
	FSUB_S4(7, 3, 3)
	ADD_PRODUCTS(V0, V1, V2, V3)
	SUBS  $16, R2
	BGT   components
	REDUCE_PRODUCTS
	FMOVS F16, ret+24(FP)
	RET

// func scorePanelNEON(scores, row, panel *float32, dimension int)
TEXT ·scorePanelNEON(SB), NOSPLIT, $0-32
	MOVD   scores+0(FP), R0
	MOVD   row+8(FP), R1
	MOVD   panel+16(FP), R2
	MOVD   dimension+24(FP), R3
	VLD1.P 64(R2), [V16.S4, V17.S4, V18.S4, V19.S4]
	VLD1.P 64(R2), [V20.S4, V21.S4, V22.S4, V23.S4]

component:
	VLD1R.P 4(R1), [V8.S4]
	VLD1.P  64(R2), [V0.S4, V1.S4, V2.S4, V3.S4]
	VLD1.P  64(R2), [V4.S4, V5.S4, V6.S4, V7.S4]
	VFMLS   V8.S4, V0.S4, V16.S4
	VFMLS   V8.S4, V1.S4, V17.S4
	VFMLS   V8.S4, V2.S4, V18.S4
	VFMLS   V8.S4, V3.S4, V19.S4
	VFMLS   V8.S4, V4.S4, V20.S4
	VFMLS   V8.S4, V5.S4, V21.S4
	VFMLS   V8.S4, V6.S4, V22.S4
	VFMLS   V8.S4, V7.S4, V23.S4
	SUBS    $1, R3
	BGT     component
	VST1.P  [V16.S4, V17.S4, V18.S4, V19.S4], 64(R0)
	VST1    [V20.S4, V21.S4, V22.S4, V23.S4], (R0)
	RET

// func prefetchMemoryNEON(data *byte, length int)
TEXT ·prefetchMemoryNEON(SB), NOSPLIT, $0-16
	MOVD data+0(FP), R0
	MOVD length+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

line:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  line
	RET
