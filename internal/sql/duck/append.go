package duck

// Append moves other rows to the end. Its error is [ErrTooLarge].
func (r *Rows) Append(other *Rows) error {
	r.chunks = append(r.chunks, other.chunks...)
	r.len += other.len
	r.bytes += other.bytes
	*other = Rows{}
	return r.checkSize()
}
