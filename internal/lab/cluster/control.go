package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/netx/httpx"
	"github.com/tidemark/tidemark/internal/netx/ports"
)

// Faults asked for by other processes are carried out by the cluster's owner,
// since only it can restart a node and see which faults overlap. A fault lasts
// no longer than its request, so a caller that dies leaves nothing broken.
//
// The owner listens on loopback, because a Unix socket's path is limited to
// about 100 bytes. A token in a file that only the user can read stands in for
// the socket's permissions.
const (
	controlFile = "control.json"
	faultPath   = "/v1/fault"
)

type controlInfo struct {
	URL   string `json:"url"`
	Token string `json:"token"`
}

type faultRequest struct {
	Kind   string        `json:"kind"`
	Target string        `json:"target"`
	For    time.Duration `json:"for_ns"`
}

type faultReply struct {
	Injected
	Error string `json:"error,omitempty"`
}

func (c *Cluster) serveControl(context.Context) error {
	l, err := net.Listen("tcp", ports.Loopback(0))
	if err != nil {
		return err
	}
	info := controlInfo{URL: "http://" + l.Addr().String(), Token: rand.Text()}
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+faultPath, func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+info.Token)) != 1 {
			httpx.Error(w, http.StatusForbidden, errors.New("the token does not match "+controlFile))
			return
		}
		var req faultRequest
		if !httpx.Decode(w, r, 4<<10, &req) {
			return
		}
		record, err := c.Inject(r.Context(), req.Kind, req.Target, req.For)
		reply := faultReply{Injected: record}
		if err != nil {
			reply.Error = err.Error()
		}
		httpx.JSON(w, http.StatusOK, reply)
	})
	c.control = &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	c.reaping.Go(func() { _ = c.control.Serve(l) })
	return writeJSON(filepath.Join(c.opts.Dir, controlFile), info, 0o600)
}

// Attached is a cluster that another process runs.
type Attached struct {
	dir      string
	manifest Manifest
	control  controlInfo
}

// Attach finds the cluster that runs in dir.
func Attach(dir string) (*Attached, error) {
	manifest, err := ReadManifest(dir)
	if err != nil {
		return nil, err
	}
	a := &Attached{dir: dir, manifest: manifest}
	return a, readJSON(filepath.Join(dir, controlFile), &a.control)
}

// Manifest describes the cluster as it is now, or if it has stopped, as it was when attached.
func (a *Attached) Manifest() Manifest {
	if m, err := ReadManifest(a.dir); err == nil {
		return m
	}
	return a.manifest
}

// Inject is [Cluster.Inject], carried out by the cluster's owner. If ctx ends
// first, the owner undoes the fault just after Inject returns.
func (a *Attached) Inject(ctx context.Context, kind, target string, d time.Duration) (Injected, error) {
	body, err := json.Marshal(faultRequest{kind, target, d})
	if err != nil {
		return Injected{}, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, a.control.URL+faultPath, bytes.NewReader(body))
	if err != nil {
		return Injected{}, err
	}
	req.Header.Set("Authorization", "Bearer "+a.control.Token)
	resp, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(req)
	if ctx.Err() != nil && err != nil {
		return Injected{}, context.Cause(ctx)
	} else if err != nil {
		return Injected{}, fmt.Errorf("the cluster in %s has stopped: %w", a.dir, err)
	}
	defer resp.Body.Close()
	var reply faultReply
	if err = json.NewDecoder(resp.Body).Decode(&reply); err == nil && reply.Error != "" {
		err = errors.New(reply.Error)
	}
	return reply.Injected, err
}

// WaitListening gives those of the named nodes that have just been started a
// few seconds to open their ports.
func (a *Attached) WaitListening(ctx context.Context, names []string) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	m := a.Manifest()
	for _, n := range slices.Concat(m.Stores, m.Routers, m.Servers) {
		if _, address, _ := strings.Cut(n.URL, "://"); n.Running && slices.Contains(names, n.Name) {
			_ = poll(ctx, func() error { // Another fault may hold it paused.
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				if err != nil {
					return err
				}
				return conn.Close()
			})
		}
	}
}
