package partition_test

import (
	"fmt"

	"github.com/tidemark/tidemark/partition"
)

func ExampleFunction_Of() {
	function, err := partition.Parse("murmur2")
	if err != nil {
		panic(err)
	}
	fmt.Println(function.Of("foobar", 16))
	// Output: 14 <nil>
}
