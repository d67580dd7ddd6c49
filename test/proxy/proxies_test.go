package proxy_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

// ways are the paths from a client to the routers. The examples need TLS, and two routers.
var ways = []struct {
	name    string
	example bool
	open    func(testing.TB, *cluster.Cluster) (url string)
}{
	{"direct", false, func(_ testing.TB, c *cluster.Cluster) string { return c.Node("router:0").URL }},
	{"bare-nginx", false, bareNginx},
	{"nginx", true, func(t testing.TB, c *cluster.Cluster) string {
		config, address := example(t, c, "nginx.conf")
		return nginx(t, config, address)
	}},
	{"haproxy", true, haproxy},
}

func routerAddress(c *cluster.Cluster, i int) string {
	_, address, _ := strings.Cut(c.Nodes(cluster.Router)[i].URL, "://")
	return address
}

func spareAddress(t testing.TB, c *cluster.Cluster) string {
	address, err := c.SparePort()
	clustertest.Must(t, err)
	return address
}

// example returns a file of deploy/ with only its addresses and paths changed.
func example(t testing.TB, c *cluster.Cluster, name string) (config, address string) {
	read := func(path ...string) string {
		text, err := os.ReadFile(filepath.Join(path...))
		clustertest.Must(t, err)
		return string(text)
	}
	reader, address := filepath.Join(c.Manifest().Certs, "reader"), spareAddress(t, c)
	return strings.NewReplacer(
		"r1.example:7500", routerAddress(c, 0), "r2.example:7500", routerAddress(c, 1),
		"routers.example", "localhost", "127.0.0.1:8080", address,
		"/etc/tidemark/reader/both.pem", save(t, "both.pem", read(reader, "cert.pem")+read(reader, "key.pem")),
		"/etc/tidemark/reader", reader,
	).Replace(read("..", "..", "deploy", name)), address
}

// bareNginx is what someone would try first. It sends HTTP/1.0 with Host: tidemark.
func bareNginx(t testing.TB, c *cluster.Cluster) string {
	const config = `upstream tidemark { server %s; } server { listen %s; location / { proxy_pass http://tidemark; } }`
	address := spareAddress(t, c)
	return nginx(t, fmt.Sprintf(config, routerAddress(c, 0), address), address)
}

func nginx(t testing.TB, config, address string) string {
	main := "daemon off; master_process off; pid pid; events {} http { access_log off;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		main += kind + "_temp_path " + kind + ";\n"
	}
	return serve(t, address, "nginx", "-e", "stderr", "-p", t.TempDir(), "-c", save(t, "nginx.conf", main+config+"\n}\n"))
}

// haproxy returns once both routers have passed their probes. It serves before
// that, but takes a router out for a single probe that is late.
func haproxy(t testing.TB, c *cluster.Cluster) string {
	config, address := example(t, c, "haproxy.cfg")
	stats := spareAddress(t, c)
	config = "global\n maxconn 256\n nbthread 1\n" + config + "\nlisten stats\n bind " + stats + "\n stats uri /\n"
	url := serve(t, address, "haproxy", "-db", "-f", save(t, "haproxy.cfg", config))
	clustertest.Eventually(t, clustertest.Patience, func() error {
		response, err := http.Get("http://" + stats + "/;csv")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		rows, err := io.ReadAll(response.Body)
		if err == nil && len(fullyUp.FindAll(rows, -1)) != 2 {
			err = fmt.Errorf("not both routers are up:\n%s", rows)
		}
		return err
	})
	return url
}

// fullyUp matches a router's row in HAProxy's statistics. One that a single failure would take out has "UP 1/2".
var fullyUp = regexp.MustCompile(`(?m)^routers,r\d,.*,UP,.*L7OK,`)

// serve runs a proxy until the test ends, and waits until a router answers through it.
func serve(t testing.TB, address, program string, args ...string) string {
	need(t, program)
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.Stderr = t.Output()
	clustertest.Must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	url := "http://" + address
	clustertest.Eventually(t, clustertest.Patience, func() error { return answers(url + "/readyz") })
	return url
}

func answers(url string) error {
	response, err := http.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, response.Status)
	}
	return nil
}
