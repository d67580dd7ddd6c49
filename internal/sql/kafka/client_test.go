package kafka_test

import (
	"crypto/tls"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/tidemark/tidemark/internal/sql/kafka"
	"github.com/tidemark/tidemark/internal/testkit"
)

func TestAClientSignsInOverTLSAndNeverQuotesItsPassword(t *testing.T) {
	const password = "made-up-password"
	lender := httptest.NewTLSServer(nil) // It has a certificate for loopback.
	lender.Close()
	authority := filepath.Join(t.TempDir(), "ca.pem")
	testkit.Check(os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}), 0o600))
	options := []kfake.Opt{kfake.NumBrokers(1), kfake.SeedTopics(1, "clicks"), kfake.TLS(&tls.Config{Certificates: lender.TLS.Certificates}), kfake.EnableSASL()}
	mechanisms := []string{"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"}
	for _, mechanism := range mechanisms {
		options = append(options, kfake.Superuser(mechanism, "reader", password))
	}
	broker := kfake.MustCluster(options...)
	defer broker.Close()
	fetch := func(env map[string]string) error {
		client, err := kafka.NewClient(broker.ListenAddrs()[0], func(name string) string { return env[name] })
		if err != nil {
			return err
		}
		defer client.Close()
		topic, err := client.Topic(t.Context(), "clicks")
		if err == nil {
			_, err = client.Fetch(t.Context(), kafka.Place{Rule: kafka.Rule{Topic: "clicks", ID: topic.ID}})
		}
		return err
	}
	for _, mechanism := range mechanisms {
		if err := fetch(map[string]string{"KAFKA_CA_FILE": authority, "KAFKA_SASL": mechanism, "KAFKA_USER": "reader", "KAFKA_PASSWORD": password}); err != nil {
			t.Errorf("%s: %v", mechanism, err)
		}
	}
	for why, env := range map[string]map[string]string{
		"a wrong password":     {"KAFKA_CA_FILE": authority, "KAFKA_SASL": "PLAIN", "KAFKA_USER": "reader", "KAFKA_PASSWORD": password + "!"},
		"an unknown authority": {"KAFKA_TLS": "true", "KAFKA_SASL": "PLAIN", "KAFKA_USER": "reader", "KAFKA_PASSWORD": password},
		"no mechanism":         {"KAFKA_CA_FILE": authority, "KAFKA_USER": "reader", "KAFKA_PASSWORD": password},
	} {
		if err := fetch(env); err == nil || strings.Contains(err.Error(), password) {
			t.Errorf("with %s: %v", why, err)
		}
	}
}

func TestOnlyAPlaceAsItWasWrittenIsRead(t *testing.T) {
	place := kafka.Place{Rule: kafka.Rule{Topic: "a.b", ID: uuid.New(), Partitions: 8, Columns: "/a b/#?&", SetAside: true, Time: "t", Unit: "s"}, Partition: 3}
	place.Position, place.Rewinds, place.Closed = kafka.Position{Offset: 1 << 40, Epoch: 1}, 2, true
	place.Gap = kafka.Gap{Log: place.Log(), From: kafka.Position{Offset: 5, Epoch: 7}, To: 9}
	uri := place.String()
	if got, err := kafka.ParsePlace(uri); got != place || err != nil || !kafka.IsPlace(uri) {
		t.Errorf("%s was read as %+v, %v", uri, got, err)
	}
	for _, bad := range []string{uri + "&later=1", strings.Replace(uri, "/3/", "/8/", 1), strings.Replace(uri, "/3/", "/3/-", 1), strings.Replace(uri, "set_aside", "stop", 1), "kafka:"} {
		if _, err := kafka.ParsePlace(bad); err == nil {
			t.Errorf("%s was read", bad)
		}
	}
}
