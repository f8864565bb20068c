#include "go_asm.h"
#include "textflag.h"

#define BROADCAST(value, half, whole) MOVL $value, AX; VMOVD AX, half; VPBROADCASTD half, whole

// func convertDecimalsAVX2(destination []float32, text []byte, constants *decimalConstants) (valueCount, byteCount int)
TEXT ·convertDecimalsAVX2(SB), NOSPLIT, $0-72
	MOVQ destination_base+0(FP), DI
	XORL R8, R8                     // valueCount
	MOVQ text_base+24(FP), SI       // the current element
	MOVQ text_len+32(FP), R9
	LEAQ -32(SI)(R9*1), R9          // An element reads up to 33 bytes.
	MOVQ constants+48(FP), R10
	MOVQ $10000000000000000, R11
	BROADCAST(0x2c2c2c2c, X8, Y8)   // ','
	BROADCAST(0x30303030, X9, Y9)   // '0'
	BROADCAST(0x76767676, X10, Y10) // 128 - 10
	BROADCAST(0x010a010a, X11, Y11) // the bytes 10, 1
	BROADCAST(0x00010064, X12, Y12) // the words 100, 1
	BROADCAST(0x00012710, X13, Y13) // the words 10000, 1

element:
	CMPQ R8, destination_len+8(FP)
	JAE  done
	CMPQ SI, R9
	JGE  done

	// CX = the index of the comma; DX = 1 after a minus sign.
	VMOVDQU   (SI), Y0
	VPCMPEQB  Y8, Y0, Y1
	VPMOVMSKB Y1, CX
	TZCNTL    CX, CX
	JCS       done
	XORL      DX, DX
	CMPB      (SI), $'-'
	SETEQ     DL

	// The point must be the only other byte that is no digit. BX = minus the number of fraction digits.
	VPSUBB    Y9, Y0, Y0
	VPADDUSB  Y10, Y0, Y0
	VPMOVMSKB Y0, AX
	BZHIL     CX, AX, AX
	SHRXL     DX, AX, AX
	CMPL      AX, $2
	JNE       done
	CMPB      1(SI)(DX*1), $'.'
	JNE       done
	LEAQ      2(DX), BX
	SUBQ      CX, BX
	JEQ       done

	// AX = the number times 10^16, rounded down; R12 = the same, plus 1 if digits were dropped.
	VMOVDQU    2(SI)(DX*1), X0
	VPSUBB     X9, X0, X0
	VPAND      (decimalConstants_keptBytes+32)(R10)(BX*1), X0, X0
	VPMADDUBSW X11, X0, X0
	VPMADDWD   X12, X0, X0
	VPACKUSDW  X0, X0, X0
	VPMADDWD   X13, X0, X0
	VMOVQ      X0, R12
	MOVL       R12, AX
	SHRQ       $32, R12
	IMUL3Q     $100000000, AX, AX
	ADDQ       R12, AX
	MOVBLZX    (SI)(DX*1), R12
	SUBL       $'0', R12
	IMULQ      R11, R12
	ADDQ       R12, AX
	MOVQ       AX, R12
	CMPQ       BX, $-16
	ADCQ       $0, R12

	// Both bounds must round to the same float32.
	VCVTSI2SDQ AX, X8, X0
	VCVTSI2SDQ R12, X8, X1
	VUNPCKLPD  X1, X0, X0
	VMULPD     decimalConstants_scales(R10), X0, X0
	VCVTPD2PSX X0, X0
	VMOVQ      X0, AX
	RORXQ      $32, AX, R12
	CMPL       AX, R12
	JNE        done
	SHLL       $31, DX
	ORL        DX, AX
	MOVL       AX, (DI)(R8*4)
	INCQ       R8
	LEAQ       1(SI)(CX*1), SI
	CMPB       (SI), $' '
	JNE        element
	INCQ       SI
	JMP        element

done:
	SUBQ text_base+24(FP), SI
	MOVQ R8, valueCount+56(FP)
	MOVQ SI, byteCount+64(FP)
	VZEROUPPER
	RET

// func skipPlainBlocksAVX2(text []byte) int
TEXT ·skipPlainBlocksAVX2(SB), NOSPLIT, $0-32
	MOVQ text_base+0(FP), SI
	MOVQ text_len+8(FP), CX
	ANDQ $-32, CX
	XORL BX, BX
	BROADCAST(0x22222222, X8, Y8)   // the quote
	BROADCAST(0x5c5c5c5c, X9, Y9)   // the backslash
	BROADCAST(0x20202020, X10, Y10) // the space, which follows the control characters

block:
	CMPQ     BX, CX
	JAE      done
	VMOVDQU  (SI)(BX*1), Y0
	VPCMPEQB Y8, Y0, Y1
	VPCMPEQB Y9, Y0, Y2
	VPSUBUSB Y0, Y10, Y0
	VPOR     Y1, Y2, Y1
	VPOR     Y0, Y1, Y0
	VPTEST   Y0, Y0
	JNE      done
	ADDQ     $32, BX
	JMP      block

done:
	MOVQ BX, ret+24(FP)
	VZEROUPPER
	RET
