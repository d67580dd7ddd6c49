package kube

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/backoff"
)

const (
	rollEvery = time.Second
	finished  = "every pod is up to date and ready"
	// idleAnnotation is "true" on a StatefulSet whose pods may be stopped while they are not ready.
	idleAnnotation = "tidemark/idle-while-unready"
)

// Rollout names some StatefulSets, whose update strategy must be OnDelete.
type Rollout struct {
	// API is the API server's URL, and Account the service account's folder.
	API, Account string
	Sets         []string
	// Listen is the address of its readiness probe.
	Listen string
}

type statefulSet struct {
	Metadata struct {
		Generation  int64
		Annotations map[string]string
	}
	Spec struct {
		Replicas int
		Ordinals struct{ Start int }
	}
	Status struct {
		ObservedGeneration int64
		UpdateRevision     string
	}
}

// Roll replaces the pods that are out of date, until ctx ends.
//
// Kubernetes' own rollout of pods that start in parallel looks only at those that
// it has replaced, so with two members down it would stop a third. This one stops
// a pod that may answer only while the rest of its set is ready. It keeps no state, and may run twice.
//
// Its /readyz passes while every pod is up to date and ready, for Helm to wait on.
func Roll(ctx context.Context, r Rollout, log *slog.Logger) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", r.Listen)
	if err != nil {
		return err
	}
	var done atomic.Bool
	probes := &http.Server{ReadTimeout: rollEvery, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !done.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})}
	go func() { _ = probes.Serve(listener) }() // It ends with Close.

	for last := map[string]string{}; ctx.Err() == nil; backoff.Sleep(ctx, rollEvery) {
		all := true
		for _, set := range r.Sets {
			state, err := r.step(ctx, set)
			level := slog.LevelInfo
			if err != nil {
				state, level = err.Error(), slog.LevelWarn
			}
			if state != last[set] && ctx.Err() == nil {
				log.Log(ctx, level, "rollout", "set", set, "state", state)
			}
			last[set] = state
			all = all && state == finished
		}
		done.Store(all)
	}
	return probes.Close()
}

// step replaces one pod of a set at most, and says where its rollout stands.
func (r Rollout) step(ctx context.Context, set string) (state string, err error) {
	api, err := connect(r.API, r.Account) // Each time, since the token is renewed.
	if err != nil {
		return "", err
	}
	defer api.http.CloseIdleConnections()
	m, err := survey(ctx, api, set)
	if err != nil {
		return "", err
	}
	if len(m.outdated)+len(m.down) == 0 {
		return finished, nil
	}
	if i := slices.IndexFunc(m.outdated, m.canSpare); i >= 0 {
		meta := m.outdated[i].Metadata
		unchanged := object{"preconditions": object{"resourceVersion": meta.ResourceVersion}}
		return "replacing " + meta.Name, api.call(ctx, http.MethodDelete, core, "pods/"+meta.Name, unchanged, nil)
	}
	next, found := m.nextInTurn()
	if !found {
		return fmt.Sprintf("waiting for %v to be ready", m.down), nil
	}
	// An eviction counts against the disruption budget, so it cannot coincide with a node's drain.
	meta := next.Metadata
	eviction := object{
		"apiVersion": "policy/v1", "kind": "Eviction", "metadata": object{"name": meta.Name},
		"deleteOptions": object{"preconditions": object{"uid": meta.UID}},
	}
	return "replacing " + meta.Name, api.call(ctx, http.MethodPost, core, "pods/"+meta.Name+"/eviction", eviction, nil)
}

type object = map[string]any

func survey(ctx context.Context, api *apiServer, setName string) (m members, err error) {
	var set statefulSet
	name := url.PathEscape(setName)
	if err := api.call(ctx, http.MethodGet, apps, "statefulsets/"+name, nil, &set); err != nil {
		return m, fmt.Errorf("StatefulSet %s: %w", setName, err)
	}
	if set.Status.ObservedGeneration != set.Metadata.Generation {
		return members{down: []string{setName}}, nil // Its revision is not known yet.
	}
	m.idleWhileUnready = set.Metadata.Annotations[idleAnnotation] == "true"
	for i := range set.Spec.Replicas {
		var p pod
		member := fmt.Sprint(name, "-", set.Spec.Ordinals.Start+i)
		err := api.call(ctx, http.MethodGet, core, "pods/"+member, nil, &p)
		if err != nil && !errors.Is(err, errAbsent) {
			return m, fmt.Errorf("pod %s: %w", member, err)
		}
		if !p.ready() {
			m.down = append(m.down, member)
		}
		switch {
		case err != nil || p.Metadata.DeletionTimestamp != "":
			m.updated = append(m.updated, pod{})
		case p.Metadata.Labels["controller-revision-hash"] == set.Status.UpdateRevision:
			m.updated = append(m.updated, p)
		default:
			m.outdated = append(m.outdated, p)
		}
	}
	return m, nil
}
