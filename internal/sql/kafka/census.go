package kafka

// Any broker may lag behind the controller, so none can say that a topic has no new partition. But a partition takes records only
// once its leader knows of it. So the topic is known up to the time at which every broker had last been asked.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// askedAtOnce bounds the load: a larger cluster's brokers are asked less often, and progress is that much later.
	askedAtOnce = 3
	// censusWait is how long readers wait for the brokers' answers. A later one counts the next time.
	censusWait = 20 * time.Millisecond
)

// census has what each broker last said of a topic.
type census struct {
	mu      sync.Mutex
	brokers map[int32]*witness
}

type witness struct {
	asking bool
	// said has only its time if the broker knew no such topic.
	said Topic
}

// complete adds what the other brokers know to one's answer, and dates it by the earliest.
func (s *census) complete(c *Client, topic Topic) Topic {
	select {
	case <-s.ask(c, topic):
	case <-time.After(censusWait):
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, node := range topic.brokers {
		said := s.brokers[node].said
		if topic = topic.noOlderThan(said); said.Asked.Before(topic.Asked) {
			topic.Asked, topic.Unheard = said.Asked, fmt.Sprint("broker ", node)
		}
	}
	return topic
}

// ask begins a request to each broker that is due one, and returns a channel that is closed when those have ended.
func (s *census) ask(c *Client, topic Topic) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	var asking sync.WaitGroup
	every := describeEvery * time.Duration((len(topic.brokers)-1)/askedAtOnce)
	for _, node := range topic.brokers {
		if s.brokers[node] == nil {
			s.brokers[node] = new(witness)
		}
		w := s.brokers[node]
		if w.asking || time.Since(w.said.Asked) < every {
			continue
		}
		w.asking = true
		asking.Go(func() {
			said, err := describe(context.Background(), c.kgo.Broker(int(node)), topic.Name) // It ends with the client, or its patience.
			s.mu.Lock()
			defer s.mu.Unlock()
			if w.asking = false; err == nil || errors.Is(err, ErrNoTopic) {
				w.said = said
			}
		})
	}
	ended := make(chan struct{})
	go func() {
		asking.Wait()
		close(ended)
	}()
	return ended
}
