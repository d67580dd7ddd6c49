package feed

// Published is the current view, whether or not queries are held.
func (f *Feed) Published() *View { return f.published() }
