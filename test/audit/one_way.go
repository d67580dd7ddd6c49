package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// These faults hold back one direction of a link, as lost packets would.
const (
	deaf = "deaf" // the node gets nothing from the store
	mute = "mute" // the store gets nothing from the node
)

// valve holds traffic back while it is locked.
type valve struct{ sync.RWMutex }

// Write passes nothing on. It returns once the valve is open.
func (v *valve) Write(p []byte) (int, error) {
	v.RLock()
	defer v.RUnlock()
	return len(p), nil
}

func (k *link) cut(kind string, lasts time.Duration) {
	v := &k.toNode
	if kind == mute {
		v = &k.toStore
	}
	v.Lock()
	defer v.Unlock()
	time.Sleep(lasts)
}

// shun silences the connections that a member makes to the others. Theirs to it still work.
// No command does that, so this writes the member's file of cuts as `lab fault` would.
func (c *cluster) shun(member node, lasts time.Duration) error {
	members, err := c.members()
	if err != nil {
		return err
	}
	var addresses []string
	for _, m := range members {
		for _, url := range []string{m.URL, m.Peer} {
			if _, address, _ := strings.Cut(url, "://"); m.Name != member.Name {
				addresses = append(addresses, address)
			}
		}
	}
	if err := c.setCuts(member, addresses); err != nil {
		return err
	}
	time.Sleep(lasts)
	return c.setCuts(member, []string{})
}

func (c *cluster) setCuts(member node, addresses []string) error {
	var manifest struct{ Stores []struct{ PID int } }
	text, err := os.ReadFile(filepath.Join(c.dir, "cluster.json"))
	if err = errors.Join(err, json.Unmarshal(text, &manifest)); err != nil {
		return err
	}
	pid := manifest.Stores[slices.Index(c.Stores, member)].PID
	if pid <= 0 {
		return errors.New(member.Name + " is not running")
	}
	rules, _ := json.Marshal(addresses) // Strings always encode.
	if err := publish(filepath.Join(c.dir, "cuts", member.Name+".json"), string(rules)); err != nil {
		return err
	}
	return syscall.Kill(pid, syscall.SIGUSR1)
}
