package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"
)

type node struct{ Name, URL string }

// cluster is a running `tidemark up`, seen from outside.
type cluster struct {
	Stores, Routers, Servers []node
	Identity, Certs          string

	binary, dir string
	up          *exec.Cmd
	exited      chan struct{}
	client      *http.Client
	began       time.Time
	spawned     sync.WaitGroup
}

func startCluster(cfg config, placement []line) (*cluster, error) {
	c := &cluster{binary: cfg.binary, dir: filepath.Join(cfg.dir, "cluster"), exited: make(chan struct{})}
	var file bytes.Buffer
	for _, l := range placement {
		if err := json.NewEncoder(&file).Encode(l); err != nil {
			return nil, err
		}
	}
	path := filepath.Join(cfg.dir, "placement.jsonl")
	if err := os.WriteFile(path, file.Bytes(), 0o644); err != nil {
		return nil, err
	}
	c.up = exec.Command(c.binary, "up", "--dir", c.dir, "--faults", "--placement", path,
		"--stores", strconv.Itoa(cfg.stores), "--routers", strconv.Itoa(cfg.routers))
	if cfg.tls {
		c.up.Args = append(c.up.Args, "--tls")
	}
	if cfg.balancer {
		c.up.Args = append(c.up.Args, "--balancer", "--node-flag", "balancer="+lostAfter, "--node-flag", fmt.Sprint("balancer=--extra=", cfg.extra))
	}
	if cfg.slow || cfg.swaps { // The whole log is read at the end.
		c.up.Args = append(c.up.Args, "--node-flag", "store=--log-keep-bytes=2000000000")
	}
	if cfg.chores || cfg.balancer {
		// Each election starts the grace period again. At the default of 30 s, some runs never unload a copy.
		c.up.Args = append(c.up.Args, "--node-flag", "store=--grace=11s")
	}
	for _, flag := range cfg.nodeFlags {
		c.up.Args = append(c.up.Args, "--node-flag", flag)
	}
	var output bytes.Buffer
	c.up.Stdout, c.up.Stderr = &output, &output
	if err := c.up.Start(); err != nil {
		return nil, err
	}
	go func() { _ = c.up.Wait(); close(c.exited) }()
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); {
		if text, err := os.ReadFile(filepath.Join(c.dir, "cluster.json")); err == nil && json.Unmarshal(text, c) == nil {
			c.began = time.Now()
			if c.client, err = c.newClient("writer"); err != nil {
				c.stop()
			}
			return c, err
		}
		select {
		case <-c.exited:
			return nil, fmt.Errorf("up exited: %s", &output)
		case <-time.After(50 * time.Millisecond):
		}
	}
	c.stop()
	return nil, fmt.Errorf("the cluster never became ready: %s", &output)
}

func (c *cluster) stop() {
	_ = c.up.Process.Signal(syscall.SIGTERM)
	<-c.exited
	c.spawned.Wait()
}

func (c *cluster) now() time.Duration { return time.Since(c.began) }

// post sends one request and decodes the reply. Its status is 0 if no whole reply came, and -1 if
// the reply was not JSON.
func (c *cluster) post(url, id string, request, reply any) (when span, status int) {
	return c.postWithin(context.Background(), url, id, request, reply)
}

// postWithin hangs up when ctx ends.
func (c *cluster) postWithin(ctx context.Context, url, id string, request, reply any) (when span, status int) {
	body, _ := json.Marshal(request)
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return when, 0
	}
	r.Header.Set("Content-Type", "application/json")
	if id != "" {
		r.Header.Set("X-Request-Id", id)
	}
	when.From = c.now()
	response, err := c.client.Do(r)
	if err == nil {
		body, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	when.To = c.now()
	if err != nil {
		return when, 0
	}
	if json.Unmarshal(body, reply) != nil {
		return when, -1
	}
	return when, response.StatusCode
}

// stream reads JSON Lines, and the version that the header names.
func stream[T any](c *cluster, url string) (lines []T, version int64, err error) {
	response, err := c.client.Get(url)
	if err != nil {
		return nil, 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, 0, fmt.Errorf("%s: %s", url, response.Status)
	}
	version, _ = strconv.ParseInt(response.Header.Get("Tidemark-Version"), 10, 64)
	for decoder := json.NewDecoder(response.Body); ; {
		var l T
		if err := decoder.Decode(&l); errors.Is(err, io.EOF) {
			return lines, version, nil
		} else if err != nil {
			return nil, 0, err
		}
		lines = append(lines, l)
	}
}

func (c *cluster) ready(n node) bool {
	response, err := c.client.Get(n.URL + "/readyz")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// eventually polls until done reports true, for at most limit.
func eventually(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}
