#include "textflag.h"

// WITHIN sets each lane of R whose code, less the first (Y0), is at most the span (Y1).
#define WITHIN(AT, SUB, MIN, EQUAL, R) \
	VMOVDQU AT(SI), R; \
	SUB     Y0, R, R;  \
	MIN     Y1, R, Y4; \
	EQUAL   Y4, R, R

// BEYOND gives in R a bit for each of four 64-bit codes that is outside the range. AVX2 compares
// those only as signed, so Y0 and Y1 have their top bits turned over.
#define BEYOND(AT, R) \
	VMOVDQU   AT(SI), Y2; \
	VPSUBQ    Y0, Y2, Y2; \
	VPCMPGTQ  Y1, Y2, Y2; \
	VMOVMSKPD Y2, R

// func matchAVX2(codes unsafe.Pointer, width uintptr, words int, first, span uint64, into *mask)
TEXT ·matchAVX2(SB), NOSPLIT, $0-48
	MOVQ  codes+0(FP), SI
	MOVQ  width+8(FP), DX
	MOVQ  words+16(FP), CX
	MOVQ  first+24(FP), AX
	MOVQ  span+32(FP), BX
	MOVQ  into+40(FP), DI
	LEAQ  (DI)(CX*8), CX // where the bits end
	VMOVQ AX, X0
	VMOVQ BX, X1
	CMPQ  DX, $2
	JB    bytes
	JE    words
	CMPQ  DX, $4
	JE    doubles

	BTCQ         $63, AX
	BTCQ         $63, BX
	VMOVQ        AX, X0
	VMOVQ        BX, X1
	VPBROADCASTQ X0, Y0
	VPBROADCASTQ X1, Y1

nextQuads:
	BEYOND(0, AX)
	BEYOND(32, BX)
	SHLL $4, BX
	ORL  BX, AX
	NOTL AX
	ORB  AX, (DI)
	ADDQ $64, SI
	INCQ DI
	CMPQ DI, CX
	JB   nextQuads
	VZEROUPPER
	RET

bytes:
	VPBROADCASTB X0, Y0
	VPBROADCASTB X1, Y1

nextBytes:
	WITHIN(0, VPSUBB, VPMINUB, VPCMPEQB, Y2)
	VPMOVMSKB Y2, AX
	ORL       AX, (DI)
	ADDQ      $32, SI
	ADDQ      $4, DI
	CMPQ      DI, CX
	JB        nextBytes
	VZEROUPPER
	RET

words:
	VPBROADCASTW X0, Y0
	VPBROADCASTW X1, Y1

nextWords:
	WITHIN(0, VPSUBW, VPMINUW, VPCMPEQW, Y2)
	WITHIN(32, VPSUBW, VPMINUW, VPCMPEQW, Y3)
	VPACKSSWB Y3, Y2, Y2
	VPERMQ    $0xd8, Y2, Y2 // Packing works on each half by itself.
	VPMOVMSKB Y2, AX
	ORL       AX, (DI)
	ADDQ      $64, SI
	ADDQ      $4, DI
	CMPQ      DI, CX
	JB        nextWords
	VZEROUPPER
	RET

doubles:
	VPBROADCASTD X0, Y0
	VPBROADCASTD X1, Y1

nextDoubles:
	WITHIN(0, VPSUBD, VPMINUD, VPCMPEQD, Y2)
	VMOVMSKPS Y2, AX
	ORB       AX, (DI)
	ADDQ      $32, SI
	INCQ      DI
	CMPQ      DI, CX
	JB        nextDoubles
	VZEROUPPER
	RET

#define WIDEN(LOOP, EXTEND, HALF) \
LOOP:                         \
	EXTEND  (SI), Y0;      \
	EXTEND  HALF(SI), Y1;  \
	VMOVDQU Y0, (DI);      \
	VMOVDQU Y1, 32(DI);    \
	ADDQ    $(2*HALF), SI; \
	ADDQ    $64, DI;       \
	DECQ    CX;            \
	JNZ     LOOP;          \
	VZEROUPPER;            \
	RET

// func widenAVX2(codes unsafe.Pointer, width uintptr, eights int, to *uint64)
TEXT ·widenAVX2(SB), NOSPLIT, $0-32
	MOVQ codes+0(FP), SI
	MOVQ width+8(FP), DX
	MOVQ eights+16(FP), CX
	MOVQ to+24(FP), DI
	CMPQ DX, $2
	JB   bytes
	JE   words
	CMPQ DX, $4
	JE   doubles
	WIDEN(quads, VMOVDQU, 32)
	WIDEN(bytes, VPMOVZXBQ, 4)
	WIDEN(words, VPMOVZXWQ, 8)
	WIDEN(doubles, VPMOVZXDQ, 16)
