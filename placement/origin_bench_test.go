package placement

import (
	"strings"
	"testing"
)

func BenchmarkUnpackOrigin(b *testing.B) {
	for name, s := range map[string]Segment{
		"short": {Name: "orders_7_1042", URI: "s3://lake/orders/2027/orders_7_1042.tar.gz", Content: strings.Repeat("9f86d081", 8)},
		"long":  {Name: "orders_7_1042", URI: "s3://" + strings.Repeat("u", 1000), Content: strings.Repeat("x", 1000)},
	} {
		packed := appendOrigin(nil, &s)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s.setOrigin(packed)
			}
		})
	}
}
