package cli

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidemark/tidemark/internal/lab/cluster/clustertest"
)

var screenshots = flag.String("screenshots", "", "folder in which to keep pictures of the status page")

// tab is a page in a real browser.
type tab struct {
	t   *testing.T
	ctx context.Context
}

// browser returns a function that opens a page, or skips the test if there is no browser.
func browser(t *testing.T) func(url string, more ...chromedp.ExecAllocatorOption) tab {
	var path string
	for _, name := range []string{"google-chrome", "chromium-browser", "chromium"} {
		if found, err := exec.LookPath(name); err == nil {
			path = found
		}
	}
	if path == "" {
		t.Skip("Chromium is not on PATH")
	}
	return func(url string, more ...chromedp.ExecAllocatorOption) tab {
		options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
			chromedp.WindowSize(1200, 900), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
			chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
		if os.Geteuid() == 0 {
			options = append(options, chromedp.NoSandbox)
		}
		ctx, stop := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
		t.Cleanup(stop)
		ctx, _ = chromedp.NewContext(ctx)
		t.Cleanup(func() { _ = chromedp.Cancel(ctx) }) // A browser that is killed leaves its socket behind.
		must(t, chromedp.Do(ctx, chromedp.Navigate(url)))
		return tab{t, ctx}
	}
}

func evaluate[T any](b tab, script string) T {
	b.t.Helper()
	out, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise))
	must(b.t, err)
	return out
}

// shows waits until the element's visible text has want in it.
func (b tab) shows(selector, want string) {
	b.t.Helper()
	clustertest.Eventually(b.t, patience, func() error {
		text := evaluate[string](b, fmt.Sprintf(`(e => e?.checkVisibility() ? e.innerText : "(hidden)")(document.querySelector(%q))`, selector))
		if text = strings.Join(strings.Fields(text), " "); !strings.Contains(text, want) {
			return fmt.Errorf("%s shows %q, not %q", selector, text, want)
		}
		return nil
	})
}

func (b tab) screenshot(name string) {
	if *screenshots != "" {
		png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		must(b.t, err)
		must(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), png, 0o600))
	}
}

// holds waits until a script gives true.
func (b tab) holds(what, script string) {
	b.t.Helper()
	until(b.t, what, func() bool { return evaluate[bool](b, script) })
}

// search types over what is in the search box.
func (b tab) search(text string) {
	b.t.Helper()
	evaluate[bool](b, `document.querySelector("#search").select(), true`)
	must(b.t, chromedp.Do(b.ctx, chromedp.SendKeys("#search", text)))
}

func (b tab) texts(selector string) []string {
	b.t.Helper()
	return evaluate[[]string](b, fmt.Sprintf(`[...document.querySelectorAll(%q)].map(e => e.innerText)`, selector))
}

// inSight waits until all of an element is on the screen, with no scrolling.
func (b tab) inSight(selector string) {
	b.t.Helper()
	b.holds(selector+" is in sight", fmt.Sprintf(`(r => r.height > 0 && r.top >= 0 && r.bottom <= innerHeight && r.right <= innerWidth)(document.querySelector(%q).getBoundingClientRect())`, selector))
}

// withCertificate gives the browser a home of its own that trusts the cluster's authority. If role is
// not empty it also has that certificate, imported as the manual says, and chosen for the URL.
func withCertificate(t *testing.T, certs, role, url string) []chromedp.ExecAllocatorOption {
	home := t.TempDir()
	run := func(name string, args ...string) {
		if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", name, err, out)
		}
	}
	database, profile := filepath.Join(home, ".pki/nssdb"), filepath.Join(home, "profile")
	must(t, os.MkdirAll(database, 0o700))
	must(t, os.MkdirAll(filepath.Join(profile, "Default"), 0o700))
	run("certutil", "-d", "sql:"+database, "-N", "--empty-password")
	run("certutil", "-d", "sql:"+database, "-A", "-n", "authority", "-t", "C,,", "-i", filepath.Join(certs, "reader/ca.pem"))
	if role != "" {
		bundle := filepath.Join(home, "reader.p12")
		run("openssl", "pkcs12", "-export", "-in", filepath.Join(certs, role, "cert.pem"), "-inkey", filepath.Join(certs, role, "key.pem"), "-out", bundle, "-passout", "pass:test")
		run("pk12util", "-d", "sql:"+database, "-i", bundle, "-W", "test")
	}
	// This stands for the person who would pick the certificate in a dialog.
	choice := fmt.Sprintf(`{"profile":{"content_settings":{"exceptions":{"auto_select_certificate":{"%s,*":{"setting":{"filters":[{}]}}}}}}}`, url)
	must(t, os.WriteFile(filepath.Join(profile, "Default/Preferences"), []byte(choice), 0o600))
	return []chromedp.ExecAllocatorOption{chromedp.UserDataDir(profile), chromedp.Env("HOME=" + home)}
}
