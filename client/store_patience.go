package client

import "time"

// extraPatience is what a huge change adds to the default of [Store.Patience]. The store lets it
// cross routers' links at 1 MB/s before the commit, and another attempt would only be uploaded and parsed in vain.
func (c *Change) extraPatience() time.Duration {
	const besidesName, huge = 32, 2 << 20
	bytes := 0
	for i := range c.Ops {
		op := &c.Ops[i]
		bytes += besidesName + len(op.Name)
		for j := range op.Add {
			bytes += besidesName + len(op.Add[j].Name)
		}
		for _, name := range op.Drop {
			bytes += besidesName + len(name)
		}
	}
	if bytes < huge {
		return 0
	}
	return time.Duration(bytes/1e6) * time.Second
}
