package client

// Segment is one line of a placement. Without a range it matches every range,
// and without a partition every partition.
type Segment struct {
	Table     string `json:"table,omitempty"`
	Name      string `json:"segment,omitempty"`
	Start     *int64 `json:"start,omitempty"`
	End       *int64 `json:"end,omitempty"`
	Partition *int32 `json:"partition,omitempty"`
	// Key, in a change or an import, is the key of one of its rows. The store refuses it unless a query would look for it in Partition.
	Key string `json:"key,omitempty"`
	// Growing says that the replicas are still appending rows, each by itself.
	// The segment matches every range, so Start and End are not kept.
	Growing bool  `json:"growing,omitempty"`
	Rows    int64 `json:"rows,omitempty"`
	// Bytes is the size of one replica, for the balancer. A new size alone is not other data.
	Bytes int64 `json:"bytes,omitempty"`
	// Content names the data: a checksum, a version, anything. Other content is
	// other data, which every replica loads afresh.
	Content string `json:"content,omitempty"`
	// URI says where a server gets the data. Tidemark never opens it.
	URI      string   `json:"uri,omitempty"`
	Replicas []string `json:"replicas,omitzero"` // Servers that report it online.
	Offline  []string `json:"offline,omitempty"` // Any others that list it.
}

// OpKind says what an [Op] does.
type OpKind string

// The kinds of op, with the fields that each takes.
const (
	OpAdd      OpKind = "add"      // A new Segment.
	OpPut      OpKind = "put"      // A whole Segment, new or not.
	OpMove     OpKind = "move"     // Table, Name, From, To.
	OpDrop     OpKind = "drop"     // Table, Name.
	OpReplace  OpKind = "replace"  // Table, Drop, Add.
	OpReplica  OpKind = "replica"  // Table, Name, Server, State.
	OpReplicas OpKind = "replicas" // Table, Name, Replicas: its servers. Without IfVersion a busy segment may keep others.
	OpServer   OpKind = "server"   // Server, and any of State, Address, Zone, Tier.
)

// State is the state of a replica or of a server.
type State string

// The states of a replica, then those of a server.
const (
	Online  State = "online"
	Offline State = "offline"

	Up       State = "up"
	Draining State = "draining"
	Down     State = "down"
)

// Op is one step of a [Change].
type Op struct {
	Op OpKind `json:"op"`
	Segment
	From     string            `json:"from,omitempty"`
	To       string            `json:"to,omitempty"`
	Drop     []string          `json:"drop,omitempty"`
	Add      []Segment         `json:"add,omitempty"`
	Server   string            `json:"server,omitempty"`
	State    State             `json:"state,omitempty"`
	Address  string            `json:"address,omitempty"`
	Zone     *string           `json:"zone,omitempty"` // Nil keeps the server's; empty removes it.
	Tier     *string           `json:"tier,omitempty"` // As for Zone.
	Settings map[string]string `json:"settings,omitzero"`
	// Samples, in a table op, gives the partition in which the producer put each of 20 or more keys. Queries prune by keys only once they agree with the table's function.
	Samples map[string]int32 `json:"samples,omitzero"`
	// FromRows stands in for Samples. It says that the table's own function was applied to each segment's rows, as Pinot does.
	FromRows bool `json:"from_rows,omitempty"`
	// UnchangedSince refuses a replace if any data in its time range has changed after that version.
	UnchangedSince *uint64 `json:"unchanged_since,omitempty"`
	// Compaction, beside UnchangedSince, says that Add was made from the segments in Drop alone. Later adds to its time then need no IfVersion.
	Compaction bool `json:"compaction,omitempty"`
	// SwitchedOff, in a put, keeps the replicas in Offline off until a writer says otherwise, also ones that are still loading.
	SwitchedOff bool `json:"switched_off,omitempty"`
}

// Change is a list of ops that take effect together, as one version.
type Change struct {
	Ops []Op `json:"ops"`
	// ID makes a repeat return the first version and change nothing.
	ID string `json:"id,omitempty"`
	// Base is a version from before the ID was first sent, as from [Store.Base]. Every repeat must have the same one.
	// Nil beside an ID stands for 0, which the store takes only until its log is first trimmed or restored.
	Base *uint64 `json:"base,omitempty"`
	// IfVersion refuses the change if a segment it touches has changed since.
	IfVersion *uint64 `json:"if_version,omitempty"`
	// Force allows all that would be refused as needs_force, such as giving up a last copy.
	Force bool `json:"force,omitempty"`
	// Shrink allows only that a table shrinks sharply.
	Shrink bool `json:"shrink,omitempty"`
	// Background lists new replicas at once, offline until each has loaded. A replica
	// that goes online or offline by itself is then no change for IfVersion.
	Background bool `json:"background,omitempty"`
}

// SegmentRef names a segment.
type SegmentRef struct {
	Table string `json:"table"`
	Name  string `json:"segment"`
}

// LogLine is what one version changed. Remove applies before Put.
type LogLine struct {
	Version   uint64            `json:"version"`
	ID        string            `json:"id,omitempty"`
	Time      int64             `json:"time,omitempty"`
	Writer    string            `json:"writer,omitempty"`
	RequestID string            `json:"request_id,omitempty"`
	Remove    []SegmentRef      `json:"remove,omitempty"`
	Put       []Segment         `json:"put,omitempty"`
	Servers   map[string]State  `json:"servers,omitempty"`
	Addresses map[string]string `json:"addresses,omitempty"`
	// Settings has the whole new settings of each table whose settings changed.
	Settings map[string]map[string]string `json:"settings,omitempty"`
	// DroppedTables' segments are in Remove too.
	DroppedTables  []string `json:"dropped_tables,omitempty"`
	RetiredServers []string `json:"retired_servers,omitempty"`
}

// Server is one line of the server list.
type Server struct {
	Name     string `json:"server"`
	State    State  `json:"state"`
	Address  string `json:"address,omitempty"`
	External bool   `json:"external,omitempty"`
	Declared State  `json:"declared,omitempty"` // The operator's word, if not State.
	Unheard  bool   `json:"unheard,omitempty"`  // It takes queries, but the sequencer has lost it.
	Zone     string `json:"zone,omitempty"`
	Tier     string `json:"tier,omitempty"`
}
