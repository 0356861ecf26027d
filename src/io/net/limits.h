// All size limits and timeouts of the transport.
#pragma once

#include "base/runtime.h"

namespace shardkeep::net {

inline constexpr size_t kMaxHeaderBytes = 4 * kMiB;
inline constexpr size_t kMaxPayloadBytes = 16 * kMiB;

// The size of the read buffer, which lets one system call read many small frames. At most this much
// of a payload is ever copied.
inline constexpr size_t kReadAheadBytes = 16 * kKiB;
// A large payload is usually followed by another, so only this much is read ahead of it. That is
// enough for a header.
inline constexpr size_t kReadAheadAfterLargeBytes = 512;
// One system call fills at most this many of a caller's buffers.
inline constexpr size_t kBuffersPerRead = 256;
// What a caller's socket should be able to hold, if the system allows that much. Flow control
// leaves up to twice this unread, from several holders. The kernel takes memory only for what
// waits.
inline constexpr int kReceiveBufferBytes = 8 << 20;
// What one system call may send. An urgent frame waits behind at most one batch.
inline constexpr size_t kBatchBytes = 128 * kKiB;
inline constexpr size_t kBatchFrames = 64;
// What TLS encrypts or decrypts between two system calls. It holds a fragment of a usual block, and
// fits in a core's own cache.
inline constexpr size_t kCipherBufferBytes = 304 * kKiB;
// Payloads from this size on use sendfile. Copying a smaller one is cheaper than an extra system
// call.
inline constexpr size_t kMinSendfileBytes = 64 * kKiB;
// To prevent starvation, a queued frame is sent next once this many times its size has overtaken
// it.
inline constexpr size_t kOvertakingFactor = 16;

// What one connection may move in each direction before the loop serves the others.
inline constexpr size_t kTurnBytes = 1 * kMiB;
inline constexpr size_t kTurnFrames = 256;
// A small request may take long to serve, as a listing does.
inline constexpr Duration kTurnTime = 1ms;

// A smaller job is done in less time than it takes to wake another thread for it.
inline constexpr size_t kMinSharedJobBytes = 32 * kKiB;
// What a worker reads from one socket before it reports to the loop, and turns to the next.
inline constexpr size_t kStepBytes = 1000 * kKiB;
// The load that decides the number of threads is measured over this period. It is longer than the
// work on one usual block, so that a single call starts no thread.
inline constexpr Duration kLoadPeriod = 4ms;
// A loop is starved if for this long it was busy, but waited for a core more than it ran. The
// kernel shares cores out by thread, so it then takes on a worker for each holder of a block.
inline constexpr Duration kStarvationPeriod = 40ms;
inline constexpr size_t kWorkersOfStarvedLoop = 8;
// Workers end after they have had no job for between one and two of these periods.
inline constexpr Duration kWorkerIdlePeriod = 1s;

// A resume's piece is ranked as if it had arrived this much later for each doubling of what its
// stream has left. So resumes of like size take turns, and a small one passes a large one's queue.
inline constexpr Duration kHandicapPerDoubling = 4ms;
// The same for bulk blocks behind critical ones, and for repair behind that of blocks without
// margin. It is longer than flows let their pieces wait, and far from making a holder seem silent.
inline constexpr Duration kHandicapOfLowerClass = 100ms;
// A handshake waits for its turn no longer than this, which outlasts a crowd. On an overloaded node
// the least share would take seconds, and the caller may be a node that has a vote to ask for.
inline constexpr Duration kLongestWaitOfHandshake = 500ms;
// Tasks share a turn until it has lasted this long, so that it can give jobs to several workers.
inline constexpr Duration kShortestTurn = 100us;
// Resumes and background work each get at least this share of a thread, so that both finish on a
// node that is saturated with reads. The most keeps background work from using up the thread's
// share of a busy core, after which the kernel would make requests wait.
inline constexpr int kLeastShareOneIn = 8;
inline constexpr int kIdleMostPercent = 75;
// Waking a free core takes less than this, even in a virtual machine. If the thread has waited
// longer for its turns on average, the machine is busy. That is judged this often.
inline constexpr Duration kLongestWakeUp = 200us;
inline constexpr Duration kCoreWaitsPeriod = 10ms;
// A thread's share of a core is taken over this much of the time for which it has wanted one.
inline constexpr Duration kCoreShareMeasuredOver = 30ms;
// How far tasks may get ahead of their share, or behind it. A shorter rest would cost more
// than it saves.
inline constexpr Duration kShareSlack = 500us;
// A turn counts for no longer than this, so that a pause of the whole process is not multiplied.
inline constexpr Duration kLongestCharge = 10ms;

// Calls beyond this many on one connection fail with UNREACHABLE.
inline constexpr size_t kMaxOpenCalls = 65'536;
// A server stops reading from a connection that is beyond any of these.
inline constexpr size_t kMaxOwedReplies = 8192;
inline constexpr size_t kMaxQueuedReplyBytes = 64 * kMiB;
inline constexpr size_t kMaxUnansweredRequestBytes = 64 * kMiB;  // Of heap, once they are parsed.
// What a tenant's connections may hold together (heap_shares.h), and what all tenants' may. The
// first fits the largest request beside 100,000 usual ones.
inline constexpr size_t kMaxHeapOfATenantBytes = 256 * kMiB;
inline constexpr size_t kMaxHeapOfAllTenantsBytes = 4 * kMaxHeapOfATenantBytes;
// Beyond those, a connection whose own buffers grow past this is closed.
inline constexpr size_t kHeapOfAModestConnectionBytes = 32 * kKiB;
// A connection keeps its last request's memory for the next one, unless it is more than this.
inline constexpr size_t kMaxKeptRequestBytes = 16 * kKiB;

// A class of traffic gets its own connection to a peer once it has moved more than this there,
// for longer than this, without such a pause. Opening a connection costs about as much as moving
// that many bytes, and traffic that is over sooner holds nothing up for long.
inline constexpr size_t kLongRunBytes = 512 * kKiB;
inline constexpr Duration kLongRunTime = 50ms;
inline constexpr Duration kPauseThatEndsARun = 100ms;

// The most connections, however many files a process may open (connection_limits.h). A client keeps
// those to the holders of some dozens of sessions, since a read should not wait for a handshake. A
// node keeps fewer: it calls ever new peers to place extents, announce manifests and repair, and
// would end up connected to the whole cluster.
inline constexpr size_t kMaxAcceptedConnections = 16'384;
inline constexpr size_t kMaxConnectionsOfClient = 4096;
inline constexpr size_t kMaxConnectionsOfNode = 512;

// A dial, a handshake of TLS, or a connection whose bytes are not acknowledged, fails after this
// long. Until then the kernel keeps trying, which costs far less than a new connection.
inline constexpr Duration kConnectionTimeout = 20s;
// A dial or a connection that the peer's kernel has not answered for this long tries another path,
// from a new port. It is TCP's own first wait, and a tenth of the time that makes a block lost for
// now.
inline constexpr Duration kPathPeriod = 1s;
// A connection waits this long for the ticket of another one's full handshake, beyond two round
// trips. That is several times what a node takes. Each further connection waits so many times as
// long, because nodes that are all slow are short of processor time. After the longest wait, all
// that are left begin.
inline constexpr Duration kFirstWaitForTicket = 2ms;
inline constexpr int kWaitForTicketFactor = 4;
inline constexpr Duration kLongestWaitForTicket = 128ms;
// On a path this long, the wait would cost the vote among seeds far more than full handshakes do.
inline constexpr Duration kPathTooLongForTicket = 10ms;
// The next of a name's addresses is tried after this long, as in RFC 8305.
inline constexpr Duration kNextAddressDelay = 250ms;
// A dial to a peer that refuses waits for this share of the time since it began to, up to a limit.
// So a short restart is hardly prolonged, and callers that retry at once cannot spin.
inline constexpr int kRedialPauseOneIn = 8;
inline constexpr Duration kLongestRedialPause = 250ms;
// A client closes a connection that has been idle for between one and two of these periods.
inline constexpr Duration kIdlePeriod = 3min;

// A server checks each connection this often. It closes the connection if the client has not
// authenticated, or if no frame has been completed for kMaxIdleChecks checks.
inline constexpr Duration kIdleCheckPeriod = 10s;
inline constexpr int kMaxIdleChecks = 60;
// A half-received fragment gets less time, because it pins memory in the arena.
inline constexpr int kMaxChecksAtOneFragment = 12;
// The limits of a secure node for a client that has not authenticated yet.
inline constexpr size_t kMaxAnonymousHeaderBytes = 8 * kKiB;
inline constexpr size_t kMaxAnonymousOwedReplies = 64;

// The connections accepted before the loop serves others, so that a burst does not delay reads.
inline constexpr int kAcceptsPerTurn = 64;
// A server at its limit of connections closes those of a tenant that were asked to go this long
// ago.
inline constexpr Duration kTimeToGoAway = 2s;
// The pause when a server is at its limit of connections, or has no free descriptor.
inline constexpr Duration kAcceptRetryDelay = 100ms;

// A timer that is this late means that the process was stalled, and the reply that it waits for may
// have arrived meanwhile. So the loop reads its sockets before such a timer fires. Asio polls once
// in an iteration and runs the handlers in the next, so three iterations read twice.
inline constexpr Duration kStall = 5ms;
inline constexpr int kTurnsAfterStall = 3;

}  // namespace shardkeep::net
