package kafka

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// CheckKept refuses a topic that Kafka compacts. Two readers of one offset could get different rows, and neither could tell.
func (c *Client) CheckKept(ctx context.Context, topic string) error {
	policy, err := c.config(ctx, topic, "cleanup.policy")
	switch {
	case errors.Is(err, kerr.TopicAuthorizationFailed):
		return fmt.Errorf("cannot tell whether topic %q is compacted: allow this user DescribeConfigs on it", topic)
	case err != nil:
		return fmt.Errorf("cannot tell whether topic %q is compacted: %w", topic, err)
	case strings.Contains(policy, "compact"):
		return fmt.Errorf("topic %q is compacted, so rows can vanish before they are sealed: give it cleanup.policy=delete, or copy it to a topic that has that", topic)
	}
	return nil
}

func (c *Client) config(ctx context.Context, topic, name string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request := kmsg.NewPtrDescribeConfigsRequest()
	request.Resources = []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic, ConfigNames: []string{name}}}
	reply, err := request.RequestWith(ctx, c.kgo)
	if err != nil {
		return "", err
	}
	for _, resource := range reply.Resources {
		if err := kerr.ErrorForCode(resource.ErrorCode); err != nil {
			return "", err
		}
		for _, config := range resource.Configs {
			if config.Name == name && config.Value != nil {
				return *config.Value, nil
			}
		}
	}
	return "", errOddReply
}
