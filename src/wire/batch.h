// The limits of a Batch, and how a node serves one. core/flow/batcher.h makes them.
#pragma once

#include "wire/transport.h"

namespace shardkeep {

// A node serves a batch in one event, and holds its payload on the heap. Batches of 64 KiB made
// reads slower (journal/batches.md).
inline constexpr int kMaxBatchParts = 64;
inline constexpr size_t kMaxBatchBytes = 16 * kKiB;

// Returns no memory if the payload is too large.
Bytes receive_buffer_for_batch(BufferPool& buffers, size_t size);

// Hands each part to `service` as a request of its own, so every check and quota that applies to a
// Get or a Put applies to it. The batch is answered once all its parts are.
void serve_batch(Service& service, BufferPool& buffers, const wire::Request& request,
                 const Bytes& payload, const Responder& respond);

}  // namespace shardkeep
