#include "core/relay/relay.h"

#include "base/hash.h"
#include "coding/checksum.h"
#include "coding/reed_solomon.h"
#include "shardkeep/types.h"
#include "wire/batch.h"

namespace shardkeep::relay {
namespace {

using wire::Reply;

bool is_valid(const wire::Request& request) {
  const wire::Load& load = request.load();
  const int records = load.numbers_size();
  if ((request.priority() != wire::RESUME_CRITICAL && request.priority() != wire::RESUME_BULK) ||
      records == 0 || records > kMaxBatchParts || load.sizes_size() != records ||
      load.checksums_size() != records || load.slot().slot() > kAllLanes || load.k() == 0 ||
      load.k() > kMaxSlots || load.holder_slots_size() != load.holder_nodes_size() ||
      load.holder_slots_size() > 8 * kMaxSlots ||
      std::ranges::any_of(load.holder_slots(), [](uint32_t slot) { return slot >= kMaxSlots; })) {
    return false;
  }
  size_t bytes = 0;
  for (const uint32_t size : load.sizes()) bytes += size;
  return bytes <= kMaxBlockBytes && std::ranges::count(load.sizes(), 0) == 0 &&
         std::ssize(std::set(load.numbers().begin(), load.numbers().end())) == records;
}

uint32_t part_of(const wire::Load& load) {
  const uint32_t lane = load.slot().slot();
  return lane != kAllLanes && load.rank() == kRootRank ? kOfARoot : lane;
}

Key key_of(const wire::Load& load, int record) {
  return {load.slot().extent(), load.ballot(), load.numbers(record), part_of(load)};
}

size_t bytes_to_keep(const wire::Load& load, int record) {
  const size_t lane_bytes = fragment_size(load.sizes(record), kLanes);
  if (part_of(load) == kAllLanes) return load.sizes(record);
  return part_of(load) == kOfARoot ? kLanes * lane_bytes : lane_bytes;
}

Bytes lane_of(const CachedRecord& entry, uint32_t lane) {
  if (entry.key.part != kOfARoot) return entry.bytes;
  const size_t bytes = entry.bytes.size() / kLanes;
  return entry.bytes.slice(lane * bytes, bytes);
}

// The top team asks each record's own root, and a root asks holders for what fits into one Get.
std::map<uint32_t, std::vector<int>> in_groups(const wire::Load& load,
                                               const std::vector<int>& records) {
  std::map<uint32_t, std::vector<int>> groups;
  uint32_t key = 0;
  size_t bytes = 0;
  for (const int i : records) {
    if (load.rank() == kRootRank + 1) {
      key = root_of(load.slot().extent(), load.numbers(i), load.sizes(i));
    } else if (part_of(load) == kOfARoot) {
      const size_t more = fragment_size(load.sizes(i), static_cast<int>(load.k()));
      if (bytes + more > kMaxBatchBytes) std::tie(key, bytes) = std::pair(key + 1, 0);
      bytes += more;
    }
    groups[key].push_back(i);
  }
  return groups;
}

bool is_of(const CachedRecord& entry, const wire::Load& load, int record) {
  return entry.block_bytes == load.sizes(record) && entry.block_checksum == load.checksums(record);
}

bool is_intact(const CachedRecord& entry) {
  if (entry.key.part < kLanes) return checksum(entry.bytes.span) == entry.checksum;
  return checksum(entry.bytes.span.first(entry.block_bytes)) == entry.block_checksum;
}

// Answers one Load once all its records are there, or one has failed.
class LoadAnswer {
 public:
  LoadAnswer(const wire::Load& load, Responder respond)
      : lane_(load.slot().slot()), awaited_(load.numbers_size()), respond_(std::move(respond)) {
    reply_.mutable_checksums()->Resize(awaited_, 0);
  }

  void take(int record, const CachedRecord* entry) {
    if (!respond_) return;
    if (!entry) return finish(respond_, reply_of(Reply::NO_FRAGMENT), Bytes{});
    const bool is_a_roots = entry->key.part == kOfARoot;
    reply_.set_checksums(record,
                         is_a_roots ? checksum(lane_of(*entry, lane_).span) : entry->checksum);
    if (--awaited_ == 0) finish(respond_, reply_, Bytes{});
  }

