package sql

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tidemark/tidemark/internal/lab/cluster"
	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
	"github.com/tidemark/tidemark/internal/netx/ports"
	"github.com/tidemark/tidemark/internal/testkit"
)

const bucket, accessKey, secretKey, region = "lake", "made-up-key", "made-up-secret", "us-east-1"

// startS3 runs SeaweedFS on loopback, with one bucket.
func startS3(t *testing.T) *minio.Client {
	weed, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("it needs SeaweedFS's program, weed")
	}
	clustertest.SQLBinary(t)
	clustertest.Reserve(t)
	cmd := exec.Command(weed, "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=32",
		"-volume.minFreeSpace=200MiB", // By default it takes no write once 99% of the disk is used, however large that is.
		"-filer.localSocket=filer.sock", "-s3", "-s3.ip.bind=127.0.0.1", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0")
	var pool ports.Pool
	t.Cleanup(pool.Release)
	var port int
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		port = testkit.Must(pool.Take())
		cmd.Args = append(cmd.Args, fmt.Sprintf("-%s=%d", flag, port))
		node, _, _ := strings.Cut(flag, ".")
		socket := fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", node, port) // No flag moves it.
		t.Cleanup(func() { testkit.Check(os.RemoveAll(socket)) })
	}
	var log bytes.Buffer
	cmd.Dir, cmd.Stderr = t.TempDir(), &log
	identities := fmt.Sprintf(`{"identities":[{"name":"test","actions":["Admin"],"credentials":[{"accessKey":%q,"secretKey":%q}]}]}`, accessKey, secretKey)
	testkit.Check(os.WriteFile(filepath.Join(cmd.Dir, "s3.json"), []byte(identities), 0o600))
	testkit.Check(cmd.Start())
	t.Cleanup(func() {
		_, _ = cmd.Process.Kill(), cmd.Wait() // Being killed is how it ends.
		if t.Failed() {
			t.Logf("the S3 server's log ends:\n%s", log.Bytes()[max(0, log.Len()-2000):])
		}
	})
	s3 := testkit.Must(minio.New(ports.Loopback(port), &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region}))
	clustertest.Eventually(t, clustertest.Patience, func() error { return s3.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) })
	return s3
}

func TestATableFollowsABucket(t *testing.T) {
	t.Parallel()
	s3 := startS3(t)
	// meddle sees each request of the cluster's, and reports whether it has answered it.
	var meddle atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	forward := httputil.NewSingleHostReverseProxy(s3.EndpointURL())
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m := meddle.Load(); m == nil || !(*m)(w, r) {
			forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	s := sceneOnS3(t, proxy.URL, "--data", "s3://"+bucket+"/v1", "--time", "events=ts")
	env := s.env
	upload := func(key string, file []byte) {
		testkit.Must(s3.PutObject(t.Context(), bucket, "v1/"+key, bytes.NewReader(file), int64(len(file)), minio.PutObjectOptions{PartSize: 5 << 20}))
	}
	put := func(name string, day, rows int) {
		s.write(name, fmt.Sprintf("SELECT DATE '2024-03-01' + %d AS ts, i, md5(i::VARCHAR) AS text FROM range(%d) r(i)", day, rows))
		upload(name, s.bytes(name))
	}
	remove := func(name string) {
		s.remove(name)
		testkit.Check(s3.RemoveObject(t.Context(), bucket, "v1/"+name, minio.RemoveObjectOptions{}))
	}
	const first, inParts, last = "events/tenant=a+b é%2F&/a.parquet", "events/tenant=big/a.parquet", "events/tenant=z/a.parquet"
	const totals = "SELECT tenant, ts, count(*), sum(i) FROM events GROUP BY ALL"

	put(first, 0, 10)
	put(inParts, 1, 200_000)
	put(last, 2, 30)
	upload(last, withFooter(s.bytes(last), func(f *format.FileMetaData) { f.RowGroups[0].Columns[0].MetaData.Statistics = format.Statistics{} }))
	put("events2/a.parquet", 0, 1)
	s.sync("events")
	s.check(totals)
	s.checkReads(1, "FROM events WHERE ts = '2024-03-01'")

	t.Log("An object is overwritten, and again between the pass's reading and the servers'.")
	put(first, 3, 11)
	overwrite := sync.OnceFunc(func() { put(first, 3, 12) })
	meddle.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, first) && r.Header.Get("Range") == "" {
			overwrite()
		}
		return false
	}))
	if out := s.sync("events"); !strings.Contains(out, "200042 rows") {
		t.Errorf("got %s", out)
	}
	s.check(totals)

	t.Log("A listing fails on its second page.")
	for i := range 1000 {
		upload(fmt.Sprint("events/tenant=m/_marker", i), nil)
	}
	meddle.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		later := r.URL.Query().Has("continuation-token")
		if later {
			fmt.Fprint(w, "<ListBucketResult><Name>lake</Name>")
		}
		return later
	}))
	s.syncFails("listing failed")
	meddle.Store(nil)
	s.env = append(env[:len(env):len(env)], "AWS_SECRET_ACCESS_KEY=wrong")
	s.syncFails("signature")
	s.env = env
	s.sync()
	s.check(totals)

	for _, name := range []string{first, inParts, last, "events2/a.parquet"} {
		remove(name)
	}
	s.sync()
	s.exec("TRUNCATE events")
	if s.check(totals); len(s.lines("events2")) > 0 {
		t.Error("a table whose last object is gone keeps its segment")
	}
}

