#include "wire/batch.h"

#include <numeric>

#include "wire/reply.h"

namespace shardkeep {
namespace {

// Collects the replies to the parts. A node with a disk gives them later, and in any order.
struct Answers {
  void count_one() {
    if (--awaited == 0) respond(replies, std::move(pieces));
  }

  Responder respond;
  Bytes pieces;
  wire::Reply replies = {};
  int awaited = 1;  // One more than the parts, until all have been handed out.
};

void serve_part(Service& service, const wire::Request& part, Bytes payload, ByteSpan into,
                const std::shared_ptr<Answers>& answers) {
  ++answers->awaited;
  wire::Reply* place = answers->replies.add_parts();
  service.handle(part, std::move(payload), [=](const wire::Reply& reply, const Bytes& piece) {
    *place = reply;
    if (piece.size() == into.size()) {
      copy_bytes(piece.span, into);
    } else {
      // The buffer is recycled, and may hold another tenant's bytes.
      std::ranges::fill(into, std::byte{0});
    }
    answers->count_one();
  });
}

void serve_gets(Service& service, const wire::Batch& batch, wire::Request& part,
                const std::shared_ptr<Answers>& answers) {
  ByteSpan into = answers->pieces.span;
  for (const wire::Get& get : batch.gets()) {
    *part.mutable_get() = get;
    *part.mutable_get()->mutable_slot() = batch.slot();
    serve_part(service, part, {}, into.first(get.length()), answers);
    into = into.subspan(get.length());
  }
}

void serve_puts(Service& service, const wire::Batch& batch, wire::Request& part, ByteView from,
                const std::shared_ptr<Answers>& answers) {
  for (int i = 0; i < batch.puts_size(); ++i) {
    *part.mutable_put() = batch.puts(i);
    *part.mutable_put()->mutable_slot() = batch.slot();
    const size_t size = batch.put_bytes(i);
    Bytes fragment = size > 0 ? service.receive_buffer_for(part, size) : Bytes{};
    copy_bytes(from.first(fragment.size()), fragment.span);
    serve_part(service, part, std::move(fragment), {}, answers);
    from = from.subspan(size);
  }
}

}  // namespace

Bytes receive_buffer_for_batch(BufferPool& buffers, size_t size) {
  return size <= kMaxBatchBytes ? buffers.take(size) : Bytes{};
}

void serve_batch(Service& service, BufferPool& buffers, const wire::Request& request,
                 const Bytes& payload, const Responder& respond) {
  const wire::Batch& batch = request.batch();
  uint64_t get_bytes = 0;
  for (const wire::Get& get : batch.gets()) get_bytes += get.length();
  const uint64_t put_bytes =
      std::accumulate(batch.put_bytes().begin(), batch.put_bytes().end(), uint64_t{0});
  if (batch.gets_size() + batch.puts_size() > kMaxBatchParts ||
      get_bytes + put_bytes > kMaxBatchBytes || batch.put_bytes_size() != batch.puts_size()) {
    return respond(reply_of(wire::Reply::INVALID, "the batch is malformed or too large"), {});
  }
  // The transport skips a payload that arrives before its sender is known to have the right.
  if (payload.size() != put_bytes) {
    return respond(reply_of(wire::Reply::UNAVAILABLE, "the batch's payload is missing"), {});
  }
  wire::Request part;
  part.set_priority(request.priority());
  const auto answers = std::make_shared<Answers>(
      Answers{respond, get_bytes > 0 ? buffers.take(get_bytes) : Bytes{}});
  serve_gets(service, batch, part, answers);
  serve_puts(service, batch, part, payload.span, answers);
  answers->count_one();
}

}  // namespace shardkeep
