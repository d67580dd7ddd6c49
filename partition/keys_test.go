package partition

import "testing"

func TestAKeyGoesWhereItsProducerPutIt(t *testing.T) {
	const cities = "boundedcolumnvalue?columnValuesDelimiter=,&columnValues=İstanbul,Diyarbakır,Gießen"
	for _, c := range []struct {
		function, key string
		count, want   int32
	}{
		// librdkafka's tests/0048-partitioner.c gives these hashes.
		{"crc32", "hejsan", 17, 0xd077037e % 17},
		{"crc32", "123456", 16, 0x0972d361 % 16},
		{"fnv?partitionIdNormalizer=abs", "hejsan", 17, 0x17b1e27a % 17},
		{"fnv?partitionIdNormalizer=abs", "", 17, 0x7ee3623b % 17},
		{"crc32", "customer-48213", 16, 14},

		{"murmur2", "42", 16, 12},
		{"murmur2?keyType=long", "42", 16, 0},

		{cities, "istanbul", 4, 1},
		{cities, "ISTANBUL", 4, 1},
		{cities, "diyarbakir", 4, 2},
		{cities, "GIESSEN", 4, 0},
		{cities, "istanbu", 4, 0},
	} {
		f, err := Parse(c.function)
		if err != nil {
			t.Error(err)
			continue
		}
		if got, err := parsed(t, f.String()).Of(c.key, c.count); got != c.want || err != nil {
			t.Errorf("%s of %q is %d, %v; want %d", c.function, c.key, got, err, c.want)
		}
	}
}

func TestATypedKeyIsHashedAsItsBytes(t *testing.T) {
	for _, c := range [][3]string{{"long", "-2", "fffffffffffffffe"}, {"int", "258", "00000102"}, {"short", "-256", "ff00"}, {"string", "42", "3432"}} {
		got, _, err := parsed(t, "crc32?keyType="+c[0]).value(c[1])
		if want, _, _ := parsed(t, "crc32?useRawBytes=true").value(c[2]); got != want || err != nil {
			t.Errorf("%v: got %d, %v; want %d", c, got, err, want)
		}
	}
}

func TestAKeyWithNoOnePartitionIsRefused(t *testing.T) {
	for function, key := range map[string]string{"crc32": "", "murmur2?keyType=int": "2147483648", "murmur2?keyType=long": "4.2"} {
		if got, err := parsed(t, function).Of(key, 8); err == nil {
			t.Errorf("%s of %q is %d", function, key, got)
		}
	}
	if _, err := Parse("murmur2?keyType=long&useRawBytes=true"); err == nil {
		t.Error("a key is spelt in two ways")
	}
}