// sceneOnOneObject syncs table t from a server that gives its one object the same ETag, whatever is put there.
func sceneOnOneObject(t *testing.T, etag string) (_ *scene, put func(rows string, at time.Time)) {
	type state struct {
		bytes   []byte
		written time.Time
	}
	var object atomic.Pointer[state]
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch query, now := r.URL.Query(), object.Load(); {
		case query.Get("prefix") == "t/":
			fmt.Fprintf(w, "<ListBucketResult><Contents><Key>t/a.parquet</Key><Size>%d</Size><ETag>%s</ETag><LastModified>%s</LastModified></Contents></ListBucketResult>",
				len(now.bytes), etag, now.written.UTC().Format(time.RFC3339))
		case query.Has("list-type"):
			fmt.Fprint(w, "<ListBucketResult/>")
		default:
			w.Header().Set("ETag", etag)
			http.ServeContent(w, r, "", now.written, bytes.NewReader(now.bytes))
		}
	}))
	t.Cleanup(mock.Close)
	s := sceneOnS3(t, mock.URL, "--data", "s3://"+bucket+"/t", "--table", "t")
	return s, func(rows string, at time.Time) {
		s.write("t/a.parquet", rows)
		object.Store(&state{s.bytes("t/a.parquet"), at})
	}
}

func TestAnObjectWithAPlaceholderForAnETagIsNamedByItsBytes(t *testing.T) {
	t.Parallel()
	s, put := sceneOnOneObject(t, `"00000000000000000000000000000000-1"`)
	for n := range 2 {
		put(fmt.Sprint("SELECT ", n, " AS n"), time.Unix(1, 0))
		s.sync("t")
		s.check("FROM t")
	}
}

func TestAnObjectThatIsOverwrittenUnderItsETagIsLoadedAgain(t *testing.T) {
	t.Parallel()
	s, put := sceneOnOneObject(t, `"stale"`)
	for n := range int64(3) {
		put(fmt.Sprint("SELECT ", n, " AS n"), time.Unix(1+n, 0))
		s.sync("t")
		s.check("FROM t")
	}
}

func TestAnObjectWithNoETagIsNamedByItsBytes(t *testing.T) {
	t.Parallel()
	s, put := sceneOnOneObject(t, "")
	put("SELECT 1 AS n", time.Unix(1, 0))
	s.sync("t")
	s.check("FROM t")
}

func TestAnOverwriteBetweenSyncsShowsThoughItKeepsItsETagSizeAndDate(t *testing.T) {
	t.Parallel()
	s, put := sceneOnOneObject(t, `"stale"`)
	for _, rows := range []string{"SELECT 1 AS n", "SELECT 2 AS n"} {
		put(rows, time.Unix(1, 0))
		s.sync("t")
		s.check("FROM t")
	}
}

func TestAnOverwriteThatKeepsItsFooterTooShowsByItsDateOrWhenItIsReadWhole(t *testing.T) {
	t.Parallel()
	s, put := sceneOnOneObject(t, `"stale"`)
	var footer []byte
	overwrite := func(middle int, at int64) {
		put(fmt.Sprintf("SELECT unnest([1, %d, 9]) AS n", middle), time.Unix(at, 0))
		file := s.bytes("t/a.parquet")
		start, _ := footerOf(file)
		if footer != nil && !bytes.Equal(footer, file[start:]) {
			t.Fatal("the footers differ")
		}
		footer = file[start:]
		s.sync("t")
		s.check("FROM t")
	}
	overwrite(2, 5)
	overwrite(3, 4)
	usual := s.flags
	s.flags = append(s.flags, "--read-whole")
	overwrite(4, 4)
	t.Log("An object that was once read whole stays so.")
	s.flags = usual
	overwrite(5, 4)
}

func envForS3(url string) []string {
	return []string{"AWS_ENDPOINT_URL_S3=" + url, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_SESSION_TOKEN=", "AWS_REGION=" + region}
}

func sceneOnS3(t *testing.T, url string, flags ...string) *scene {
	env := envForS3(url)
	s := sceneOn(t, cluster.Options{Nodes: map[string]cluster.NodeOptions{"server": {Env: env}}})
	s.env, s.flags = env, flags
	return s
}
