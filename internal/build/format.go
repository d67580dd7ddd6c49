package build

// A store has one format, which says what its log may hold and what its placement means. It only rises.
// Each node tells the store the format of its build.
const (
	// Format is this build's. A new store has it, and an earlier one gets it when its upgrade is finished.
	Format = 8
	// PreviousFormat is the oldest that this build can run in, and beside.
	PreviousFormat = 5
)
