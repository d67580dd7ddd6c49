package main

import (
	"context"
	"testing"
	"time"
)

// This is `flights --stream 20s`, on a tenth of the flights. The run makes its own checks.
func TestADashboardOnAStreamIsRightThroughCommitsAndFaults(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
	defer cancel()
	d, dir := openFlights(ctx, t)
	must(t, runLive(ctx, dir, d, 300_000, 20*time.Second))
}
