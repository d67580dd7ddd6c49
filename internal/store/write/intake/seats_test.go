package intake

func (*others) External() bool { return false }
