// The limits of a Batch, and how a node serves one. core/stripe/cargo.h makes them.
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
// Put applies to it.
void serve_batch(Service& service, const wire::Request& request, const Bytes& payload,
                 const Responder& respond);

// The one reply that stands for all of a batch's parts. It is OK only if each was stored.
wire::Reply verdict_on_batch(const wire::Reply& reply, int parts);

}  // namespace shardkeep
