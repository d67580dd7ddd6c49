package intake

import "context"

func (*others) TakeLead(context.Context, string, string) {}

func (*others) External() bool { return false }
