package kube

import (
	"slices"
	"time"
)

const (
	// trial is how long a pod that is not ready must run to show that its revision works.
	trial = time.Minute
	// retrial is the same for one that has restarted. It is when the kubelet, too, forgets a crash.
	retrial = 10 * time.Minute
)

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
	State        struct{ Running *running }
}

type running struct{ StartedAt time.Time }

// onTrial reports whether the container is not known to have run for long enough.
func (c container) onTrial() bool {
	needed := trial
	if c.RestartCount > 0 {
		needed = retrial
	}
	run := c.State.Running
	return run == nil || run.StartedAt.IsZero() || time.Since(run.StartedAt) < needed
}

func (p pod) restarted() bool {
	return slices.ContainsFunc(p.Status.ContainerStatuses, func(c container) bool { return c.RestartCount > 0 })
}

// stopped reports whether the pod is known not to run.
func (p pod) stopped() bool {
	return p.Status.Phase == "Pending" || slices.ContainsFunc(p.Status.ContainerStatuses, func(c container) bool { return c.State.Running == nil })
}

// silent reports whether none of the pod's containers runs, as far as that is known.
func (p pod) silent() bool {
	return p.stopped() && !slices.ContainsFunc(p.Status.ContainerStatuses, func(c container) bool { return c.State.Running != nil })
}

// works reports whether the pod is ready, or is known to keep running, as one does that waits for a quorum.
func (p pod) works() bool {
	return p.ready() || len(p.Status.ContainerStatuses) > 0 && !slices.ContainsFunc(p.Status.ContainerStatuses, container.onTrial)
}

// falters reports whether a machine has the pod, and has yet to start it or has had to start it again.
func (p pod) falters() bool {
	return len(p.Status.ContainerStatuses) > 0 && (p.stopped() || p.restarted())
}

// broken reports whether the pod has never started, or has stopped more than once.
func (p pod) broken() bool { return p.Status.Phase == "Pending" || p.stopped() && p.restarted() }

// members is where one set's rollout stands.
type members struct {
	// updated has an empty pod for each that is gone or going, since it comes back with the new revision.
	outdated, updated []pod
	// down names those that are not ready.
	down []string
	// idleWhileUnready is the set's word that nothing depends on a pod that is not ready. It is
	// false of data servers: one that is catching up answers, and may have a segment's last replica.
	idleWhileUnready bool
}

// mayAnswer reports whether stopping a pod could cost anything.
func (m members) mayAnswer(p pod) bool { return p.ready() || !m.idleWhileUnready && !p.silent() }

// nextInTurn returns an outdated pod whose whole set is ready, but for itself.
func (m members) nextInTurn() (pod, bool) {
	for _, p := range slices.Backward(m.outdated) {
		if len(m.down) == 0 || len(m.down) == 1 && m.down[0] == p.Metadata.Name {
			return p, true
		}
	}
	return pod{}, false
}

// canSpare reports whether an outdated pod may be replaced though members are down. The update may be what
// mends it. But a sound member is unready without a quorum too, so once the new revision has been tried, it must work.
// A broken pod need not wait for the trial's end, so long as no pod of the new revision falters.
func (m members) canSpare(p pod) bool {
	if m.mayAnswer(p) {
		return false
	}
	if len(m.updated) == 0 || slices.ContainsFunc(m.updated, pod.works) {
		return true
	}
	return p.broken() && !slices.ContainsFunc(m.updated, pod.falters)
}
