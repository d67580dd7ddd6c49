package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/sql/order"
	"github.com/tidemark/tidemark/internal/sql/tenant"
)

func newTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token --key FILE --client NAME --table TABLE[:COLUMN=VALUE]...",
		Short: "Print a signed token for a SQL client, for trials",
		Long: "Print a signed token for a SQL client, for trials.\n\n" +
			"If FILE does not exist, a signing key is made there. Give FILE.pub to gateways, as --token-keys.",
		Example: "  tidemark-sql token --key trial.key --client acme --table events:tenant=acme --table countries",
		Args:    cobra.NoArgs,
	}
	var grant tenant.Grant
	flags := cmd.Flags()
	keyFile := flags.String("key", "", "file of the signing key")
	flags.StringVar(&grant.Client, "client", "", "the client's name, for quotas and fair shares")
	flags.StringVar((*string)(&grant.Priority), "priority", "normal", "low, normal or high")
	tables := flags.StringArray("table", nil, "a table to show, or * for all others; with :COLUMN=VALUE, only such rows; may repeat")
	validFor := flags.Duration("valid-for", time.Hour, "time until the token expires")
	audience := flags.String("token-audience", tenant.DefaultAudience, "the gateways' --token-audience")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *keyFile == "" || grant.Client == "" || len(*tables) == 0 {
			return errors.New("give --key, --client and at least one --table")
		}
		if grant.Tables, err = parseTables(*tables); err != nil {
			return err
		}
		grant.Expiry = time.Now().Add(*validFor)
		key, err := tenant.TrialKey(*keyFile)
		if err != nil {
			return err
		}
		token, err := tenant.Sign(key, *audience, &grant)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), token)
		}
		return err
	}
	return cmd
}

func parseTables(flags []string) (map[string]order.Filter, error) {
	tables := map[string]order.Filter{}
	for _, flag := range flags {
		table, condition, filtered := strings.Cut(flag, ":")
		column, value, whole := strings.Cut(condition, "=")
		if filtered && !whole {
			return nil, fmt.Errorf("--table %q is not TABLE or TABLE:COLUMN=VALUE", flag)
		}
		if tables[table] == nil {
			tables[table] = order.Filter{}
		}
		if filtered {
			tables[table][column] = append(tables[table][column], value)
		}
	}
	return tables, nil
}
