// Package partition turns keys into partition numbers as the partitioners of Kafka,
// librdkafka and Pinot do, and keeps track of a table whose partitioning has changed.
//
// A writer gives [Parse] its table's partition_function, and [Function.Of] each key.
package partition

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// Function is a partition function with its options. Two that are equal give
// every key the same partition. The zero value is a function that is not known.
type Function struct {
	name, variant, normalizer string
	seed                      int32
	hexKeys                   bool
	keyType                   string // Empty for a string.
	values, delimiter         string
}

// The options of functions, which have Pinot's names where it has them.
const (
	optionVariant    = "variant"
	optionSeed       = "seed"
	optionRawBytes   = "useRawBytes"
	optionKeyType    = "keyType"
	optionNormalizer = "partitionIdNormalizer"
	optionValues     = "columnValues"
	optionDelimiter  = "columnValuesDelimiter"
)

// kind is what a function's name stands for.
type kind struct {
	normalizer string   // The default.
	variants   []string // The default comes first.
	options    []string
}

var kinds = map[string]kind{
	"murmur2": {"mask", []string{""}, []string{optionNormalizer, optionRawBytes, optionKeyType}},
	"murmur3": {"mask", []string{"x86_32", "x64_32"}, []string{optionNormalizer, optionRawBytes, optionKeyType, optionVariant, optionSeed}},
	"fnv": {"mask", []string{"fnv1a_32", "fnv1_32", "fnv1a_64", "fnv1_64"},
		[]string{optionNormalizer, optionRawBytes, optionKeyType, optionVariant}},
	"crc32":              {"positive_modulo", []string{""}, []string{optionRawBytes, optionKeyType}},
	"modulo":             {"positive_modulo", []string{""}, []string{optionNormalizer}},
	"hashcode":           {"pre_modulo_abs", []string{""}, []string{optionNormalizer}},
	"bytearray":          {"pre_modulo_abs", []string{""}, []string{optionNormalizer}},
	"boundedcolumnvalue": {"no_op", []string{""}, []string{optionValues, optionDelimiter}},
}

var normalizers = []string{"mask", "positive_modulo", "abs", "pre_modulo_abs", "no_op"}

// Parse reads a name in any case, and any options in the form of a URL's
// query: "murmur2", or "murmur3?seed=9001&variant=x64_32".
func Parse(text string) (Function, error) {
	name, query, hasOptions := strings.Cut(text, "?")
	name = strings.ToLower(name)
	if name == "murmur" { // Pinot's name for Kafka's function.
		name = "murmur2"
	}
	k, ok := kinds[name]
	if !ok {
		return Function{}, fmt.Errorf("%q is none of the functions %s", name, strings.Join(slices.Sorted(maps.Keys(kinds)), ", "))
	}
	f := Function{name: name, variant: k.variants[0], normalizer: k.normalizer}
	if hasOptions {
		options, err := url.ParseQuery(query)
		if err != nil {
			return Function{}, err
		}
		for option, values := range options {
			if !slices.Contains(k.options, option) || len(values) > 1 {
				return Function{}, fmt.Errorf("option %q: %s takes %s, each at most once", option, name, strings.Join(k.options, ", "))
			}
			if err := f.set(option, values[0]); err != nil {
				return Function{}, fmt.Errorf("option %s: %w", option, err)
			}
		}
	}
	if f.hexKeys && f.keyType != "" {
		return Function{}, fmt.Errorf("%s and %s each say how a key is spelt: give one", optionRawBytes, optionKeyType)
	}
	if name == "boundedcolumnvalue" && (f.values == "" || f.delimiter == "") {
		return Function{}, fmt.Errorf("%s needs the options %s and %s", name, optionValues, optionDelimiter)
	}
	return f, nil
}

// set leaves the default in place of an empty value, as Pinot does.
func (f *Function) set(option, value string) (err error) {
	word := strings.ToLower(strings.TrimSpace(value))
	switch option {
	case optionVariant:
		f.variant = cmp.Or(word, f.variant)
		return oneOf(f.variant, kinds[f.name].variants)
	case optionNormalizer:
		f.normalizer = cmp.Or(word, f.normalizer)
		return oneOf(f.normalizer, normalizers)
	case optionRawBytes:
		f.hexKeys = word == "true"
		return oneOf(cmp.Or(word, "false"), []string{"true", "false"})
	case optionKeyType:
		if keyBytes[word] > 0 {
			f.keyType = word
		}
		return oneOf(cmp.Or(word, "string"), slices.Sorted(maps.Keys(keyBytes)))
	case optionSeed:
		seed, err := strconv.ParseInt(cmp.Or(word, "0"), 10, 32)
		if err != nil {
			return fmt.Errorf("%q is not a whole number of 32 bits", value)
		}
		f.seed = int32(seed)
	case optionValues:
		f.values = value
	case optionDelimiter:
		f.delimiter = value
	}
	return nil
}

