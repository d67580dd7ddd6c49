package netx

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// rereadEvery is how often, at most, the credentials are compared with their files.
const rereadEvery = time.Second

// credentials follow a --tls-dir folder, so that certificates are renewed with no restart.
//
// The files are read again when a connection or a scrape needs them, and judged by
// their bytes. That works however they are replaced: in place, by a rename, or by
// the swap of a link with which Kubernetes updates a secret.
type credentials struct {
	files   Files
	current atomic.Pointer[loaded]
	failing atomic.Bool

	rereading sync.Mutex
	readAt    time.Time // guarded by rereading
}

type loaded struct {
	pem    [3][]byte // of the authority, the certificate and the key
	config *tls.Config
	expiry time.Time
}

func openCredentials(files Files) (*credentials, error) {
	c := &credentials{files: files, readAt: time.Now()}
	return c, c.read()
}

// get returns the newest credentials that were usable.
func (c *credentials) get() *loaded {
	// While one caller waits for the disk, the others go on with what there is.
	if c.rereading.TryLock() {
		defer c.rereading.Unlock()
		if time.Since(c.readAt) >= rereadEvery {
			c.readAt = time.Now()
			c.reread()
		}
	}
	return c.current.Load()
}

func (c *credentials) reread() {
	before := c.current.Load()
	err := c.read()
	wasFailing := c.failing.Swap(err != nil)
	switch after := c.current.Load(); {
	case err != nil && !wasFailing:
		// A renewal that is half written looks like this too, and mends itself.
		slog.Warn("keeping the TLS credentials in use: those on disk cannot be loaded", "error", err)
	case after != before:
		slog.Info("loaded new TLS credentials", "expiry", after.expiry)
	}
}

func (c *credentials) read() (err error) {
	next := new(loaded)
	for i, path := range []string{c.files.CA, c.files.Cert, c.files.Key} {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		next.pem[i] = bytes.TrimPrefix(text, []byte("\uFEFF")) // A byte order mark would hide the first block.
	}
	if old := c.current.Load(); old != nil && slices.EqualFunc(old.pem[:], next.pem[:], bytes.Equal) {
		return nil
	}
	cert, err := tls.X509KeyPair(next.pem[1], next.pem[2])
	if err != nil {
		return fmt.Errorf("load %s and %s: %w", c.files.Cert, c.files.Key, err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(next.pem[0]) {
		return fmt.Errorf("%s holds no PEM certificate", c.files.CA)
	}
	next.expiry = expiryOf(cert, pool)
	next.config = &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{cert},
		RootCAs:      pool,
		ClientCAs:    pool,
		// Health probes have no certificate; Allow demands one everywhere else.
		ClientAuth: tls.VerifyClientCertIfGiven,
	}
	c.current.Store(next)
	return nil
}

// expiryOf returns when cert stops being accepted, which is earlier than its own
// end if an authority above it ends first.
func expiryOf(cert tls.Certificate, roots *x509.CertPool) time.Time {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, der := range cert.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(der); err == nil {
			options.Intermediates.AddCert(intermediate)
		}
	}
	chains, err := cert.Leaf.Verify(options)
	if err != nil {
		return cert.Leaf.NotAfter // It has expired, or its authority is one that only others hold.
	}
	var latest time.Time
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(latest) {
			latest = first.NotAfter
		}
	}
	return latest
}

// TLS returns a copy of the TLS settings for both ends as they are now, or nil without TLS.
func (n *Network) TLS() *tls.Config {
	if n.tls == nil {
		return nil
	}
	return n.credentials.get().config.Clone()
}

// ClientTLS is TLS for a library that keeps its settings and dials by itself. Its
// certificate follows renewals, but its authorities stay as they are now.
func (n *Network) ClientTLS() *tls.Config {
	cfg := n.TLS()
	if cfg != nil {
		cfg.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &n.credentials.get().config.Certificates[0], nil
		}
	}
	return cfg
}

// Authorities returns, as PEM, the authorities of [Network.TLS], which must be on.
func (n *Network) Authorities() []byte { return slices.Clone(n.credentials.get().pem[0]) }

// TLSState describes the credentials in use.
type TLSState struct {
	Expiry time.Time
	// ReloadFailing is set while the files hold something that cannot replace them.
	ReloadFailing bool
}

// TLSState reports false without TLS.
func (n *Network) TLSState() (TLSState, bool) {
	if n.tls == nil {
		return TLSState{}, false
	}
	expiry := n.credentials.get().expiry
	return TLSState{Expiry: expiry, ReloadFailing: n.credentials.failing.Load()}, true
}
