package scatter

// Rejection is an error that blames the query and not the server. Other replicas
// would say the same, so none is asked, and the server's standing is untouched.
type Rejection struct{ Message string }

func (r *Rejection) Error() string { return r.Message }

// Reject returns a *Rejection, for a [Send] to return.
func Reject(message string) error { return &Rejection{message} }

// Refuse ends the query, under way or Done, for a reason of the caller's own or as Rejected
// by a server. The Outcome names its version, and no segment as missing.
func (r *Run[R]) Refuse(reason Reason, message string) {
	r.phase, r.refusal, r.message = done, reason, message
}
