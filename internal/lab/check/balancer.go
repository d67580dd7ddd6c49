package check

import (
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/client"
)

func byBalancer(line client.LogLine) bool { return strings.HasPrefix(line.Writer, "balance:") }

// forHeat reports whether the balancer says that a version follows the load.
func forHeat(line client.LogLine) bool { return strings.HasPrefix(line.ID, "heat-") }

// beyondTarget returns how many more replicas a listing has than its table asks for.
func (c *checker) beyondTarget(l *listing, table string, version uint64) int {
	return max(0, len(l.online)-c.replicasOf(table, version))
}

// balanced reports whether a balancer may move a table's replicas.
func (c *checker) balanced(table string, version uint64) bool {
	values, _ := c.model.Settings(table, version)
	return values["replicas"] != ""
}

// expired reports whether a segment is past its table's retention, give or take the
// hour that allows for the date on other machines.
func (c *checker) expired(table string, end int64, version uint64) bool {
	values, _ := c.model.Settings(table, version)
	period, unit := values["retention"], time.Hour
	if strings.HasSuffix(period, "d") {
		unit *= 24
	}
	count, err := strconv.Atoi(strings.TrimRight(period, "dh"))
	latest := time.UnixMilli(c.shards[0].StartUnixMS).Add(c.acks.before(never).at.Duration() + time.Hour)
	return err == nil && end <= latest.Add(-time.Duration(count)*unit).UnixMilli()
}

// checkBalancer holds the balancer's versions to moving the replicas of tables
// that have a target, and dropping what has expired.
func (c *checker) checkBalancer() error {
	for _, version := range c.balancing {
		for _, ref := range version.refs {
			was, now := c.stateAt(ref, version.number-1), c.stateAt(ref, version.number)
			switch {
			case was == nil:
				c.flag(Balancer, "version %d adds %s to %s", version.number, ref.Name, ref.Table)
			case now == nil && !c.expired(ref.Table, was.End, version.number):
				c.flag(Balancer, "version %d drops %s of %s, which has not expired", version.number, ref.Name, ref.Table)
			case now == nil:
				c.report.Expired++
				c.checkExpiry(ref, was.Content, version.number)
			case now.Content != was.Content || !c.balanced(ref.Table, version.number):
				c.flag(Balancer, "version %d turns %s of %s from %v into %v", version.number, ref.Name, ref.Table, was, now)
			default:
				c.report.Balanced++
				if version.forHeat {
					c.report.HeatCopies += c.beyondTarget(now, ref.Table, version.number) - c.beyondTarget(was, ref.Table, version.number)
				}
			}
		}
	}
	return nil
}

// touches is a version and the segments in it.
type touches struct {
	number  uint64
	refs    []client.SegmentRef
	forHeat bool
}
