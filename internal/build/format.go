package build

// A store has one format, which says what its log may hold and what its placement means. It only rises.
// Each node tells the store the format of its build.
const (
	// Format is this build's. A new store has it, and an earlier one gets it when its upgrade is finished.
	Format = 7
	// PreviousFormat is that of the last release, which is the only one that this build can run beside.
	PreviousFormat = 5
)
