package partition

import (
	"hash/fnv"
	"math/bits"
	"unicode/utf16"
)

// littleEndian reads up to eight bytes.
func littleEndian(s string) (word uint64) {
	for i := range len(s) {
		word |= uint64(s[i]) << (8 * i)
	}
	return word
}

// murmur2 is the 32-bit MurmurHash2, with Kafka's seed.
func murmur2(key string) int32 {
	const seed, m = 0x9747b28c, 0x5bd1e995
	h := seed ^ uint32(len(key))
	for ; len(key) >= 4; key = key[4:] {
		k := uint32(littleEndian(key[:4])) * m
		h = h*m ^ (k^k>>24)*m
	}
	if key != "" {
		h = (h ^ uint32(littleEndian(key))) * m
	}
	h = (h ^ h>>13) * m
	return int32(h ^ h>>15)
}

func murmur3Hash(key, variant string, seed int32) int32 {
	if variant == "x64_32" {
		return murmur3Draft(key, seed)
	}
	scramble := func(block string) uint32 {
		return bits.RotateLeft32(uint32(littleEndian(block))*0xcc9e2d51, 15) * 0x1b873593
	}
	h, rest := uint32(seed), key
	for ; len(rest) >= 4; rest = rest[4:] {
		h = bits.RotateLeft32(h^scramble(rest[:4]), 13)*5 + 0xe6546b64
	}
	h ^= scramble(rest) ^ uint32(len(key))
	h = (h ^ h>>16) * 0x85ebca6b
	h = (h ^ h>>13) * 0xc2b2ae35
	return int32(h ^ h>>16)
}

// murmur3Draft is what Pinot calls x64_32. Its constants change from block to
// block, so it is not the x64 MurmurHash3 that libraries have.
func murmur3Draft(key string, seed int32) int32 {
	h := [2]uint64{0x9368e53c2f6af274 ^ uint64(seed), 0x586dcd208f7cd3fd ^ uint64(seed)}
	c := [2]uint64{0x87c37b91114253d5, 0x4cf5ad432745937f}
	for rest := key; rest != ""; rest = rest[min(16, len(rest)):] {
		var k [2]uint64
		if len(rest) >= 16 {
			k = [2]uint64{littleEndian(rest[:8]), littleEndian(rest[8:16])}
		} else {
			// Java's bytes are signed, and the last block keeps their signs.
			for i := range len(rest) {
				k[i/8] ^= uint64(int8(rest[i])) << (i % 8 * 8)
			}
		}
		h[0] = (h[0] ^ bits.RotateLeft64(k[0]*c[0], 23)*c[1]) + h[1]
		h[1] = (bits.RotateLeft64(h[1], 41) ^ bits.RotateLeft64(k[1]*c[1], 23)*c[0]) + h[0]
		h = [2]uint64{h[0]*3 + 0x52dce729, h[1]*3 + 0x38495ab5}
		c = [2]uint64{c[0]*5 + 0x7b7d159c, c[1]*5 + 0x6bce6396}
	}
	h[1] ^= uint64(len(key))
	h[0] += h[1]
	h[1] += h[0]
	return int32((avalanche(h[0]) + avalanche(h[1])) >> 32)
}

func avalanche(h uint64) uint64 {
	h = (h ^ h>>33) * 0xff51afd7ed558ccd
	h = (h ^ h>>33) * 0xc4ceb9fe1a85ec53
	return h ^ h>>33
}

func fnvHash(key, variant string) (value int64, width int) {
	if variant == "fnv1_64" || variant == "fnv1a_64" {
		h := fnv.New64a()
		if variant == "fnv1_64" {
			h = fnv.New64()
		}
		_, _ = h.Write([]byte(key))
		return int64(h.Sum64()), 64
	}
	h := fnv.New32a()
	if variant == "fnv1_32" {
		h = fnv.New32()
	}
	_, _ = h.Write([]byte(key))
	return int64(int32(h.Sum32())), 32
}

// javaStringHash is String.hashCode, which reads UTF-16.
func javaStringHash(key string) (h int32) {
	var units [2]uint16
	for _, r := range key {
		for _, unit := range utf16.AppendRune(units[:0], r) {
			h = 31*h + int32(unit)
		}
	}
	return h
}

// javaBytesHash is Arrays.hashCode of the key's UTF-8.
func javaBytesHash(key string) int32 {
	h := int32(1)
	for i := range len(key) {
		h = 31*h + int32(int8(key[i]))
	}
	return h
}
