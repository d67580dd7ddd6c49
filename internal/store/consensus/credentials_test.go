package consensus_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/store/consensus"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestEtcdRunsOnTheCredentialsThatItsMemberKeeps(t *testing.T) {
	for name, spoil := range map[string]func(files, renewed netx.Files){
		"half renewed": func(files, renewed netx.Files) { testkit.Check(os.Rename(renewed.Cert, files.Cert)) },
		"missing":      func(files, _ netx.Files) { testkit.Check(os.RemoveAll(filepath.Dir(files.CA))) },
		"saved with byte order marks": func(files, _ netx.Files) {
			for _, path := range []string{files.CA, files.Cert, files.Key} {
				testkit.Check(os.WriteFile(path, append([]byte("\uFEFF"), testkit.Must(os.ReadFile(path))...), 0o600))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			issue := func() string {
				certs := t.TempDir()
				testkit.Check(netx.WriteTrialCerts(certs, nil, time.Hour))
				return filepath.Join(certs, netx.Node.String())
			}
			dir := issue()
			s := newStore(t, 3, func(cfg *consensus.Config) {
				cfg.Network = testkit.Must(netx.New(t.Context(), netx.Config{TLSDir: dir}))
				cfg.Members, cfg.Peers = maps.Clone(cfg.Members), maps.Clone(cfg.Peers)
				for _, urls := range []map[string]string{cfg.Members, cfg.Peers} {
					for name, url := range urls {
						urls[name] = strings.Replace(url, "http:", "https:", 1)
					}
				}
			})
			s.write(0)
			spoil(netx.FilesIn(dir), netx.FilesIn(issue()))
			s.stop(1)
			s.start(1) // With the same network, as when a member stops etcd to compare logs.
			s.hasEverything(1)
		})
	}
}
