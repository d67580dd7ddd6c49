package main

import (
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// The cores of each part. A system with no router of its own gets systemCores.
func loadCores() []int       { return (*cores)[:2] }
func routerCores() []int     { return unlessPooled((*cores)[2:4]) }
func serverCore(i int) []int { return unlessPooled((*cores)[4+i:][:1]) }
func systemCores() []int     { return (*cores)[2:] }

func unlessPooled(own []int) []int {
	if *pooled {
		return systemCores()
	}
	return own
}

func commas(numbers []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(numbers), "[]"), " ", ",")
}

func pin(pid int, cores []int) {
	// It fails if a thread ends meanwhile.
	until(func() error { return exec.Command("taskset", "-apc", commas(cores), fmt.Sprint(pid)).Run() })
}

// disks holds this run's folders and logs.
func disks() string { return filepath.Join(*work, fmt.Sprint("run-", os.Getpid())) }

func folder(name string) string {
	check(os.MkdirAll(disks(), 0o755))
	dir := must(os.MkdirTemp(disks(), name+"-"))
	check(os.Chmod(dir, 0o755))
	return dir
}

var started struct {
	sync.Mutex
	all []*exec.Cmd
}

// spawn starts a process that logs into dir, and returns its id. With no cores it may use any.
func spawn(dir string, cores []int, command ...string) int {
	if cores != nil {
		command = append([]string{"taskset", "-c", commas(cores)}, command...)
	}
	output := must(os.CreateTemp(dir, "*.log"))
	defer output.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr = output, output
	started.Lock()
	err := cmd.Start()
	if err == nil {
		started.all = append(started.all, cmd)
	}
	started.Unlock()
	check(err)
	return cmd.Process.Pid
}

// stopAll ends every process, the last first, and deletes their disks.
func stopAll() {
	started.Lock()
	defer started.Unlock()
	stopProcesses()
	_ = os.RemoveAll(disks())
}

func stopProcesses() {
	for _, cmd := range slices.Backward(started.all) {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		late := time.AfterFunc(15*time.Second, func() { _ = cmd.Process.Kill() })
		_ = cmd.Wait()
		late.Stop()
	}
	started.all = nil
}

var errInterrupted = errors.New("interrupted")

func exit(err error) {
	started.Lock() // For good, so that nothing more starts.
	stopProcesses()
	if err != nil && !errors.Is(err, errInterrupted) {
		log.Fatalf("%v\nThe logs are in %s", err, disks())
	}
	_ = os.RemoveAll(disks())
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

// waitIfExiting never returns once [exit] has begun. A load fails at once on systems that are being stopped, and that is no result.
func waitIfExiting() {
	started.Lock()
	defer started.Unlock()
}

func exitOnSignal() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	<-signals
	exit(errInterrupted)
}

var choosingPort sync.Mutex

func freePort() int {
	choosingPort.Lock()
	defer choosingPort.Unlock()
	for {
		port := *nextPort
		*nextPort++
		if listener, err := net.Listen("tcp", loopback(port)); err == nil {
			check(listener.Close())
			return port
		}
	}
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func until(try func() error) {
	for deadline := time.Now().Add(4 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if err := try(); err == nil || time.Now().After(deadline) {
			check(err)
			return
		}
	}
}

// roles lists a system's processes by what they do.
type roles map[string][]int

// cpu returns the seconds that each role has used, with its processes' children.
func (r roles) cpu() map[string]float64 {
	used := map[string]float64{}
	for _, process := range must(procfs.AllProcs()) {
		stat, err := process.Stat()
		if err != nil {
			continue // It has ended.
		}
		for role, pids := range r {
			if slices.Contains(pids, stat.PID) || slices.Contains(pids, stat.PPID) {
				used[role] += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/100
			}
		}
	}
	return used
}

func loadAverage() float64 { return must(must(procfs.NewDefaultFS()).LoadAvg()).Load1 }
