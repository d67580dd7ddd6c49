package consensus

import (
	"errors"
	"syscall"
	"testing"

	"go.uber.org/zap"
)

func TestEtcdGivingUpOnACopyIsAnErrorAndAFullDiskIsNoDamage(t *testing.T) {
	for name, c := range map[string]struct {
		giveUp  func(*zap.Logger)
		damaged bool
	}{
		"a plain panic":              {func(*zap.Logger) { panic("no") }, true},
		"a panic in another routine": {func(lg *zap.Logger) { go lg.Panic("no") }, true},
		"an exit over a full disk":   {func(lg *zap.Logger) { go lg.Fatal("no", zap.Error(syscall.ENOSPC)) }, false},
	} {
		err := surviving(zap.NewNop(), func(lg *zap.Logger) error {
			c.giveUp(holdReaders(lg, nil))
			<-t.Context().Done()
			return nil
		})
		if err == nil || errors.Is(err, ErrDamaged) != c.damaged {
			t.Errorf("%s: %v", name, err)
		}
	}
}
