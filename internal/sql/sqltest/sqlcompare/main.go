// Command sqlcompare runs statements on a gateway, and on one plain DuckDB over the same folder. It fails if an answer is wrong.
//
//	sqlcompare GATEWAY_URL DATA_FOLDER STATEMENT_FILE...
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/sql/duck"
	"github.com/tidemark/tidemark/internal/sql/sqltest"
	"github.com/tidemark/tidemark/internal/sql/syntax"
)

func main() {
	if len(os.Args) < 4 {
		fmt.Fprintln(os.Stderr, "usage: sqlcompare GATEWAY_URL DATA_FOLDER STATEMENT_FILE...")
		os.Exit(2)
	}
	if err := run(context.Background(), os.Args[1], os.Args[2], os.Args[3:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, gateway, data string, files []string) error {
	db, err := duck.Open(duck.Config{Memory: 8 << 30, Dir: data})
	if err != nil {
		return err
	}
	defer db.Close()
	if err := defineTables(ctx, db, data); err != nil {
		return err
	}
	counts := map[string]int{}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		sql, began := strings.TrimRight(string(text), "; \t\r\n"), time.Now()
		want, err := sqltest.Plain(ctx, db, sqltest.Query{SQL: sql})
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		plain, verdict := time.Since(began), "right"
		got, why, err := ask(gateway, sql)
		split := time.Since(began) - plain
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		ordered, err := isOrdered(ctx, db, sql)
		if why == "" && err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		if why != "" {
			verdict = "refused"
		} else if err := sqltest.Compare(got, want, ordered); err != nil {
			verdict, why = "wrong", err.Error()
		}
		counts[verdict]++
		fmt.Printf("%-24s %-8s %7d rows %6d ms, plain %6d ms  %s\n", filepath.Base(file), verdict, len(want.Rows), split.Milliseconds(), plain.Milliseconds(), why)
	}
	fmt.Printf("%d right, %d refused, %d wrong\n", counts["right"], counts["refused"], counts["wrong"])
	if counts["wrong"] > 0 {
		return errors.New("some answers are wrong")
	}
	return nil
}

// isOrdered looks for the statement's own ORDER BY. That of a window or a subquery leaves the rows in any order.
func isOrdered(ctx context.Context, db *duck.DB, sql string) (bool, error) {
	conn, err := db.Connect()
	if err != nil {
		return false, err
	}
	defer conn.Close()
	query, err := syntax.Parse(ctx, conn, sql)
	return slices.ContainsFunc(query.Children("modifiers"), func(n syntax.Node) bool { return n.Type() == "ORDER_MODIFIER" }), err
}

// defineTables makes a view of each subfolder.
func defineTables(ctx context.Context, db *duck.DB, data string) error {
	conn, err := db.Connect()
	if err != nil {
		return err
	}
	defer conn.Close()
	folders, err := os.ReadDir(data)
	for _, folder := range folders {
		files := duck.Text(filepath.Join(data, folder.Name(), "**", "*.parquet"))
		err = errors.Join(err, conn.Exec(ctx, "CREATE VIEW "+duck.Name(folder.Name())+" AS FROM read_parquet("+files+", union_by_name = true)"))
	}
	return err
}

// ask returns an answer, or else why it was refused.
func ask(gateway, sql string) (answer sqltest.Answer, refusal string, err error) {
	body, _ := json.Marshal(map[string]string{"sql": sql}) // Strings cannot fail.
	response, err := http.Post(gateway+"/v1/sql", "application/json", bytes.NewReader(body))
	if err != nil {
		return answer, "", err
	}
	defer response.Body.Close()
	var reply struct {
		Status, Reason, Error string
		Columns, Types        []string
		Rows                  [][]json.RawMessage
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil || reply.Status != "complete" {
		return answer, reply.Reason + ": " + reply.Error, err
	}
	for i, name := range reply.Columns {
		answer.Columns = append(answer.Columns, duck.Column{Name: name, Type: reply.Types[i]})
	}
	for _, row := range reply.Rows {
		texts := make([]string, len(row))
		for i, value := range row {
			texts[i] = sqltest.Null // Decoding a null leaves it so.
			if json.Unmarshal(value, &texts[i]) != nil {
				texts[i] = string(value)
			}
		}
		answer.Rows = append(answer.Rows, texts)
	}
	return answer, "", nil
}
