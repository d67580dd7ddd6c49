package kube

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const requestTimeout = 10 * time.Second

// The API groups.
const core, apps = "/api/v1", "/apis/apps/v1"

var (
	errAbsent = errors.New("it does not exist")
	errRaced  = errors.New("someone else wrote it first")
)

// apiServer makes the few calls that this package needs. client-go would double the program's size for them.
type apiServer struct {
	http                  *http.Client
	url, namespace, token string
}

// connect reads a service account's folder: its token, ca.crt and namespace.
func connect(api, account string) (*apiServer, error) {
	files := map[string]string{}
	for _, name := range []string{"token", "ca.crt", "namespace"} {
		text, err := os.ReadFile(filepath.Join(account, name))
		if err != nil {
			return nil, err
		}
		files[name] = strings.TrimSpace(string(text))
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(files["ca.crt"])) {
		return nil, fmt.Errorf("%s has no certificate", filepath.Join(account, "ca.crt"))
	}
	if !strings.HasPrefix(api, "https://") {
		return nil, fmt.Errorf("the API server's URL %q must begin with https://", api)
	}
	return &apiServer{
		http:      &http.Client{Timeout: requestTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
		url:       strings.TrimSuffix(api, "/"),
		namespace: url.PathEscape(files["namespace"]),
		token:     files["token"],
	}, nil
}

// call acts on a resource in the namespace, such as "pods/name", of a group such as [core].
// Either of send and into may be nil.
func (c *apiServer) call(ctx context.Context, method, group, resource string, send, into any) error {
	var body bytes.Buffer
	if send != nil {
		if err := json.NewEncoder(&body).Encode(send); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.url+group+"/namespaces/"+c.namespace+"/"+resource, &body)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	reply, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	switch reply.StatusCode {
	case http.StatusOK, http.StatusCreated, http.StatusAccepted:
		if into == nil {
			return nil
		}
		return json.NewDecoder(reply.Body).Decode(into)
	case http.StatusNotFound:
		return errAbsent
	case http.StatusConflict:
		return errRaced
	}
	text, _ := io.ReadAll(io.LimitReader(reply.Body, 1024))
	return fmt.Errorf("%s: %s", reply.Status, bytes.TrimSpace(text))
}
