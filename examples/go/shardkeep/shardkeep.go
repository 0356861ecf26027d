// Package shardkeep wraps the calls of shardkeep.h that the example needs. Copy it and add to it.
package shardkeep

// #cgo pkg-config: shardkeep
// #include <shardkeep.h>
import "C"

import "strings"

// Error is a failed call. Code is its name, such as "not_found" or "fenced".
type Error struct{ Code, Message string }

func (e Error) Error() string { return e.Code + ": " + e.Message }

// Is lets errors.Is compare codes, as in errors.Is(err, Error{Code: "fenced"}).
func (e Error) Is(other error) bool { return other == Error{Code: e.Code} }

// Client serves any number of sessions and goroutines.
type Client struct {
	handle *C.shardkeep_client
	calls  *queue
}

// Session is a handle on an ordered list of blocks.
type Session struct {
	handle *C.shardkeep_session
	calls  *queue
}

// Connect takes its settings from the environment, such as SHARDKEEP_SEEDS.
func Connect() (*Client, error) {
	var failure C.shardkeep_error
	var handle *C.shardkeep_client
	if C.shardkeep_connect(nil, &handle, &failure) != C.SHARDKEEP_OK {
		return nil, errorOf(&failure)
	}
	calls, err := openQueue()
	if err != nil {
		C.shardkeep_client_close(handle)
		return nil, err
	}
	return &Client{handle, calls}, nil
}

// Close frees the client. No call may be in progress, and none on its sessions may follow.
func (c *Client) Close() {
	c.calls.ready.Close()
	C.shardkeep_client_close(c.handle)
	c.handle = nil
}

// Create makes an empty session and owns it.
func (c *Client) Create(name string) (*Session, error) {
	return c.open(name, func(it *call) {
		C.shardkeep_start_create(it.queue, it.tag, c.handle, it.name, nil, nil, &it.results.session)
	})
}

// Resume takes a session over, and fences its previous owner.
func (c *Client) Resume(name string) (*Session, error) {
	return c.open(name, func(it *call) {
		C.shardkeep_start_resume(it.queue, it.tag, c.handle, it.name, nil, 0, &it.results.session, nil)
	})
}

// Delete removes a session from the cluster.
func (c *Client) Delete(name string) error {
	return c.withName(name, func(it *call) {
		C.shardkeep_start_delete(it.queue, it.tag, c.handle, it.name)
	}, nil)
}

// Extend adds data of any size to the end, and returns once it is safe.
func (s *Session) Extend(data []byte, critical bool) error {
	options := C.shardkeep_write_options{critical: C.bool(critical)}
	return s.calls.run("", len(data), func(it *call) {
		copy(it.data, data)
		C.shardkeep_start_extend(it.queue, it.tag, s.handle, it.buffer, C.size_t(len(data)), &options, nil)
	}, nil)
}

// Restore reads the whole session.
func (s *Session) Restore() (data []byte, err error) {
	var total C.uint64_t
	err = s.calls.run("", 0, func(it *call) {
		C.shardkeep_start_size(it.queue, it.tag, s.handle, nil, &it.results.bytes)
	}, func(it *call) { total = it.results.bytes })
	if err != nil {
		return nil, err
	}
	err = s.calls.run("", int(total), func(it *call) {
		C.shardkeep_start_restore(it.queue, it.tag, s.handle, 0, C.SHARDKEEP_END, it.buffer, C.size_t(total), &it.results.size)
	}, func(it *call) { data = append([]byte{}, it.data[:it.results.size]...) })
	return data, err
}

// Close frees the handle, and leaves the session in the cluster. No call may be in progress.
func (s *Session) Close() {
	s.calls.lock.Lock()
	defer s.calls.lock.Unlock()
	C.shardkeep_session_close(s.handle)
	s.handle = nil
}

func (c *Client) open(name string, start func(*call)) (*Session, error) {
	session := &Session{calls: c.calls}
	return session, c.withName(name, start, func(it *call) { session.handle = it.results.session })
}

func (c *Client) withName(name string, start, finish func(*call)) error {
	if strings.ContainsRune(name, 0) { // C would see only its start, which is another name.
		return Error{"invalid", "a name must not contain a zero byte"}
	}
	return c.calls.run(name, 0, start, finish)
}

func errorOf(failure *C.shardkeep_error) error {
	if failure.code == C.SHARDKEEP_OK {
		return nil
	}
	return Error{C.GoString(C.shardkeep_code_name(failure.code)), C.GoString(&failure.message[0])}
}
