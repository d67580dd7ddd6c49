package helm

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx"
	"github.com/tidemark/tidemark/internal/testkit"
)

const (
	patience  = clustertest.Patience
	chart     = "../../deploy/helm/tidemark"
	namespace = "trial"
	release   = "tm"
	core      = "/api/v1/namespaces/" + namespace
)

var must = clustertest.Must

// control is a Kubernetes control plane.
type control struct {
	t   *testing.T
	dir string
	// subnet begins loopback addresses that no other test uses. Each pod has one, and keeps its ports.
	subnet     string
	url, token string
	http       *http.Client // It trusts the certificates in dir, and has the node's.
	anonymous  *http.Client // It has none, as a kubelet's probes have none.
}

func (c *control) path(names ...string) string {
	return filepath.Join(append([]string{c.dir}, names...)...)
}

func (c *control) address(n int) string { return fmt.Sprint(c.subnet, n) }

func startControl(t *testing.T) *control {
	for _, program := range []string{"helm", "kube-apiserver", "kube-controller-manager"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(program, "is not on PATH")
		}
	}
	clustertest.Binary(t)
	clustertest.Reserve(t)
	// No other test has this port, so none has the subnet that is named after it.
	claim := netip.MustParseAddrPort(testkit.Address(t)).Port()
	c := &control{t: t, dir: clustertest.Dir(t), token: rand.Text(), subnet: fmt.Sprintf("127.%d.%d.", claim>>8, claim&0xff)}
	c.url = "https://" + c.address(1) + ":6443"
	var hosts []string
	for n := range 60 {
		hosts = append(hosts, c.address(n))
	}
	must(t, netx.WriteTrialCerts(c.path("certs"), hosts, time.Hour))
	network, err := netx.New(t.Context(), netx.Config{TLSDir: c.path("certs/node")})
	must(t, err)
	c.http = network.HTTPClient(netx.Stores)

	files, roots := netx.FilesIn(c.path("certs/node")), x509.NewCertPool()
	roots.AppendCertsFromPEM(c.read(files.CA))
	c.anonymous = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	c.write("tokens", c.token+",admin,admin,system:masters\n")
	c.write("kubeconfig", fmt.Sprintf(`{apiVersion: v1, kind: Config, current-context: c, contexts: [{name: c, context: {cluster: c, user: u}}],
		clusters: [{name: c, cluster: {server: %q, certificate-authority: %q}}], users: [{name: u, user: {token: %q}}]}`, c.url, files.CA, c.token))
	c.daemon("kube-apiserver", "--etcd-servers="+c.startEtcd(), "--bind-address="+c.address(1), "--advertise-address="+c.address(1),
		"--endpoint-reconciler-type=none", "--tls-cert-file="+files.Cert, "--tls-private-key-file="+files.Key,
		"--token-auth-file="+c.path("tokens"), "--authorization-mode=RBAC", "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-issuer="+c.url, "--service-account-key-file="+files.Cert, "--service-account-signing-key-file="+files.Key)
	clustertest.Eventually(t, patience, func() error { return c.call(http.MethodGet, "/readyz", nil, nil) })
	c.daemon("kube-controller-manager", "--kubeconfig="+c.path("kubeconfig"), "--secure-port=0", "--leader-elect=false", "--root-ca-file="+files.CA,
		"--controllers=statefulset,deployment,replicaset,disruption,garbagecollector,serviceaccount,root-ca-cert-publisher,pvc-protection")

	// The API server refuses any pod that falls short of the strictest standard.
	labels := object{"pod-security.kubernetes.io/enforce": "restricted"}
	must(t, c.call(http.MethodPost, "/api/v1/namespaces", object{"metadata": object{"name": namespace, "labels": labels}}, nil))
	for _, role := range []string{"node", "writer"} {
		own := netx.FilesIn(c.path("certs", role))
		secret := object{"ca.crt": c.read(own.CA), "tls.crt": c.read(own.Cert), "tls.key": c.read(own.Key)}
		must(t, c.call(http.MethodPost, core+"/secrets", object{"metadata": object{"name": role}, "data": secret}, nil))
	}
	return c
}

func (c *control) startEtcd() string {
	cfg := embed.NewConfig()
	cfg.Dir, cfg.UnsafeNoFsync, cfg.ZapLoggerBuilder = c.path("data/etcd"), true, embed.NewZapLoggerBuilder(zap.NewNop())
	cfg.ListenClientUrls = []url.URL{{Scheme: "http", Host: testkit.Address(c.t)}}
	cfg.ListenPeerUrls = []url.URL{{Scheme: "http", Host: testkit.Address(c.t)}}
	cfg.AdvertiseClientUrls, cfg.AdvertisePeerUrls = cfg.ListenClientUrls, cfg.ListenPeerUrls
	cfg.InitialCluster = cfg.InitialClusterFromName(cfg.Name)
	etcd, err := embed.StartEtcd(cfg)
	must(c.t, err)
	c.t.Cleanup(etcd.Close)
	return cfg.ListenClientUrls[0].String()
}

func (c *control) write(name, content string) {
	must(c.t, os.WriteFile(c.path(name), []byte(content), 0o600))
}

func (c *control) read(path string) []byte {
	content, err := os.ReadFile(path)
	must(c.t, err)
	return content
}

func (c *control) openLog(name string) (*os.File, error) {
	if err := os.MkdirAll(c.path("logs"), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(c.path("logs", name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
}

// daemon runs a program until the test ends.
func (c *control) daemon(program string, args ...string) {
	log, err := c.openLog(filepath.Base(program))
	must(c.t, err)
	defer log.Close()
	cmd := exec.CommandContext(c.t.Context(), program, args...)
	cmd.Stdout, cmd.Stderr = log, log
	must(c.t, cmd.Start())
	c.t.Cleanup(func() { _ = cmd.Wait() })
}

type object = map[string]any

// call asks the API server, as its administrator.
func (c *control) call(method, path string, send, into any) error {
	var body bytes.Buffer
	if send != nil {
		if err := json.NewEncoder(&body).Encode(send); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.url+path, &body)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	reply, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if reply.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s: %s", method, path, reply.Status, text)
	}
	if err != nil || into == nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func (c *control) tryHelm(args ...string) (string, error) {
	cmd := exec.CommandContext(c.t.Context(), "helm", append(args, "--kubeconfig="+c.path("kubeconfig"), "--namespace="+namespace)...)
	cmd.Env = []string{"HOME=" + c.dir}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// helm must succeed, with no warning from the API server, such as of a field that it does not know.
func (c *control) helm(args ...string) {
	c.t.Helper()
	if out, err := c.tryHelm(args...); err != nil || strings.Contains(strings.ToLower(out), "warning") {
		c.t.Fatalf("helm %q: %v\n%s", args, err, out)
	}
}
