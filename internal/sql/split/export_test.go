package split

// IsPartial reports whether rounds have left out some of the part's groups.
func (part *Part) IsPartial() bool { return part.partial }
