package main

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tidemark/tidemark/dataserver"
	"github.com/tidemark/tidemark/internal/protocol/datawire"
	"github.com/tidemark/tidemark/scatter"
)

// gRPC gets every advantage short of streaming: the product's own encoding in
// place of protobuf, and fixed windows so that it sends no bandwidth probes.
const (
	grpcWindow = 4 << 20
	grpcMethod = "/data/Answer"
	// frameHeader is what precedes a frame's body. gRPC has its own framing.
	frameHeader = 9
)

// grpcAddress is the same port on the next loopback address.
func grpcAddress(address string) string { return strings.Replace(address, "127.0.0.1", "127.0.0.2", 1) }

// frameCodec carries the bodies of the data protocol's frames.
type frameCodec struct{}

func (frameCodec) Name() string { return "frames" }

func (frameCodec) Marshal(v any) ([]byte, error) { return v.([]byte)[frameHeader:], nil }

func (frameCodec) Unmarshal(data []byte, v any) error {
	*v.(*[]byte) = bytes.Clone(data)
	return nil
}

func serveGRPC(l net.Listener, m *memory) {
	handle := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var frame []byte
		if err := decode(&frame); err != nil {
			return nil, err
		}
		request := datawire.Request{Query: new(datawire.Query)}
		if err := request.Decode(frame); err != nil {
			return nil, err
		}
		var result dataserver.Result
		err := m.query(ctx, &result, &dataserver.Request{IDs: request.IDs, Payload: request.Payload})
		if err != nil {
			return nil, err
		}
		reply := datawire.Reply{Kind: datawire.Result, Sums: result.Sums(), Missing: result.Missing(), Body: result.Body()}
		return reply.Append(make([]byte, 0, reply.Size()), 0), nil
	}
	server := grpc.NewServer(grpc.ForceServerCodec(frameCodec{}), grpc.NumStreamWorkers(4),
		grpc.StaticStreamWindowSize(grpcWindow), grpc.StaticConnWindowSize(grpcWindow))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "data", Methods: []grpc.MethodDesc{{MethodName: "Answer", Handler: handle}}}, nil)
	_ = server.Serve(l) // It ends when the listener is closed.
}

// grpcClients has one connection to each server, by its address.
type grpcClients struct{ conns sync.Map }

func (c *grpcClients) to(address string) (*grpc.ClientConn, error) {
	if conn, ok := c.conns.Load(address); ok {
		return conn.(*grpc.ClientConn), nil
	}
	conn, err := grpc.NewClient("passthrough:///"+grpcAddress(address),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDisableRetry(), grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(grpcWindow), grpc.WithStaticConnWindowSize(grpcWindow),
		grpc.WithReadBufferSize(4096), grpc.WithDefaultCallOptions(grpc.ForceCodec(frameCodec{})))
	if err != nil {
		return nil, err
	}
	conn.Connect()
	c.conns.Store(address, conn)
	return conn, nil
}

// sender returns the scatter.Send of a query with this payload.
func (c *grpcClients) sender(payload []byte) scatter.Send[*datawire.Reply] {
	return func(ctx context.Context, r scatter.Request) (*datawire.Reply, []uint64, error) {
		server, _ := r.Snapshot.Server(r.Server)
		conn, err := c.to(server.Address)
		if err != nil {
			return nil, nil, err
		}
		request := datawire.Request{
			Query:   &datawire.Query{Table: []byte(r.Table), Start: r.Start, End: r.End, Payload: payload},
			Version: r.Snapshot.Version(), Timeout: time.Until(r.Deadline), IDs: r.IDs,
		}
		var frame []byte
		if err := conn.Invoke(ctx, grpcMethod, request.Append(make([]byte, 0, request.Size()), 0), &frame); err != nil {
			return nil, nil, err
		}
		reply := new(datawire.Reply)
		err = reply.Decode(datawire.Result, frame)
		return reply, reply.Missing, err
	}
}
