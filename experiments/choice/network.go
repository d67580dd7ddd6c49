package main

import (
	"cmp"
	"time"
)

const (
	// usualLink is the mean round trip inside a data centre.
	usualLink = 200 * time.Microsecond
	// A message that stalls takes stallFactor times as long.
	stallFactor = 10
	// ackDelay is how long Linux keeps an acknowledgement back for a packet of data to carry it.
	ackDelay = 40 * time.Millisecond
)

// wire is one direction of a connection.
type wire struct {
	sent, arrives time.Time // of its last message
	// unacked is when the oldest packet came that none in the other direction has followed.
	unacked time.Time
}

// cross delivers a message, no sooner than the one before it. Messages of one instant share a packet.
func (w *world) cross(on, back *wire, do func()) {
	oneWay := float64(cmp.Or(w.scene.link, usualLink)) / 2
	delay := time.Duration(0.6*oneWay) + time.Duration(w.random.ExpFloat64()*(0.4*oneWay))
	if w.scene.stalls > 0 && w.random.Float64() < w.scene.stalls {
		delay *= stallFactor
	}
	shares := on.sent.Equal(w.now)
	if shares && w.scene.link != 0 {
		delay = 0
	}
	arrives := w.now.Add(delay)
	if !arrives.After(on.arrives) {
		arrives = on.arrives.Add(1)
	}
	on.sent, on.arrives = w.now, arrives
	w.at(arrives, do)
	if !shares {
		w.countPacket(on, back)
	}
}

// countPacket also counts the bare acknowledgements that were due before this packet.
func (w *world) countPacket(on, back *wire) {
	acks := 0
	for _, way := range []*wire{on, back} {
		if !way.unacked.IsZero() && w.now.Sub(way.unacked) > ackDelay {
			way.unacked = time.Time{}
			acks++
		}
	}
	if back.unacked.Before(w.now) {
		back.unacked = time.Time{}
	}
	on.unacked = cmp.Or(on.unacked, on.arrives)
	if w.now.Sub(w.zero) >= w.scene.warmup {
		w.tally.packets++
		w.tally.acks += acks
	}
}
