//go:build !linux

package member

// shedMapping does nothing here: etcd's database stays mapped.
func (*engine) shedMapping() {}
