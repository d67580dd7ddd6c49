package lake

// The library's client is not used, since it brings Amazon's SDK and a query engine for these three requests.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/sql/source"
)

const catalogPatience = 30 * time.Second

// Catalog is a namespace of an Iceberg REST catalog, as a folder of tables, or else one of those.
type Catalog struct {
	*restClient
	namespace, table string
}

type restClient struct {
	base, warehouse, token string

	mu sync.Mutex
	// root is the URL under which the catalog has the warehouse, once it has said so.
	root string
}

// NewCatalog takes a URL, which may end in ?warehouse=NAME, and a namespace whose levels are joined by dots.
func NewCatalog(location, namespace, token string) (*Catalog, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || u.User != nil {
		return nil, errors.New("it must be a URL with no password, such as https://host/catalog?warehouse=NAME")
	}
	client := &restClient{warehouse: u.Query().Get("warehouse"), token: token}
	u.RawQuery, u.Fragment = "", ""
	client.base = strings.TrimRight(u.String(), "/")
	return &Catalog{restClient: client, namespace: namespace}, nil
}

// URI implements source.Folder. It only tells one table's source from another's.
func (c *Catalog) URI(name string) string {
	return c.base + "?warehouse=" + url.QueryEscape(c.warehouse) + "#" + c.namespace + "/" + c.table + name
}

// Sub implements source.Folder.
func (c *Catalog) Sub(name string) source.Folder { return &Catalog{c.restClient, c.namespace, name} }

// Parents implements source.Folder.
func (*Catalog) Parents() []source.Folder { return nil }

// Identity implements source.Folder.
func (*Catalog) Identity() (string, error) { return "", nil }

// Walk implements source.Folder.
func (*Catalog) Walk(context.Context) ([]source.Entry, error) {
	return nil, errors.New("a catalog has no files to list")
}

// Children implements source.Folder, with a subfolder for each table.
func (c *Catalog) Children(ctx context.Context) (tables []source.Entry, _ error) {
	for token, seen := "", map[string]bool{}; !seen[token]; {
		seen[token] = true
		var page struct {
			Identifiers []struct{ Name string }
			Next        string `json:"next-page-token"`
		}
		if err := c.ask(ctx, "?pageToken="+url.QueryEscape(token), &page); err != nil {
			return nil, err
		}
		for _, table := range page.Identifiers {
			tables = append(tables, source.Entry{Name: table.Name, Folder: true})
		}
		if token = page.Next; token == "" {
			return tables, nil
		}
	}
	return nil, errors.New("the catalog's pages of tables go round in a circle")
}

func (c *Catalog) head(ctx context.Context) (Commit, error) {
	var loaded struct {
		Location string `json:"metadata-location"`
		Metadata icebergState
	}
	if err := c.ask(ctx, "/"+url.PathEscape(c.table)+"?snapshots=refs", &loaded); err != nil {
		return Commit{}, err
	}
	uri, err := uriOf(loaded.Location)
	return Commit{URI: uri, stamp: loaded.Metadata.stamp()}, err
}

// ask gets what is below the namespace's tables.
func (c *Catalog) ask(ctx context.Context, below string, reply any) error {
	root, err := c.findRoot(ctx)
	if err != nil {
		return err
	}
	return c.get(ctx, root+"/namespaces/"+url.PathEscape(strings.ReplaceAll(c.namespace, ".", "\x1f"))+"/tables"+below, reply)
}

func (c *restClient) findRoot(ctx context.Context) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.root != "" {
		return c.root, nil
	}
	address := c.base + "/v1/config"
	if c.warehouse != "" {
		address += "?warehouse=" + url.QueryEscape(c.warehouse)
	}
	var config struct{ Defaults, Overrides struct{ Prefix *string } }
	if err := c.get(ctx, address, &config); err != nil {
		return "", err
	}
	c.root = c.base + "/v1"
	for _, prefix := range []*string{config.Defaults.Prefix, config.Overrides.Prefix} {
		if prefix != nil {
			c.root = strings.TrimRight(c.base+"/v1/"+*prefix, "/")
		}
	}
	return c.root, nil
}

func (c *restClient) get(ctx context.Context, address string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	text, err := readBounded(reply.Body)
	if err == nil && reply.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.300s", reply.Status, text)
	}
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil {
		return fmt.Errorf("the catalog's reply to %s: %w", address, err)
	}
	return nil
}
