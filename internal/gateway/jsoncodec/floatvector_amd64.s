#include "textflag.h"

#define DECLARE(name, value) DATA name<>+0(SB)/8, $value; DATA name<>+8(SB)/8, $value; DATA name<>+16(SB)/8, $value; DATA name<>+24(SB)/8, $value; GLOBL name<>(SB), RODATA|NOPTR, $32

DECLARE(one, 1)
DECLARE(exponentMask, 0xff)
DECLARE(fractionMask, 0x7fffff)
DECLARE(hiddenBit, 0x800000)
DECLARE(exponentBias, 150)
DECLARE(belowMinShift, 21)
DECLARE(aboveMaxShift, 43)
DECLARE(log10Of2, 1233)
DECLARE(five, 5)
DECLARE(nine, 9)
DECLARE(seven, 7)
DECLARE(inverse10, 0xcccccccd)
DECLARE(ten, 10)
DECLARE(inverse1e8, 1441151881)
DECLARE(power8, 100000000)
DECLARE(inverse1e4, 0xd1b71759)
DECLARE(power4, 10000)
DECLARE(inverse100Words, 0x147b147b147b147b)
DECLARE(hundredWords, 0x64006400640064)
DECLARE(inverse10Words, 0x199a199a199a199a)
DECLARE(tenWords, 0xa000a000a000a)
DECLARE(zeroPrefix, 0x3030303030302e30)
DECLARE(minus, 0x2d)

// These are indexed by k-6, for k fraction digits. Index 0 serves the high half of a lane.
DATA powersOfFive<>+0(SB)/4, $0
DATA powersOfFive<>+4(SB)/4, $78125
DATA powersOfFive<>+8(SB)/4, $390625
DATA powersOfFive<>+12(SB)/4, $1953125
DATA powersOfFive<>+16(SB)/4, $9765625
DATA powersOfFive<>+20(SB)/4, $48828125
DATA powersOfFive<>+24(SB)/4, $244140625
DATA powersOfFive<>+28(SB)/4, $1220703125
GLOBL powersOfFive<>(SB), RODATA|NOPTR, $32

DATA paddingFactors<>+0(SB)/4, $0
DATA paddingFactors<>+4(SB)/4, $100
DATA paddingFactors<>+8(SB)/4, $10
DATA paddingFactors<>+12(SB)/4, $1
DATA paddingFactors<>+16(SB)/4, $1
DATA paddingFactors<>+20(SB)/4, $1
DATA paddingFactors<>+24(SB)/4, $1
DATA paddingFactors<>+28(SB)/4, $1
GLOBL paddingFactors<>(SB), RODATA|NOPTR, $32

// func convertFloatsAVX2(quads []floatQuad, values *float32)
TEXT ·convertFloatsAVX2(SB), NOSPLIT, $0-32
	MOVQ    quads_base+0(FP), DI
	MOVQ    quads_len+8(FP), CX
	MOVQ    values+24(FP), SI
	VPXOR   Y13, Y13, Y13
	VMOVDQU one<>(SB), Y14

