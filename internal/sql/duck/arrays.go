package duck

// An Appender adds one text that is not NULL, as JSON.
type Appender func(text, value []byte) []byte

// AppendArrays removes all the rows, and appends each as a JSON array, with commas between them.
// Each column's texts go through its appender. Integers that are held as such need none, which saves copying their digits.
func (r *Rows) AppendArrays(text []byte, appenders []Appender) []byte {
	for _, next := range r.chunks {
		for at := next.taken; at < next.size; at++ {
			text = append(text, '[')
			for i := range next.columns {
				switch col := &next.columns[i]; {
				case !col.isValid(at):
					text = append(text, "null"...)
				case col.width > 0:
					text = col.appendInteger(text, at)
				default:
					text = appenders[i](text, col.takeText())
				}
				text = append(text, ',')
			}
			text = append(text[:len(text)-1], "],"...)
		}
	}
	if r.len > 0 {
		text = text[:len(text)-1]
	}
	clear(r.chunks)
	r.chunks, r.len = nil, 0
	return text
}
