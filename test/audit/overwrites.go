package main

// overwrites reports whether a put has other data than an earlier line of its change, with no drop between.
func overwrites(ops []op) bool {
	spelt := map[key]line{}
	for _, o := range ops {
		switch o.Op {
		case "add", "put":
			if earlier, twice := spelt[o.key]; twice && o.Op == "put" && otherData(earlier, o.line) {
				return true
			}
			spelt[o.key] = o.line
		case "drop":
			delete(spelt, o.key)
		case "replace":
			for _, name := range o.Drop {
				delete(spelt, key{o.Table, name})
			}
			for _, l := range o.Add {
				spelt[key{o.Table, l.Segment}] = l
			}
		}
	}
	return false
}

// otherData is the manual's rule for when a put has every replica load afresh.
func otherData(old, now line) bool {
	if old.Content != now.Content || old.Growing != now.Growing || old.Rows != now.Rows && !now.Growing {
		return true
	}
	altered := func(old, now *int64) bool { return old != nil && !sameBound(old, now) }
	return now.Content == "" && (altered(old.Start, now.Start) || altered(old.End, now.End) || altered(old.Partition, now.Partition) || old.URI != now.URI)
}
