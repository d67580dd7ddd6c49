package consensus

import (
	"crypto/tls"
	"os"
	"reflect"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// authoritiesFile is etcd's copy of the authorities, written before each of its starts.
const authoritiesFile = "etcd-ca.pem"

// peerTLS has etcd dial with the last credentials that were usable. It takes only paths,
// and the operator's files may be half renewed. The authorities are public, so it gets a copy.
// The key stays off the member's disk: etcd reads empty files, and its hook for parsing them,
// which it does not export, answers from memory.
func (m *Member) peerTLS() (info transport.TLSInfo, err error) {
	network := m.cfg.Network
	if network.TLS() == nil {
		return info, nil
	}
	info = transport.TLSInfo{CertFile: os.DevNull, KeyFile: os.DevNull, TrustedCAFile: m.folder.path(authoritiesFile), MinVersion: tls.VersionTLS13}
	parse := func(_, _ []byte) (tls.Certificate, error) { return network.TLS().Certificates[0], nil }
	hook := reflect.ValueOf(&info).Elem().FieldByName("parseFunc")
	reflect.NewAt(hook.Type(), hook.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(parse))
	return info, os.WriteFile(info.TrustedCAFile, network.Authorities(), 0o600)
}
