#include "wire/batch.h"

#include <numeric>

#include "wire/reply.h"

namespace shardkeep {
namespace {

// Collects the replies to the parts. A node with a disk gives them later, and in any order.
struct Answers {
  void count_one() {
    if (--awaited == 0) respond(replies, {});
  }

  Responder respond;
  wire::Reply replies = {};
  int awaited = 1;  // One more than the parts, until all have been handed out.
};

void serve_puts(Service& service, const wire::Batch& batch, wire::Request& part, ByteView from,
                const std::shared_ptr<Answers>& answers) {
  for (int i = 0; i < batch.puts_size(); ++i) {
    *part.mutable_put() = batch.puts(i);
    *part.mutable_put()->mutable_slot() = batch.slot();
    const size_t size = batch.put_bytes(i);
    Bytes fragment = size > 0 ? service.receive_buffer_for(part, size) : Bytes{};
    copy_bytes(from.first(fragment.size()), fragment.span);
    ++answers->awaited;
    wire::Reply* place = answers->replies.add_parts();
    service.handle(part, std::move(fragment), [=](const wire::Reply& reply, const Bytes&) {
      *place = reply;
      answers->count_one();
    });
    from = from.subspan(size);
  }
}

}  // namespace

Bytes receive_buffer_for_batch(BufferPool& buffers, size_t size) {
  return size <= kMaxBatchBytes ? buffers.take(size) : Bytes{};
}

void serve_batch(Service& service, const wire::Request& request, const Bytes& payload,
                 const Responder& respond) {
  const wire::Batch& batch = request.batch();
  const uint64_t put_bytes =
      std::accumulate(batch.put_bytes().begin(), batch.put_bytes().end(), uint64_t{0});
  if (batch.puts_size() > kMaxBatchParts || put_bytes > kMaxBatchBytes ||
      batch.put_bytes_size() != batch.puts_size()) {
    return respond(reply_of(wire::Reply::INVALID, "the batch is malformed or too large"), {});
  }
  // The transport skips a payload that arrives before its sender is known to have the right.
  if (payload.size() != put_bytes) {
    return respond(reply_of(wire::Reply::UNAVAILABLE, "the batch's payload is missing"), {});
  }
  wire::Request part;
  part.set_priority(request.priority());
  const auto answers = std::make_shared<Answers>(Answers{respond});
  serve_puts(service, batch, part, payload.span, answers);
  answers->count_one();
}

wire::Reply verdict_on_batch(const wire::Reply& reply, int parts) {
  if (reply.status() != wire::Reply::OK) return reply;
  if (reply.parts_size() != parts) {
    return reply_of(wire::Reply::INVALID, "the reply does not match the batch");
  }
  for (const wire::Reply& part : reply.parts()) {
    if (part.status() != wire::Reply::OK || part.partial()) return part;
  }
  return reply.parts(parts - 1);
}

}  // namespace shardkeep
