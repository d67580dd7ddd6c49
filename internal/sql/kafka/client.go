// Package kafka reads the committed records of a topic of JSON, as rows.
//
// It joins no consumer group, and keeps no offsets: each read says where to begin. It sends its own fetches, since a
// consumer says neither when it has reached the end, nor how far it has got among records that were aborted.
package kafka

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

// EnvironmentHelp says how a client signs in. There are no flags for that, since those show in a list of processes.
const EnvironmentHelp = "For Kafka with TLS, set KAFKA_TLS=true, or KAFKA_CA_FILE, or KAFKA_CERT_FILE and KAFKA_KEY_FILE.\n" +
	"For SASL, set KAFKA_SASL to PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512, with KAFKA_USER and KAFKA_PASSWORD."

// patience bounds each request.
const patience = 10 * time.Second

// Client is of one Kafka cluster. It is safe for concurrent use.
type Client struct {
	kgo          *kgo.Client
	decompressor kgo.Decompressor
	topics       sync.Map // From a name to its *described.
	caughtUp     sync.Map // From a partitionOf to the leader that was last found to have every record.
}

// NewClient takes HOST:PORT, or several with commas between. It connects at its first use.
func NewClient(brokers string, getenv func(string) string) (*Client, error) {
	if strings.ContainsAny(brokers, "@/") {
		return nil, errors.New("brokers are written HOST:PORT,HOST:PORT, and a user and password go in KAFKA_USER and KAFKA_PASSWORD")
	}
	options := []kgo.Opt{kgo.SeedBrokers(strings.Split(brokers, ",")...), kgo.ClientID("tidemark"), kgo.RequestRetries(2), kgo.DisableClientMetrics()}
	config, badTLS := tlsIn(getenv)
	mechanism, badSASL := saslIn(getenv)
	if err := errors.Join(badTLS, badSASL); err != nil {
		return nil, err
	}
	if config != nil {
		options = append(options, kgo.DialTLSConfig(config))
	}
	if mechanism != nil {
		options = append(options, kgo.SASL(mechanism))
	}
	client, err := kgo.NewClient(options...)
	if err != nil {
		return nil, err
	}
	return &Client{kgo: client, decompressor: kgo.DefaultDecompressor()}, nil
}

// Close ends its connections.
func (c *Client) Close() { c.kgo.Close() }

// tlsIn returns nil for none.
func tlsIn(getenv func(string) string) (_ *tls.Config, err error) {
	authority, cert, key := getenv("KAFKA_CA_FILE"), getenv("KAFKA_CERT_FILE"), getenv("KAFKA_KEY_FILE")
	wanted := authority+cert+key != ""
	if text := getenv("KAFKA_TLS"); text != "" {
		if wanted, err = strconv.ParseBool(text); err != nil {
			return nil, errors.New("KAFKA_TLS must be true or false")
		}
	}
	if !wanted {
		return nil, nil
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if authority != "" {
		pem, err := os.ReadFile(authority)
		if config.RootCAs = x509.NewCertPool(); err != nil || !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, errors.Join(errors.New("KAFKA_CA_FILE must have a certificate in PEM"), err)
		}
	}
	if cert+key != "" {
		pair, err := tls.LoadX509KeyPair(cert, key)
		if err != nil {
			return nil, fmt.Errorf("KAFKA_CERT_FILE and KAFKA_KEY_FILE: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

// saslIn returns nil for none.
func saslIn(getenv func(string) string) (sasl.Mechanism, error) {
	name, user, password := strings.ToUpper(getenv("KAFKA_SASL")), getenv("KAFKA_USER"), getenv("KAFKA_PASSWORD")
	switch {
	case name+user+password == "":
		return nil, nil
	case user == "" || password == "":
	case name == "PLAIN":
		return plain.Auth{User: user, Pass: password}.AsMechanism(), nil
	case name == "SCRAM-SHA-256":
		return scram.Auth{User: user, Pass: password}.AsSha256Mechanism(), nil
	case name == "SCRAM-SHA-512":
		return scram.Auth{User: user, Pass: password}.AsSha512Mechanism(), nil
	}
	return nil, errors.New("SASL needs all of KAFKA_USER, KAFKA_PASSWORD and KAFKA_SASL, which is PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512")
}
