package syntax

// Limits on a tree. A short statement can stand for a huge one, by using a parameter or a WITH query many times.
const (
	// MaxSize is in the units of [Size].
	MaxSize = 32 << 20
	// mostDepth keeps DuckDB within a thread's stack. It bounds the depth of expressions itself, but not that of joins.
	mostDepth = 2500
)

// ErrSize refuses a tree that is past those limits.
var ErrSize = Refuse("a statement that is this large or this deeply nested, once its parameters and WITH queries are written out,")

// Size returns about how many bytes n takes as JSON. It stops once that is over MaxSize, as it is for a tree that is too deep.
func Size(n Node) (size int) {
	var add func(value any, depth int)
	add = func(value any, depth int) {
		if depth > mostDepth {
			size += MaxSize
		}
		if size += 4; size > MaxSize {
			return
		}
		switch value := value.(type) {
		case string:
			size += len(value)
		case Node:
			for field, child := range value {
				size += len(field)
				add(child, depth+1)
			}
		case []any:
			for _, item := range value {
				add(item, depth)
			}
		}
	}
	add(n, 0)
	return size
}
