// Command proxy forwards loopback ports, given as LISTEN:TARGET arguments. A line "PID PORT BYTES_PER_SECOND" on standard input
// limits the connections from that process and to that port; a rate of 0 holds them. "0 0 0" ends the fault.
package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type fault struct {
	pid, port, bytesPerSecond int
	// owners is computed before the fault begins, so that no lookup delays an established connection.
	owners map[string]bool
}

var (
	currentFault  atomic.Pointer[fault]
	socketPattern = regexp.MustCompile(`(127\S+) +(127\S+) .*ino:(\d+)`)
)

// findOwners maps "SOURCE DESTINATION" of each socket that matches the ss filter to whether pid owns it.
func findOwners(pid int, filter string) map[string]bool {
	output, _ := exec.Command("ss", "-Htne", "state", "established", filter).Output()
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for i, path := range paths {
		paths[i], _ = os.Readlink(path)
	}
	owners := map[string]bool{}
	for _, match := range socketPattern.FindAllStringSubmatch(string(output), -1) {
		owners[match[1]+" "+match[2]] = slices.Contains(paths, "socket:["+match[3]+"]")
	}
	return owners
}

func (f *fault) ownsConnection(connection net.Conn) bool {
	key := connection.RemoteAddr().String() + " " + connection.LocalAddr().String()
	if isOwned, isKnown := f.owners[key]; isKnown || f.pid == 0 {
		return isOwned
	}
	return findOwners(f.pid, "src "+connection.RemoteAddr().String())[key]
}

func forwardConnection(client net.Conn, port, targetPort int) {
	defer func() { _ = client.Close() }()
	server, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", targetPort))
	if err != nil {
		return
	}
	var mutex sync.Mutex
	var checked *fault
	var isAffected bool
	getFault := func() *fault {
		current := currentFault.Load()
		mutex.Lock()
		defer mutex.Unlock()
		if current != checked {
			checked, isAffected = current, current.port == port || current.ownsConnection(client)
		}
		if !isAffected {
			return nil
		}
		return current
	}
	copyBytes := func(destination, source net.Conn) {
		defer func() { _ = destination.Close() }()
		for buffer := make([]byte, 64<<10); ; {
			length, err := source.Read(buffer)
			for active := getFault(); active != nil; active = getFault() {
				if active.bytesPerSecond > 0 {
					time.Sleep(time.Duration(length) * time.Second / time.Duration(active.bytesPerSecond))
					break
				}
				time.Sleep(10 * time.Millisecond)
			}
			if _, writeErr := destination.Write(buffer[:length]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go copyBytes(server, client)
	copyBytes(client, server)
}

func main() {
	var filters []string
	for _, argument := range os.Args[1:] {
		var port, targetPort int
		if _, err := fmt.Sscanf(argument, "%d:%d", &port, &targetPort); err != nil {
			panic(err)
		}
		filters = append(filters, fmt.Sprint("dport = :", port))
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			panic(err)
		}
		go func() {
			for {
				if client, err := listener.Accept(); err == nil {
					go forwardConnection(client, port, targetPort)
				}
			}
		}()
	}
	for {
		next := &fault{}
		if _, err := fmt.Scan(&next.pid, &next.port, &next.bytesPerSecond); err != nil {
			return
		}
		if next.pid != 0 {
			next.owners = findOwners(next.pid, "( "+strings.Join(filters, " or ")+" )")
		}
		currentFault.Store(next)
	}
}
