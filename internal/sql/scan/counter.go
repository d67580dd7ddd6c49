package scan

// counter counts rows by slot.
//
// Real keys are uneven, so neighbouring rows often have one slot, and each would wait for the last one's store.
// Where there are few slots, it counts them in four lanes by turns.
type counter struct {
	counts []uint64 // right only after settle
	lanes  [4][mostInLanes]uint32
}

const mostInLanes = 1024

func (c *counter) add(slots []uint64) {
	if len(c.counts) <= mostInLanes {
		for ; len(slots) >= 4; slots = slots[4:] {
			c.lanes[0][slots[0]%mostInLanes]++
			c.lanes[1][slots[1]%mostInLanes]++
			c.lanes[2][slots[2]%mostInLanes]++
			c.lanes[3][slots[3]%mostInLanes]++
		}
	}
	count(c.counts, slots)
}

func (c *counter) settle() {
	for lane := 0; lane < len(c.lanes) && len(c.counts) <= mostInLanes; lane++ {
		some := c.lanes[lane][:len(c.counts)]
		for slot, n := range some {
			c.counts[slot] += uint64(n)
		}
		clear(some)
	}
}
