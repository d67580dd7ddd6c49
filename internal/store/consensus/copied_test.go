package consensus_test

import "testing"

func TestAFreshCopyOfARestoredFolderDoesNotFoundItsEpochAgain(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(s.all()...)
	s.seed(0)
	rewind := s.copyDisk(0)
	s.start(0, 1)
	s.ready(0, 1)
	s.write(0)
	s.hasEverything(0, 1)
	s.stop(0, 1)

	rewind()
	s.start(0, 2)
	s.refuses(0, 2)
}

func TestACopyOfARestoredFolderStartsOnceEveryMemberShowsThatItHasNotBegun(t *testing.T) {
	t.Parallel()
	s := newStore(t, 3)
	s.stop(s.all()...)
	s.seed(0)
	s.copyDisk(0)()
	s.start(s.all()...)
	s.ready(s.all()...)
}