 private:
  const uint32_t lane_;
  int awaited_;
  Responder respond_;
  Reply reply_;
};

}  // namespace

Relay::Relay(Peers& peers, Flows& flows, const Membership& membership, const Settings& settings,
             size_t arena_bytes)
    : runtime_(peers.runtime()),
      flows_(flows),
      membership_(membership),
      least_members_(settings.least_members),
      at_this_holder_(settings.crowd_readers, kHeatWindow),
      cache_(runtime_,
             std::clamp(arena_bytes / kArenaBytesPerCacheByte, kLeastCacheBytes, kMostCacheBytes)) {
}

Responder Relay::naming_relays(const wire::Request& request, Responder respond) {
  if (membership_.member_list().size() < least_members_) return respond;
  const wire::Pass& pass = slot_with_pass(request).pass();
  const uint64_t reader = mix(pass.reader(), hash_of(request.from_host()));
  if (!at_this_holder_.note(pass.base(), reader, runtime_.clock.now())) return respond;
  const bool is_of_a_stream = request.priority() >= wire::RESUME_CRITICAL;
  if (pass.knows_relays() || (request.has_get() && (!is_of_a_stream || request.get().offset() > 0)))
    return respond;
  runtime_.counters.add("relay.readers_told");
  return [relays = tree_.for_reader(pass.base(), runtime_.random.next(), request.from_host()),
          respond = std::move(respond)](Reply reply, Bytes payload) {
    *reply.mutable_relays() = relays;
    respond(reply, std::move(payload));
  };
}

void Relay::handle(const wire::Request& request, Responder respond) {
  request.has_get() ? get(request.get(), respond) : load(request, std::move(respond));
}

std::optional<Bytes> Relay::bytes_of(const wire::Get& get, uint32_t number) {
  const uint32_t lane = get.slot().slot();
  Key key{get.slot().extent(), get.ballot(), number, lane};
  const CachedRecord* entry = lane <= kAllLanes ? cache_.find(key) : nullptr;
  key.part = kOfARoot;
  if (lane < kLanes && !(entry && entry->is_ready)) entry = cache_.find(key);
  return entry && entry->is_ready ? std::optional(lane_of(*entry, lane)) : std::nullopt;
}

void Relay::get(const wire::Get& get, const Responder& respond) {
  const auto refuse = [&] { respond(reply_of(Reply::INVALID, "that range is not there"), {}); };
  if (get.further_size() >= kMaxBatchParts || get.for_verdict()) return refuse();
  std::vector<Bytes> parts;
  size_t bytes = 0;
  for (int i = 0; i <= get.further_size(); ++i) {
    auto part = bytes_of(get, i == 0 ? get.number() : get.further(i - 1));
    if (!part) return respond(reply_of(Reply::NO_FRAGMENT), {});
    bytes += parts.emplace_back(*std::move(part)).size();
  }
  if (uint64_t{get.offset()} + get.length() > bytes) return refuse();
  if (parts.size() > 1 && (get.length() != bytes || bytes > kMaxBlockBytes)) return refuse();
  runtime_.counters.add("relay.bytes_sent", get.length());
  if (parts.size() == 1) return respond({}, parts.front().slice(get.offset(), get.length()));
  Bytes joined = runtime_.buffers.take(bytes);
  ByteSpan rest = joined.span;
  for (const Bytes& part : parts) {
    copy_bytes(part.span, rest);
    rest = rest.subspan(part.size());
  }
  respond({}, std::move(joined));
}

CachedRecord* Relay::find_sound(const wire::Load& load, int record) {
  CachedRecord* entry = cache_.find(key_of(load, record));
  if (!entry || !entry->is_ready) return entry;
  if (is_of(*entry, load, record) && (!load.verify() || is_intact(*entry))) return entry;
  runtime_.counters.add("relay.entries_dropped");
  cache_.erase(*entry);
  return nullptr;
}

void Relay::load(const wire::Request& request, Responder respond) {
  if (!is_valid(request)) return respond(reply_of(Reply::INVALID, "that is no valid Load"), {});
  const wire::Load& load = request.load();
  const wire::Pass& pass = load.slot().pass();
  // A lone reader would only pay for one more copy.
  if (part_of(load) == kAllLanes &&
      !on_this_host_.note(pass.base(), pass.reader(), runtime_.clock.now())) {
    return respond(reply_of(Reply::REFUSED), {});
  }
  size_t bytes = 0;
  size_t missing = 0;
  for (int i = 0; i < load.numbers_size(); ++i) {
    const CachedRecord* entry = find_sound(load, i);
    // A fetch from lower in the tree may itself be waiting for this caller.
    if (entry && !entry->is_ready && (entry->rank > load.rank() || !is_of(*entry, load, i)))
      return respond(reply_of(Reply::UNAVAILABLE), {});
    bytes += entry ? 0 : bytes_to_keep(load, i);
    missing += entry ? 0 : 1;
  }
  if (!cache_.make_room(missing, bytes)) return respond(reply_of(Reply::FULL), {});

  const auto answer = std::make_shared<LoadAnswer>(load, std::move(respond));
  std::vector<int> to_fetch;
  for (int i = 0; i < load.numbers_size(); ++i) {
    CachedRecord* entry = cache_.find(key_of(load, i));
    if (!entry) {
      entry = &cache_.add(key_of(load, i), bytes_to_keep(load, i));
      entry->block_bytes = load.sizes(i);
      entry->block_checksum = load.checksums(i);
      entry->rank = load.rank();
      to_fetch.push_back(i);
    }
    if (entry->is_ready) {
      answer->take(i, entry);
    } else {
      entry->waiters.emplace_back(std::bind_front(&LoadAnswer::take, answer, i));
    }
  }
  for (const auto& [key, records] : in_groups(load, to_fetch)) fetch(request, records);
}

void Relay::fetch(const wire::Request& request, const std::vector<int>& records) {
  const wire::Load& asked = request.load();
  const auto fetching = fetchings_.emplace(fetchings_.end());
  wire::Load load = asked;
  load.clear_numbers();
  load.clear_sizes();
  load.clear_checksums();
  for (const int i : records) {
    fetching->entries.push_back(cache_.find(key_of(asked, i)));
    load.add_numbers(asked.numbers(i));
    load.add_sizes(asked.sizes(i));
    load.add_checksums(asked.checksums(i));
  }
  give_up_after(fetching, kFetchWithin);
  part_of(load) == kOfARoot ? ask_holders(fetching, load, request.priority())
                            : ask_relays(fetching, std::move(load), request.priority());
}

// The gather has no pass, so the holders do not take it for another reader.
void Relay::ask_holders(FetchingAt fetching, const wire::Load& load, wire::Priority priority) {
  auto sources = std::make_shared<std::vector<Source>>();
  for (int i = 0; i < load.holder_nodes_size(); ++i) {
    if (const KnownMember* known = membership_.find(NodeId{load.holder_nodes(i)})) {
      sources->push_back(
          {static_cast<int>(load.holder_slots(i)), known->member().address(), known->id()});
    }
  }
  GatherPlan plan{.route = {.extent = ExtentId{load.slot().extent()},
                            .ballot = Ballot{load.ballot()},
                            .k = static_cast<int>(load.k()),
                            .sources = std::move(sources),
                            .likely = load.likely_slots(),
                            .priority = priority}};
  for (const CachedRecord* entry : fetching->entries) {
    const ByteSpan all = entry->bytes.span;
    std::ranges::fill(all.subspan(entry->block_bytes), std::byte{0});
    plan.blocks.push_back(
        {entry->key.number, entry->block_checksum, all.first(entry->block_bytes)});
  }
  plan.on_block = [this, fetching](size_t, bool is_verified) {
    if (!is_verified || ++fetching->verified == fetching->entries.size())
      end(fetching, is_verified);
  };
  plan.on_short = [this, fetching] { give_up_after(fetching, {}); };
  fetching->from_holders.emplace(flows_.of(priority), std::move(plan),
                                 [this, fetching](const Status&) { end(fetching, false); });
}

void Relay::ask_relays(FetchingAt fetching, wire::Load load, wire::Priority priority) {
  const uint64_t base = load.slot().pass().base();
  const uint32_t lane = load.slot().slot();
  const uint32_t root = root_of(load.slot().extent(), load.numbers(0), load.sizes(0));
  RelayedPlan plan{.relays = std::make_shared<wire::Relays>(
                       lane == kAllLanes ? tree_.for_own_host(base)
                                         : tree_.above(base, load.rank(), lane, root)),
                   .lane = lane == kAllLanes ? std::nullopt : std::optional(lane),
                   .priority = priority};
  plan.load = std::move(load);
  for (const CachedRecord* entry : fetching->entries) plan.into.push_back(entry->bytes.span);
  fetching->from_relays = std::make_unique<RelayedFetch>(
      flows_.of(priority), std::move(plan), [this, fetching](RelayedFetch::Outcome outcome) {
        for (size_t i = 0; i < fetching->entries.size(); ++i)
          fetching->entries[i]->checksum = fetching->from_relays->checksums()[i];
        end(fetching, outcome == RelayedFetch::Outcome::kVerified);
      });
}

void Relay::give_up_after(FetchingAt fetching, Duration time) {
  fetching->giving_up = runtime_.clock.after(time, [this, fetching] { end(fetching, false); });
}

void Relay::end(FetchingAt fetching, bool is_verified) {
  const std::vector<CachedRecord*> entries = std::move(fetching->entries);
  fetchings_.erase(fetching);
  if (!is_verified) runtime_.counters.add("relay.fetches_failed");
  for (CachedRecord* entry : entries) {
    if (is_verified) runtime_.counters.add("relay.bytes_fetched", entry->bytes.size());
    is_verified ? cache_.set_ready(*entry) : cache_.erase(*entry);
  }
}

}  // namespace shardkeep::relay
