// Package shardkeep wraps the calls of shardkeep.h that the example needs. Copy it and add to it.
package shardkeep

// #cgo pkg-config: shardkeep
// #include <shardkeep.h>
// #include <stdlib.h>
import "C"

import (
	"strings"
	"unsafe"
)

// Error is a failed call. Code is its name, such as "not_found" or "fenced".
type Error struct{ Code, Message string }

func (e Error) Error() string { return e.Code + ": " + e.Message }

// Is lets errors.Is compare codes, as in errors.Is(err, Error{Code: "fenced"}).
func (e Error) Is(other error) bool { return other == Error{Code: e.Code} }

// Client serves any number of sessions and goroutines.
type Client struct{ handle *C.shardkeep_client }

// Session is a handle on an ordered list of blocks.
type Session struct{ handle *C.shardkeep_session }

// Connect takes its settings from the environment, such as SHARDKEEP_SEEDS.
func Connect() (*Client, error) {
	var failure C.shardkeep_error
	client := &Client{}
	C.shardkeep_connect(nil, &client.handle, &failure)
	return client, errorOf(&failure)
}

// Close frees the client. No call may be in progress.
func (c *Client) Close() {
	C.shardkeep_client_close(c.handle)
	c.handle = nil
}

// Create makes an empty session and owns it.
func (c *Client) Create(name string) (*Session, error) {
	session := &Session{}
	return session, withName(name, func(name *C.char, failure *C.shardkeep_error) {
		C.shardkeep_create(c.handle, name, nil, &session.handle, failure)
	})
}

// Resume takes a session over, and fences its previous owner.
func (c *Client) Resume(name string) (*Session, error) {
	session := &Session{}
	return session, withName(name, func(name *C.char, failure *C.shardkeep_error) {
		C.shardkeep_resume(c.handle, name, &session.handle, failure)
	})
}

// Delete removes a session from the cluster.
func (c *Client) Delete(name string) error {
	return withName(name, func(name *C.char, failure *C.shardkeep_error) {
		C.shardkeep_delete(c.handle, name, failure)
	})
}

// Extend adds data of any size to the end, and returns once it is safe.
func (s *Session) Extend(data []byte, critical bool) error {
	var failure C.shardkeep_error
	options := C.shardkeep_write_options{critical: C.bool(critical)}
	buffer := addressable(data)
	C.shardkeep_extend(s.handle, unsafe.Pointer(&buffer[0]), C.size_t(len(data)), &options, nil, &failure)
	return errorOf(&failure)
}

// Restore reads the whole session.
func (s *Session) Restore() ([]byte, error) {
	var failure C.shardkeep_error
	var total C.uint64_t
	if C.shardkeep_size(s.handle, nil, &total, &failure) != C.SHARDKEEP_OK {
		return nil, errorOf(&failure)
	}
	var size C.size_t
	data := make([]byte, total)
	buffer := addressable(data)
	C.shardkeep_restore(s.handle, 0, C.SHARDKEEP_END, unsafe.Pointer(&buffer[0]), C.size_t(total), &size, &failure)
	return data[:size], errorOf(&failure)
}

// Close frees the handle, and leaves the session in the cluster. No call may be in progress.
func (s *Session) Close() {
	C.shardkeep_session_close(s.handle)
	s.handle = nil
}

// The library keeps no pointer after a call, so Go's memory needs no copy.
// The address must be taken in the call itself, or cgo checks the whole object around the slice.
func addressable(data []byte) []byte {
	if len(data) == 0 {
		return []byte{0}
	}
	return data
}

func withName(name string, call func(*C.char, *C.shardkeep_error)) error {
	if strings.ContainsRune(name, 0) { // C would see only its start, which is another name.
		return Error{"invalid", "a name must not contain a zero byte"}
	}
	var failure C.shardkeep_error
	copied := C.CString(name)
	defer C.free(unsafe.Pointer(copied))
	call(copied, &failure)
	return errorOf(&failure)
}

func errorOf(failure *C.shardkeep_error) error {
	if failure.code == C.SHARDKEEP_OK {
		return nil
	}
	return Error{C.GoString(C.shardkeep_code_name(failure.code)), C.GoString(&failure.message[0])}
}
