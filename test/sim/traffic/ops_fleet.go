package traffic

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/balance"
	"github.com/tidemark/tidemark/test/sim/model"
)

// toMove favours growing segments, which are few.
func (c *caller) toMove() func(segment) bool {
	return pick(c, []func(segment) bool{anySegment, anySegment, growing})
}

func (s segment) listed() []string { return slices.Concat(s.Replicas, s.Offline) }

func (c *caller) move() error {
	return c.withOne(c.toMove(), func(s segment) error {
		return c.send(model.Intent{}, Move(s.data, pick(c, s.listed()), c.someServers()[0]))
	})
}

func (c *caller) place() error {
	return c.withOne(c.toMove(), func(s segment) error {
		op := On(client.OpReplicas, s.data)
		op.Replicas = c.someServers()
		return c.send(model.Intent{}, op)
	})
}

func (c *caller) switchReplica() error {
	return c.withOne(c.toMove(), func(s segment) error {
		op := On(client.OpReplica, s.data)
		op.Server, op.State = pick(c, s.listed()), client.Offline
		if err := c.send(model.Intent{}, op); err != nil {
			return err
		}
		time.Sleep(c.upTo(5 * time.Second))
		op.State = client.Online
		_, err := c.Apply(model.Intent{}, op)
		return err
	})
}

func (c *caller) declare(server string, state client.State) error {
	_, err := c.Apply(model.Intent{}, client.Op{Op: client.OpServer, Server: server, State: state})
	return err
}

// declareUpSoon ends a drain or a declared outage.
func (c *caller) declareUpSoon(server string) {
	time.Sleep(c.upTo(4 * time.Second))
	_ = c.declare(server, client.Up) // If it stays out, a later operation brings it back.
}

func (c *caller) declareDown() error {
	server := pick(c, c.servers)
	defer c.declareUpSoon(server)
	return c.declare(server, client.Down)
}

// toDismiss picks a server, often one with copies that are no longer listed, and mostly tries to move its replicas away.
func (c *caller) toDismiss() string {
	server := pick(c, c.servers)
	if _, leavers := c.model.Heirs(); len(leavers) > 0 && !c.oneIn(3) {
		server = leavers[c.IntN(1+c.IntN(len(leavers)))] // The oldest are likeliest to be kept for a reason.
	}
	if !c.oneIn(4) {
		c.evacuate(server)
	}
	return server
}

func (c *caller) drain() error {
	server := c.toDismiss()
	err := c.Drain(server)
	if !refused(err) {
		c.declareUpSoon(server)
	}
	return err
}

// retire stops a server, and scraps it if the store agrees. One that a fault has in hand may be stopped already, and will return.
func (c *caller) retire() error {
	server := c.world.Server(c.toDismiss())
	if !server.InHand.TryLock() {
		return c.Retire(server.Name)
	}
	server.Kill()
	time.Sleep(2 * time.Second)
	if err := c.Retire(server.Name); err != nil {
		server.Start()
		server.InHand.Unlock()
		return err
	}
	server.Wipe() // It stays in hand, so that no fault starts it again.
	c.world.AddServer()
	return nil
}

// evacuate tries to move every replica off a server.
func (c *caller) evacuate(server string) {
	for _, s := range c.segments(func(s segment) bool { return slices.Contains(s.listed(), server) }) {
		free := slices.DeleteFunc(slices.Clone(c.servers), func(name string) bool {
			return slices.Contains(s.listed(), name) || !c.world.Server(name).Running()
		})
		if len(free) == 0 {
			continue
		}
		if _, err := c.Apply(model.Intent{}, Move(s.data, server, pick(c, free))); err != nil && !refused(err) {
			return
		}
	}
}

// balance gives a table a number of replicas, and runs the balancer, which also applies retention.
func (c *caller) balance() error {
	return c.withOne(anySegment, func(s segment) error {
		if _, err := c.Apply(model.Intent{}, Set(s.Table, map[string]string{"replicas": fmt.Sprint(1 + c.IntN(2))})); err != nil {
			return err
		}
		options := balance.Defaults
		options.Store, options.LostAfter = c.world.Client("balancer"), time.Second
		result, err := patiently(func(ctx context.Context) (balance.Result, error) { return balance.Run(ctx, options) })
		c.model.Notef("the balancer added %d replicas, removed %d and dropped %d segments: %v", result.Added, result.Removed, result.Dropped, err)
		return err
	})
}

// rollCall vouches for every server's volume, if that is true. Its base keeps it from counting after a further restore.
func (c *caller) rollCall() error {
	if slices.ContainsFunc(c.servers, func(name string) bool { return !c.world.Server(name).Present() }) {
		return errNoChoice
	}
	_, err := c.Apply(model.Intent{}, client.Op{Op: client.OpRollCall})
	return err
}