quad:
	// Y1 = the sign; Y2 = shift; Y0 = 2c; Y3 = all ones in the lanes that this kernel converts.
	VPMOVZXDQ (SI), Y0
	VPSRLQ    $31, Y0, Y1
	VPSRLQ    $23, Y0, Y2
	VPAND     exponentMask<>(SB), Y2, Y2
	VMOVDQU   exponentBias<>(SB), Y3
	VPSUBQ    Y2, Y3, Y2
	VPAND     fractionMask<>(SB), Y0, Y0
	VPCMPGTQ  Y13, Y0, Y3
	VPCMPGTQ  belowMinShift<>(SB), Y2, Y4
	VPAND     Y4, Y3, Y3
	VMOVDQU   aboveMaxShift<>(SB), Y4
	VPCMPGTQ  Y2, Y4, Y4
	VPAND     Y4, Y3, Y3
	VPOR      hiddenBit<>(SB), Y0, Y0
	VPADDQ    Y0, Y0, Y0

	// Y4 = k; Y2 = binaryShift; Y5 = k-6; Y6 = powerOfFive; Y0 = center.
	VPMULUDQ log10Of2<>(SB), Y2, Y4
	VPSRLQ   $12, Y4, Y4
	VPSUBQ   Y4, Y2, Y2
	VPSUBQ   five<>(SB), Y4, Y5
	VPADDQ   Y14, Y4, Y4
	VPERMD   powersOfFive<>(SB), Y5, Y6
	VPMULUDQ Y6, Y0, Y0

	// Y7 = the nearest unit; Y8 = the largest multiple of 10 up to the end of the interval.
	VPSRLVQ  Y2, Y0, Y7
	VPAND    Y14, Y7, Y7
	VPSLLVQ  Y2, Y14, Y8
	VPSRLQ   $1, Y8, Y8
	VPSUBQ   Y14, Y8, Y8
	VPADDQ   Y8, Y7, Y7
	VPADDQ   Y0, Y7, Y7
	VPSRLVQ  Y2, Y7, Y7
	VPADDQ   Y6, Y0, Y8
	VPSRLVQ  Y2, Y8, Y8
	VPMULUDQ inverse10<>(SB), Y8, Y8
	VPSRLQ   $35, Y8, Y8
	VPMULUDQ ten<>(SB), Y8, Y8

	// Y7 = the units, padded to at least 9 fraction digits; Y4 = that number of digits, less 7.
	VPSUBQ    Y6, Y0, Y0
	VPSRLVQ   Y2, Y0, Y0
	VPCMPGTQ  Y0, Y8, Y0
	VPBLENDVB Y0, Y8, Y7, Y7
	VPERMD    paddingFactors<>(SB), Y5, Y5
	VPMULUDQ  Y5, Y7, Y7
	VPMAXUD   nine<>(SB), Y4, Y4
	VPSUBQ    seven<>(SB), Y4, Y4

	// Y0 = the two digits before the last eight, which Y7 keeps.
	VPMULUDQ inverse1e8<>(SB), Y7, Y0
	VPSRLQ   $57, Y0, Y0
	VPMULUDQ power8<>(SB), Y0, Y2
	VPSUBQ   Y2, Y7, Y7

	// The first of those two is 0, or the digit before the point.
	VPMULHUW inverse10Words<>(SB), Y0, Y2
	VPMULLW  tenWords<>(SB), Y2, Y5
	VPSUBQ   Y5, Y0, Y0
	VPSLLQ   $3, Y4, Y5
	VPSLLVQ  Y5, Y0, Y0
	VPOR     Y2, Y0, Y0
	VPOR     zeroPrefix<>(SB), Y0, Y0
	VPSLLQ   $3, Y1, Y5
	VPSLLVQ  Y5, Y0, Y0
	VPMULUDQ minus<>(SB), Y1, Y5
	VPOR     Y5, Y0, Y0
	VMOVDQU  Y0, (DI)
	VPADDQ   Y1, Y4, Y4
	VPADDQ   Y14, Y4, Y4
	VMOVDQU  Y4, 64(DI)

	// This is splitDigits.
	VPMULUDQ inverse1e4<>(SB), Y7, Y0
	VPSRLQ   $45, Y0, Y0
	VPMULUDQ power4<>(SB), Y0, Y2
	VPSUBQ   Y2, Y7, Y7
	VPSLLQ   $32, Y7, Y7
	VPOR     Y0, Y7, Y7
	VPMULHUW inverse100Words<>(SB), Y7, Y0
	VPSRLW   $3, Y0, Y0
	VPMULLW  hundredWords<>(SB), Y0, Y2
	VPSUBW   Y2, Y7, Y7
	VPSLLD   $16, Y7, Y7
	VPOR     Y0, Y7, Y7
	VPMULHUW inverse10Words<>(SB), Y7, Y0
	VPMULLW  tenWords<>(SB), Y0, Y2
	VPSUBW   Y2, Y7, Y7
	VPSLLW   $8, Y7, Y7
	VPOR     Y0, Y7, Y7
	VPAND    Y3, Y7, Y7
	VMOVDQU  Y7, 32(DI)

	ADDQ $16, SI
	ADDQ $96, DI
	DECQ CX
	JNZ  quad
	VZEROUPPER
	RET
