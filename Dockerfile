# docker build -t tidemark --build-arg VERSION=$(git describe --tags --always) .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETOS TARGETARCH VERSION=devel
RUN CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH go build -trimpath -ldflags="-s -X github.com/tidemark/tidemark/internal/build.release=$VERSION" -o bin/tidemark ./cmd/tidemark

# The program needs nothing from the base. Its tar and sleep are for copying a backup into a pod.
FROM alpine:3.22
COPY --from=build /src/bin/tidemark /usr/local/bin/tidemark
RUN install -d -o 65532 -g 65532 /data
USER 65532:65532
WORKDIR /data
ENTRYPOINT ["tidemark"]
