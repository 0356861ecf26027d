package shardkeep

// #include <shardkeep.h>
// #include <stdlib.h>
import "C"

import (
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// A queue lets any number of goroutines wait for the library, without a thread for each.
type queue struct {
	lock    sync.Mutex // Around all calls of C, or a crowd of them would make threads after all.
	handle  *C.shardkeep_queue
	ready   *os.File
	lastTag C.uint64_t
	waiting map[C.uint64_t]chan error
}

func openQueue() (*queue, error) {
	var failure C.shardkeep_error
	q := &queue{waiting: map[C.uint64_t]chan error{}}
	if C.shardkeep_queue_open(&q.handle, &failure) != C.SHARDKEEP_OK {
		return nil, errorOf(&failure)
	}
	own := uintptr(C.shardkeep_queue_descriptor(q.handle))
	copied, _, trouble := syscall.Syscall(syscall.SYS_FCNTL, own, syscall.F_DUPFD_CLOEXEC, 0)
	if trouble != 0 {
		C.shardkeep_queue_close(q.handle)
		return nil, trouble
	}
	q.ready = os.NewFile(copied, "shardkeep")
	go q.dispatch()
	return q, nil
}

// dispatch ends when `ready` is closed.
func (q *queue) dispatch() {
	defer C.shardkeep_queue_close(q.handle)
	for count, ended := make([]byte, 8), new(C.shardkeep_completion); ; {
		if _, err := q.ready.Read(count); err != nil {
			return
		}
		q.lock.Lock()
		for C.shardkeep_queue_take(q.handle, ended, 1) > 0 {
			q.waiting[ended.tag] <- errorOf(&ended.outcome)
			delete(q.waiting, ended.tag)
		}
		q.lock.Unlock()
	}
}

// A call has the memory that the library uses until it ends. cgo forbids that to be Go's own.
type call struct {
	queue   *C.shardkeep_queue
	tag     C.uint64_t
	name    *C.char
	data    []byte
	buffer  unsafe.Pointer // That of `data`.
	results *results
}

type results struct {
	session *C.shardkeep_session
	bytes   C.uint64_t
	size    C.size_t
}

// run has `start` begin a call with a buffer of this size, waits for it, and then runs `finish`.
func (q *queue) run(name string, size int, start, finish func(*call)) error {
	ended := make(chan error, 1)
	q.lock.Lock()
	q.lastTag++
	q.waiting[q.lastTag] = ended
	c := &call{queue: q.handle, tag: q.lastTag, name: C.CString(name), buffer: C.malloc(C.size_t(size))}
	c.data, c.results = unsafe.Slice((*byte)(c.buffer), size), (*results)(C.malloc(C.size_t(unsafe.Sizeof(results{}))))
	start(c)
	q.lock.Unlock()

	err := <-ended
	if err == nil && finish != nil {
		finish(c)
	}
	q.lock.Lock()
	defer q.lock.Unlock()
	for _, memory := range []unsafe.Pointer{unsafe.Pointer(c.name), c.buffer, unsafe.Pointer(c.results)} {
		C.free(memory)
	}
	return err
}
