package project

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tidemark/tidemark"

// unwanted are prefixes of what only the store, the command or a benchmark needs.
var unwanted = []string{
	"go.etcd.io/", "google.golang.org/grpc", "go.uber.org/zap", "go.opentelemetry.io/otel/sdk", "github.com/spf13/",
	"github.com/HdrHistogram/", "github.com/valyala/fasthttp", "github.com/hashicorp/go-immutable-radix", "github.com/benbjohnson/immutable",
	module + "/internal/store", module + "/internal/lab", "testing",
}

func goList(t *testing.T, args ...string) []string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "go", append([]string{"list"}, args...)...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Fields(string(out))
}

func TestPublicPackagesCompileInNeitherEtcdNorBenchmarkLibraries(t *testing.T) {
	public := slices.DeleteFunc(goList(t, module+"/..."), func(path string) bool {
		return strings.Contains(path, "/internal/") || strings.Contains(path, "/cmd/") || strings.Contains(path, "/test/")
	})
	if !slices.Contains(public, module+"/router") {
		t.Fatalf("the public packages are %q", public)
	}
	for _, path := range public {
		for _, dependency := range goList(t, "-deps", path) {
			if slices.ContainsFunc(unwanted, func(prefix string) bool { return strings.HasPrefix(dependency, prefix) }) {
				t.Errorf("%s brings in %s", path, dependency)
			}
		}
	}
}

func TestTidemarkItselfHasNoSQLAndNoCgo(t *testing.T) {
	t.Setenv("CGO_ENABLED", "1")
	foreign := func(program string) []string {
		withCgo := goList(t, "-deps", "-f", "{{if and .CgoFiles (not .Standard)}}{{.ImportPath}}{{end}}", program)
		return append(withCgo, slices.DeleteFunc(goList(t, "-deps", program), func(path string) bool {
			return !strings.HasPrefix(path, module+"/internal/sql") && !strings.Contains(path, "duckdb") && !strings.Contains(path, "franz-go")
		})...)
	}
	if found := foreign(module + "/cmd/tidemark"); len(found) > 0 {
		t.Errorf("tidemark brings in %q", found)
	}
	if len(foreign(module+"/cmd/tidemark-sql")) == 0 {
		t.Error("the check finds nothing in tidemark-sql either")
	}
}
