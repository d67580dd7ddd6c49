package pinot

import (
	"encoding/json"
	"errors"
	"io"
	"strings"
)

// Configs holds tables' configs, by the table's name with its type. The zero value is empty.
type Configs struct{ tables map[string]tableConfig }

// tableConfig is the part of a table's config that routing depends on.
type tableConfig struct {
	TableName, TableType string
	TableIndexConfig     struct {
		SegmentPartitionConfig struct{ ColumnPartitionMap map[string]columnConfig }
	}
	Routing struct {
		SegmentPrunerTypes      []string
		RoutingTableBuilderName string
	}
	UpsertConfig *struct{ Mode string }
	DedupConfig  *struct{ DedupEnabled *bool }
}

// columnConfig is how a column is partitioned, in a table's config or a segment's metadata.
type columnConfig struct {
	FunctionName   string
	FunctionConfig map[string]any
}

// needsWholePartitions reports whether rows with one key replace each other, as in an
// upsert or dedup table. Only a server with a whole partition knows which rows count.
func (c tableConfig) needsWholePartitions() bool {
	dedups := c.DedupConfig != nil && (c.DedupConfig.DedupEnabled == nil || *c.DedupConfig.DedupEnabled)
	return c.upserts() || dedups
}

func (c tableConfig) upserts() bool {
	return c.UpsertConfig != nil && !strings.EqualFold(c.UpsertConfig.Mode, "NONE")
}

// Read adds the configs in r: a reply of /tables/{table}, or one config as it was posted.
func (c *Configs) Read(r io.Reader) error {
	if c.tables == nil {
		c.tables = map[string]tableConfig{}
	}
	d := newDecoder(r)
	return d.documents(func() error {
		fields := map[string]json.RawMessage{}
		err := d.document(func(key string) error {
			raw, err := d.RawAppend(nil)
			fields[key] = json.RawMessage(raw)
			return err
		})
		if err != nil {
			return err
		}
		var reply struct {
			tableConfig
			Offline, Realtime tableConfig
		}
		whole, _ := json.Marshal(fields) // Each field was read as JSON.
		if err := decodeExactly(string(whole), &reply); err != nil {
			return err
		}
		found := false
		for _, t := range []tableConfig{reply.tableConfig, reply.Offline, reply.Realtime} {
			if t.TableName != "" && t.TableType != "" {
				c.tables[rawName(t.TableName)+"_"+strings.ToUpper(t.TableType)], found = t, true
			}
		}
		if !found {
			return errors.New(`not a table's config: it has no "tableName" and "tableType"`)
		}
		return nil
	})
}

// decodeExactly keeps each number's digits.
func decodeExactly(text string, into any) error {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode(into)
}

func configRequest(table string) string { return "/tables/" + rawName(table) }
