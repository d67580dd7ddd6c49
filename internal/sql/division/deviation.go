package division

// Spread has what a variance is worked out from. Sum's scale is that of the values.
type Spread struct {
	Count, Sum Number
	// Freedom is the count, or one less for a sample.
	Freedom Number
	// The sum of the squares is High * 2^64 + Low, at twice Sum's scale.
	High, Low Number
	// Least is the most places that a square has in PostgreSQL.
	Least int
	// Root asks for the deviation, which PostgreSQL cuts where it does the variance.
	Root bool
}

// Deviation is as [Divider.Divide], to [Places].
func (d *Divider) Deviation(s Spread) (Number, error) {
	t, err := d.deviation(s)
	if err != nil {
		return Number{}, err
	}
	return d.keep(&t.digits, t.scale, Cut{Places: Places})
}

// DeviationAsDouble gives the nearest to PostgreSQL's value.
func (d *Divider) DeviationAsDouble(s Spread) (float64, error) {
	t, err := d.deviation(s)
	if err != nil {
		return 0, err
	}
	return t.double(), nil
}

// takeSpread makes the operands those of the variance.
func (d *Divider) takeSpread(s Spread) error {
	count, part := &d.kept, &d.scaled
	s.Count.size(count)
	s.High.size(&d.a)
	s.Low.size(part)
	d.a.Mul(d.a.Add(d.a.Lsh(&d.a, 64), part), count)
	s.Sum.size(part)
	d.a.Sub(&d.a, d.rest.Mul(part, part))
	s.Freedom.size(part)
	if d.shift = -2 * s.Sum.Scale; d.b.Mul(count, part).Sign() == 0 {
		return ErrZero
	}
	return nil
}

func (d *Divider) deviation(s Spread) (*term, error) {
	t := &d.terms[0]
	if err := d.takeSpread(s); err != nil || d.a.Sign() <= 0 {
		return new(term), err
	}
	t.scale, t.padded = max(d.places(2*s.Sum.Scale, 0), s.Least), false
	t.digits.Set(d.rounded(t.scale))
	return t, d.variance(t, s.Root)
}
