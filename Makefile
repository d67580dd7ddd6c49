help: ## List the targets
	@grep -E '^[a-z]+:.*##' Makefile | sed -E 's/:.*## /\t/'

build: ## Build bin/tidemark
	go build -o bin/tidemark ./cmd/tidemark

sql: ## Build bin/tidemark-sql, which needs a C++ compiler
	go build -o bin/tidemark-sql ./cmd/tidemark-sql

quick: ## Run the tests that need no cluster, in under a minute
	go test -short ./...

test: ## Run every test, with the race detector and the costly invariant checks
	go test -race -tags invariants -timeout 80m ./...

lint: ## Run golangci-lint, which must be installed
	golangci-lint run ./...

release: ## Write release archives to dist/
	deploy/release

.PHONY: help build sql quick test lint release
