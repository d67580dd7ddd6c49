# docker build -t tidemark --build-arg VERSION=$(git describe --tags --always) .
# It builds on the image's own platform, since tidemark-sql links DuckDB with that platform's C++ compiler.
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=devel
ARG LDFLAGS="-s -X github.com/tidemark/tidemark/internal/build.release=$VERSION"
RUN CGO_ENABLED=0 go build -trimpath -ldflags="$LDFLAGS" -o bin/ ./cmd/tidemark
RUN CGO_ENABLED=1 go build -trimpath -ldflags="$LDFLAGS" -o bin/ ./cmd/tidemark-sql

# tidemark-sql needs the build's glibc and libstdc++, and certificates for S3. tar and sleep are for copying a backup into a pod.
FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/bin/ /usr/local/bin/
RUN install -d -o 65532 -g 65532 /data
USER 65532:65532
WORKDIR /data
ENTRYPOINT ["tidemark"]
