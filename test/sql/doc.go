// Package sql tests tidemark-sql on real processes, against one plain DuckDB over the same files.
package sql