func oneOf(word string, allowed []string) error {
	if !slices.Contains(allowed, word) {
		return fmt.Errorf("%q is none of %s", word, strings.Join(allowed, ", "))
	}
	return nil
}

// Known reports whether f can place a key.
func (f Function) Known() bool { return f.name != "" }

// String is the shortest text that parses as f. It has no space or slash.
func (f Function) String() string {
	if !f.Known() {
		return ""
	}
	k, options := kinds[f.name], url.Values{}
	for _, o := range [...]struct{ name, value, byDefault string }{
		{optionVariant, f.variant, k.variants[0]},
		{optionNormalizer, f.normalizer, k.normalizer},
		{optionSeed, strconv.Itoa(int(f.seed)), "0"},
		{optionRawBytes, strconv.FormatBool(f.hexKeys), "false"},
		{optionKeyType, f.keyType, ""},
		{optionValues, f.values, ""},
		{optionDelimiter, f.delimiter, ""},
	} {
		if o.value != o.byDefault {
			options.Set(o.name, o.value)
		}
	}
	if len(options) == 0 {
		return f.name
	}
	return f.name + "?" + options.Encode()
}

// Of returns which of count partitions holds key. It fails for a key that the
// function cannot take, such as a word for modulo.
func (f Function) Of(key string, count int32) (int32, error) {
	if count < 1 {
		return 0, fmt.Errorf("%d is not a count of partitions", count)
	}
	value, bits, err := f.value(key)
	if err != nil {
		return 0, err
	}
	p := normalize(f.normalizer, value, bits, int64(count))
	if p < 0 || p >= int64(count) {
		return 0, fmt.Errorf("key %q is in none of the %d partitions", key, count)
	}
	return int32(p), nil
}

// value is the key's hash, as a signed number of 32 or 64 bits.
func (f Function) value(key string) (value int64, bits int, err error) {
	key, err = f.serialize(key)
	if err != nil {
		return 0, 0, err
	}
	switch f.name {
	case "murmur2":
		return int64(murmur2(key)), 32, nil
	case "murmur3":
		return int64(murmur3Hash(key, f.variant, f.seed)), 32, nil
	case "fnv":
		value, bits = fnvHash(key, f.variant)
		return value, bits, nil
	case "crc32":
		if key == "" {
			return 0, 0, errors.New("an empty key has no partition under crc32, since librdkafka sends it to any")
		}
		return int64(crc32.ChecksumIEEE([]byte(key))), 64, nil // It has no sign.
	case "hashcode":
		return int64(javaStringHash(key)), 32, nil
	case "bytearray":
		return int64(javaBytesHash(key)), 32, nil
	case "modulo":
		value, err = strconv.ParseInt(key, 10, 64)
		if err != nil {
			return 0, 0, fmt.Errorf("key %q is not a whole number of 64 bits, which modulo needs", key)
		}
		return value, 64, nil
	case "boundedcolumnvalue":
		// Each character of the delimiter separates, and other keys go to partition 0.
		values := strings.FieldsFunc(f.values, func(r rune) bool { return strings.ContainsRune(f.delimiter, r) })
		return int64(1 + slices.IndexFunc(values, func(v string) bool { return equalsIgnoreCase(v, key) })), 32, nil
	}
	return 0, 0, fmt.Errorf("key %q has no partition function", key)
}

// normalize takes a hash to a partition. The ways differ for negative hashes.
func normalize(normalizer string, value int64, bits int, count int64) int64 {
	greatest := int64(math.MaxInt64) >> (64 - bits)
	switch normalizer {
	case "mask":
		return (value & greatest) % count
	case "positive_modulo":
		return (value%count + count) % count
	case "no_op":
		return int64(int32(value))
	case "pre_modulo_abs":
		if value < -greatest { // It has no absolute value of its own width.
			return 0
		}
	}
	return max(value%count, -(value % count))
}
