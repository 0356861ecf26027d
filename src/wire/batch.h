// The limits of a Batch, and how a node serves one. core/flow/batcher.h makes them.
#pragma once

#include "wire/transport.h"

namespace shardkeep {

// These bound a Get of several records too. A node serves either in one event, and holds its
// payload on the heap. The bytes are those of a usual block's fragment.
inline constexpr int kMaxBatchParts = 256;
inline constexpr size_t kMaxBatchBytes = 256 * kKiB;

// Returns no memory if the payload is too large.
Bytes receive_buffer_for_batch(BufferPool& buffers, size_t size);

// Hands each part to `service` as a request of its own, so every check and quota that applies to a
// Get or a Put applies to it. The batch is answered once all its parts are.
void serve_batch(Service& service, BufferPool& buffers, const wire::Request& request,
                 const Bytes& payload, const Responder& respond);

}  // namespace shardkeep
