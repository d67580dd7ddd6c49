package kube

import "slices"

type pod struct {
	Metadata struct {
		Name, UID, ResourceVersion, DeletionTimestamp string
		Labels                                        map[string]string
	}
	Status struct {
		Phase             string
		Conditions        []condition
		ContainerStatuses []container
	}
}

type condition struct{ Type, Status string }

func (p pod) ready() bool {
	return p.Metadata.DeletionTimestamp == "" && slices.Contains(p.Status.Conditions, condition{"Ready", "True"})
}

type container struct {
	RestartCount int
	State        struct{ Running *struct{} }
}

// stopped reports whether the pod is known not to run.
func (p pod) stopped() bool {
	return p.Status.Phase == "Pending" || slices.ContainsFunc(p.Status.ContainerStatuses, func(c container) bool { return c.State.Running == nil })
}

// works reports whether the pod is ready, or is known to have run since its first start, as one does that waits for a quorum.
func (p pod) works() bool {
	restarted := slices.ContainsFunc(p.Status.ContainerStatuses, func(c container) bool { return c.RestartCount > 0 })
	return p.ready() || len(p.Status.ContainerStatuses) > 0 && !p.stopped() && !restarted
}

// members is where a rollout stands.
type members struct {
	// updated has an empty pod for each that is gone or going, since it comes back with the new revision.
	outdated, updated []pod
	// down names those that are not ready.
	down []string
}

// canSpare reports whether an outdated pod may be replaced though members are down. The update may be what
// mends it. But a sound member is unready without a quorum too, so once the new revision has been tried, it must work.
func (m members) canSpare(p pod) bool {
	return !p.ready() && (p.stopped() || len(m.updated) == 0 || slices.ContainsFunc(m.updated, pod.works))
}
