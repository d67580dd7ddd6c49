package placement

import "iter"

// ScanDelta is [DecodeDelta] in little memory, for a delta that may be as large as a table. The delta
// comes without any Put, and cannot be applied. Those are decoded from b, each with its table's name,
// whenever puts is used. All of b has been checked by then.
func ScanDelta(b []byte) (rest *Delta, puts iter.Seq2[string, *Segment], err error) {
	var tables []putColumns
	rest, err = decodeDelta(b, func(d *decoder, td *TableDelta, format uint64) {
		d.tableHead(td)
		tables = append(tables, d.passPuts(td.Name, format))
	})
	if err != nil {
		return nil, nil, err
	}
	rest.sealed = false
	return rest, func(yield func(string, *Segment) bool) {
		for _, t := range tables {
			if !t.each(yield) {
				return
			}
		}
	}, nil
}

// putColumns is where the lists that make up one table's puts begin.
type putColumns struct {
	table                            string
	count                            int
	format                           uint64
	segments, origins, sizes, bounds decoder
}

// passPuts checks one table's puts, and keeps none of them.
func (d *decoder) passPuts(table string, format uint64) putColumns {
	c := putColumns{table: table, count: d.count(leastPutBytes), format: format}
	c.segments = newDecoder(d.Rest())
	var s Segment
	for range c.count {
		d.put(&s)
	}
	if format >= formatOrigins {
		d.fixed64()
		c.origins = newDecoder(d.Rest())
		// An origin is spelt in terms of its segment's name.
		names, packed := c.segments, []byte(nil)
		for i := 0; i < c.count && d.Err() == nil; i++ {
			names.put(&s)
			packed = d.origin(&s, packed)
		}
	}
	if format >= formatSizes {
		c.sizes = newDecoder(d.Rest())
		for range c.count {
			d.size(&s)
		}
	}
	if format >= formatBounds {
		c.bounds = newDecoder(d.Rest())
		for range c.count {
			d.bounds(&s)
		}
	}
	return c
}

// each works on a copy of c, so it can be called again.
func (c putColumns) each(yield func(string, *Segment) bool) bool {
	var packed []byte
	for range c.count {
		s := new(Segment)
		c.segments.put(s)
		if c.format >= formatOrigins {
			packed = c.origins.origin(s, packed)
		}
		if c.format >= formatSizes {
			c.sizes.size(s)
		}
		if c.format >= formatBounds {
			c.bounds.bounds(s)
		}
		if !yield(c.table, s) {
			return false
		}
	}
	return true
}
