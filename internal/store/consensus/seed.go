package consensus

import (
	"encoding/json"
	"net/http"
)

// This file finds the seeds that a new one would replace. One that was
// rolled forward from a router may be the last copy of some changes.

const (
	seedPath   = "/tidemark/v1/seed"
	detailPath = "/detail" // Below seedPath.
)

// EarlierSeed is what [Offline.Seed] was given, for an epoch that has not begun.
type EarlierSeed struct {
	Member string // Whose folder has it.
	// The content is at Path if that folder is this one, and otherwise at URL.
	Path, URL string
	// DetailURL gives another member's [SeedDetail], as JSON.
	DetailURL string
	FirstID   uint64
	SeedSource
}

// OwnSeed returns this folder's seed.
func (o *Offline) OwnSeed() (_ EarlierSeed, found bool) {
	seed := o.folder.read().Seed
	if seed == nil {
		return EarlierSeed{}, false
	}
	return EarlierSeed{Member: o.Name, Path: o.folder.path(seedFile), FirstID: seed.FirstID, SeedSource: seed.SeedSource}, true
}

// OthersSeeds returns those of the members that were waiting when they were last asked, each without its [SeedDetail].
func (o *Offline) OthersSeeds() []EarlierSeed { return o.othersSeeds }

func seedsOf(others []report, peers map[string]string) (seeds []EarlierSeed) {
	for _, r := range others {
		if r.State == waiting && r.Seed != nil {
			url := peers[r.Name] + seedPath
			seeds = append(seeds, EarlierSeed{Member: r.Name, URL: url, DetailURL: url + detailPath, FirstID: r.Seed.FirstID, SeedSource: r.Seed.SeedSource})
		}
	}
	return seeds
}

func (m *Member) serveSeed(w http.ResponseWriter, r *http.Request) {
	http.ServeFile(w, r, m.folder.path(seedFile))
}

// brief returns the record without its detail. It may be nil.
func (s *seedRecord) brief() *seedRecord {
	if s == nil {
		return nil
	}
	brief := *s
	brief.SeedDetail = SeedDetail{}
	return &brief
}

func (m *Member) serveSeedDetail(w http.ResponseWriter, r *http.Request) {
	seed := m.folder.read().Seed
	if seed == nil {
		http.NotFound(w, r)
		return
	}
	_ = json.NewEncoder(w).Encode(seed.SeedDetail) // The caller sees a reply that is cut short.
}
