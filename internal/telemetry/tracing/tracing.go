// Package tracing exports spans over OTLP. Only the program imports it, so that
// those who embed a public package get neither the exporter nor gRPC.
package tracing

import (
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"
)

const (
	exportEvery = time.Second
	// flushTimeout bounds how long an absent collector can hold up a stop.
	flushTimeout = 2 * time.Second
	longestValue = 256
)

// Open returns a provider that sends to the collector at endpoint, and a function that
// sends what is left and stops. Spans that the collector cannot keep up with are dropped.
func Open(ctx context.Context, endpoint, service, instance string) (_ trace.TracerProvider, stop func(), _ error) {
	// Given a URL that it cannot read, the exporter would send to a default address.
	u, err := url.Parse(endpoint)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.Port() == "" || len(u.Path) > 1 || u.User != nil {
		return nil, nil, fmt.Errorf("%q is not of the form http://host:port or https://host:port, for a collector's OTLP/gRPC port", endpoint)
	}
	exporter, err := otlptracegrpc.New(ctx, otlptracegrpc.WithEndpointURL(endpoint))
	if err != nil {
		return nil, nil, err
	}
	sometimes := &rate.Sometimes{Interval: time.Minute}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		sometimes.Do(func() { slog.Warn("spans were not exported", "collector", endpoint, "error", err) })
	}))
	limits := sdk.NewSpanLimits()
	limits.AttributeValueLengthLimit = longestValue
	provider := sdk.NewTracerProvider(
		sdk.WithBatcher(exporter, sdk.WithBatchTimeout(exportEvery)),
		// The caller starts spans only for what it has sampled.
		sdk.WithSampler(sdk.AlwaysSample()),
		sdk.WithRawSpanLimits(limits),
		sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", service), attribute.String("service.instance.id", instance))),
	)
	return provider, func() {
		ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
		defer cancel()
		if err := provider.Shutdown(ctx); err != nil {
			otel.Handle(err)
		}
	}, nil
}
