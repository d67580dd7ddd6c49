package sidecar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// thisMachine stands for every address of the machine, since an engine may listen on them all.
const thisMachine = "127.0.0.1"

// claim keeps a second sidecar on this machine from using the engine. The store would
// count each of its copies as two replicas, and could have the only one unloaded.
func (c *httpClient) claim() (release func() error, err error) {
	u, err := url.Parse(c.base)
	if err != nil {
		return nil, err
	}
	hosts, err := aliasesOf(strings.ToLower(u.Hostname()))
	if err != nil {
		return nil, err
	}
	var releases []func() error
	release = func() (err error) {
		for _, release := range releases {
			err = errors.Join(err, release())
		}
		return err
	}
	for _, host := range hosts {
		engine := net.JoinHostPort(host, cmp.Or(u.Port(), "80")) + u.Path
		one, taken, err := lockName(fmt.Sprintf("tidemark-engine-%016x", xxh3.HashString(engine)))
		if taken {
			err = fmt.Errorf("another sidecar is using the engine at %s, which may be %s: each needs an engine, and a port, of its own", c.base, engine)
		}
		if err != nil {
			return nil, errors.Join(err, release())
		}
		releases = append(releases, one)
	}
	return release, nil
}

// aliasesOf returns a host's name and addresses, with [thisMachine] for those that are this machine's.
func aliasesOf(host string) ([]string, error) {
	own, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	if host == "localhost" || net.ParseIP(host).IsLoopback() || strings.EqualFold(host, own) {
		return []string{thisMachine}, nil
	}
	interfaces, err := net.InterfaceAddrs()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	// An engine may start later, and its name with it. Then only the name is claimed.
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	aliases := []string{host}
	for _, address := range addresses {
		address = address.Unmap().WithZone("")
		isOwn := func(a net.Addr) bool {
			prefix, err := netip.ParsePrefix(a.String())
			return err == nil && prefix.Addr() == address
		}
		if address.IsLoopback() || address.IsUnspecified() || slices.ContainsFunc(interfaces, isOwn) {
			aliases = append(aliases, thisMachine)
		} else {
			aliases = append(aliases, address.String())
		}
	}
	slices.Sort(aliases)
	return slices.Compact(aliases), nil
}
