package consensus

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/testkit"
)

// ownMounts gives the test's goroutine mounts of its own, which end with it. The function that it returns runs a command among them.
func ownMounts(t *testing.T) (run func(command ...string)) {
	runtime.LockOSThread() // For good, so that the thread ends with the test.
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skip("this user may not mount:", err)
	}
	testkit.Check(unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	return func(command ...string) {
		t.Helper()
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("%v cannot be run here: %v: %s", command, err, out)
		}
	}
}

// killedAtSix leaves the record of a member that was killed. It was last synced at 5, and now says 6.
func killedAtSix(dir string) {
	log := testkit.Must(openMeasuredLog(dir, true))
	log.Storage = savesWith{}
	testkit.Check(log.Save(nil, []*raftpb.Entry{{Index: new(uint64(5))}}))
	testkit.Check(log.vouch())
	testkit.Check(log.Save(nil, []*raftpb.Entry{{Index: new(uint64(6))}}))
	testkit.Check(log.file.Close())
}

func isVouchedAt(dir string, end uint64) bool {
	return (&raftLog{logEnd: logEnd{LastIndex: end}}).isVouchedFor(dir)
}

func TestAVolumeThatWasDetachedByForceVouchesForNoLog(t *testing.T) {
	run := ownMounts(t)
	image, detached, dir, container := filepath.Join(t.TempDir(), "disk"), filepath.Join(t.TempDir(), "disk"), t.TempDir(), t.TempDir()
	t.Cleanup(func() { _ = unix.Unmount(dir, 0) })
	run("mkfs.ext4", "-q", image, "4M")
	run("mount", "-o", "loop", image, dir)
	killedAtSix(dir)
	testkit.Check(os.WriteFile(detached, testkit.Must(os.ReadFile(image)), 0o600)) // The disk, without what is only cached.

	run("mount", "--bind", dir, container)
	if !isVouchedAt(container, 6) {
		t.Error("a member that restarts in a new container is doubted")
	}
	run("umount", container, dir)
	run("mount", "-o", "loop", detached, dir)
	if length, _, _ := recordedLength(dir); isVouchedAt(dir, length) {
		t.Errorf("a log that has lost its end is vouched for, by a record of %d", length)
	}
	testkit.Check(testkit.Must(openMeasuredLog(dir, false)).file.Close())
	if isVouchedAt(dir, 6) {
		t.Error("a start that never caught up has made the log vouched for")
	}
	killedAtSix(dir)
	if !isVouchedAt(dir, 6) {
		t.Error("a member that has caught up since is still doubted")
	}
}

func TestAKilledMemberIsVouchedForInANewContainerOnAnyFileSystem(t *testing.T) {
	run := ownMounts(t)
	dir, container := t.TempDir(), t.TempDir()
	t.Cleanup(func() { _, _ = unix.Unmount(container, 0), unix.Unmount(dir, 0) })
	run("mount", "-t", "tmpfs", "tmpfs", dir)
	killedAtSix(dir)
	run("mount", "--bind", dir, container)
	if !isVouchedAt(container, 6) {
		t.Error("a kill passes for a loss of power")
	}
}

func TestThisReleaseAndTheLastVouchForEachOthersKilledMembers(t *testing.T) {
	dir := t.TempDir()
	killedAtSix(dir)
	if mark, want := readMark(dir), "boot "+bootID(); mark != want {
		t.Errorf("the mark is %q, and release 0.7 takes only %q", mark, want)
	}
	testkit.Check(writeText(filepath.Join(dir, mountFile), "yesterday 1"))
	if !isVouchedAt(dir, 6) {
		t.Error("a member that was rolled back in an earlier boot, and killed in this one, is doubted")
	}
	testkit.Check(os.Remove(filepath.Join(dir, mountFile)))
	if !isVouchedAt(dir, 6) {
		t.Error("a member that only release 0.7 has run is doubted")
	}
}

// A tmpfs stands for every file system whose mountings have no names.
func TestAnyOtherFileSystemThatWasDetachedByForceVouchesForNoLog(t *testing.T) {
	run := ownMounts(t)
	dir, detached := t.TempDir(), t.TempDir()
	t.Cleanup(func() { _ = unix.Unmount(dir, 0) })
	run("mount", "-t", "tmpfs", "tmpfs", dir)
	killedAtSix(dir)
	testkit.Check(os.CopyFS(detached, os.DirFS(dir)))
	testkit.Check(raiseLength(detached, 5))
	run("umount", dir)
	run("mount", "-t", "tmpfs", "tmpfs", dir)
	testkit.Check(os.CopyFS(dir, os.DirFS(detached)))
	testkit.KnownBug(t, "a volume that is neither ext4 nor XFS, and was detached by force, vouches for a log that has lost its end", isVouchedAt(dir, 5))
}

// Linux keeps a page whose write has failed only until it needs the memory. The file then reads as it was last synced.
func TestARecordThatAMountedVolumeHasDroppedVouchesForNoLog(t *testing.T) {
	dir := t.TempDir()
	killedAtSix(dir)
	testkit.Check(raiseLength(dir, 5))
	testkit.KnownBug(t, "a file system that drops a cached write, and stays mounted, vouches for a log that has lost its end", isVouchedAt(dir, 5))
}
