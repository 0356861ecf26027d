#include "repair/repair.h"

namespace shardkeep::repair {
namespace {

const wire::SlotRef* slot_written_by(const wire::Request& request) {
  if (request.has_put()) return &request.put().slot();
  if (request.has_accept()) return &request.accept().slot();
  return request.has_promise() ? &request.promise().slot() : nullptr;
}

}  // namespace

Repair::Repair(Runtime runtime, Transport& transport, Catalog& catalog, Membership& membership,
               Manifests& manifests, ManifestCache& cache, Store& store, const Address& own_address)
    : runtime_(runtime),
      context_(runtime_, transport, {own_address}),
      health_(runtime, catalog, membership,
              [this](const auto& nodes) { steward_.on_health(nodes); }),
      shop_{runtime_, context_, membership, manifests, cache, store, health_},
      lookout_(shop_),
      steward_(shop_, [this](const std::string& session) { lookout_.hand_over(session); }),
      rebuilder_(shop_),
      scrubber_(runtime_, store),
      steering_(membership) {}

bool Repair::handle(const wire::Request& request, Responder& respond) {
  if (request.has_restore()) {
    rebuilder_.handle(request, std::move(respond));
  } else if (request.has_steer()) {
    steering_.handle(request.steer(), std::move(respond));
  } else if (request.has_alert()) {
    wire::Reply reply;
    if (!steward_.alert(request.alert())) reply.set_status(wire::Reply::NOT_FOUND);
    respond(reply, {});
  } else if (request.has_get() && is_background(request.priority())) {
    std::optional<Answer> answer = rebuilder_.answer(request.get());
    if (!answer) return false;
    overhear(request, *answer);
    respond(answer->reply, std::move(answer->payload));
  } else {
    return false;
  }
  return true;
}

void Repair::overhear(const wire::Request& request, const Answer& answer) {
  if (request.has_get() && is_background(request.priority())) {
    runtime_.counters.add("repair.bytes_moved", answer.payload.size());
  }
  const wire::SlotRef* slot = slot_written_by(request);
  if (!slot || answer.reply.status() != wire::Reply::OK) return;
  const HoldingKey key{ExtentId{slot->extent()}, slot->slot()};
  if (request.has_put()) lookout_.on_put(key);
  steward_.overhear(shop_.store.find(key)->state.session(), request);
}

wire::RepairReport Repair::report() const {
  wire::RepairReport report;
  steward_.report(report);
  report.set_bytes_per_s(rebuilder_.bytes_per_s());
  return report;
}

}  // namespace shardkeep::repair
