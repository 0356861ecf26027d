#include "io/access/guard.h"

#include <spdlog/spdlog.h>

#include "core/paxos/mark.h"
#include "io/access/passes.h"
#include "io/access/reach.h"
#include "io/access/rules.h"
#include "io/access/vouchers.h"
#include "io/crypto/tls.h"
#include "wire/extent.h"
#include "wire/relay.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

using wire::Reply;
using wire::Request;

constexpr const char* kExpired =
    "the token has expired: get a new one (`shardkeep token`), and call `set_token` or connect "
    "again";
constexpr const char* kNotSigned =
    "the token is not signed by a present key of this cluster: get a new one (`shardkeep token`), "
    "and call `set_token` or connect again";

bool has_expired(const Claims& claims) {
  return claims.expiry_unix_s != 0 && claims.expiry_unix_s <= static_cast<uint64_t>(time(nullptr));
}

// Nodes know each other by certificate, so none would notice that another's clock or keys make it
// refuse tokens. A survey therefore compares both (core/repair/steward/safety.cc). Nor would they
// notice an expired certificate or another authority, since their connections stay open.
Responder telling_credentials(uint64_t keys, Tls* tls, Responder respond) {
  const bool is_trusted = tls == nullptr || tls->is_trusted();
  const uint64_t authorities = tls == nullptr ? 0 : tls->digest_of_authorities();
  return [=, respond = std::move(respond)](Reply reply, Bytes payload) {
    if (reply.has_safety()) {
      reply.mutable_safety()->set_unix_s(time(nullptr));
      reply.mutable_safety()->set_token_keys(keys);
      reply.mutable_safety()->set_authorities(authorities);
      if (!is_trusted)
        reply.mutable_safety()->add_objections()->set_kind(wire::Objection::BAD_CERTIFICATE);
    }
    respond(reply, std::move(payload));
  };
}

// A tenant has written the contacts in a closed mark, and must not choose what an administrator
// dials.
Responder with_own_contacts(const FindAddress& find_address, Responder respond) {
  return [&find_address, respond = std::move(respond)](const Reply& stored, Bytes payload) {
    if (!stored.vote().mark().has_successor()) return respond(stored, std::move(payload));
    Reply reply = stored;
    wire::Successor& successor = *reply.mutable_vote()->mutable_mark()->mutable_successor();
    successor.clear_contacts();
    for (const wire::Slot& slot : successor.extent().slots()) {
      wire::Contact& contact = *successor.add_contacts();
      contact.set_node(slot.holder().node());
      contact.set_address(find_address(NodeId{contact.node()}));
    }
    respond(reply, std::move(payload));
  };
}

Responder with_passes(const TokenKeys& keys, Responder respond) {
  return [&keys, respond = std::move(respond)](const Reply& bare, Bytes payload) {
    if (bare.view().ancestors().empty()) return respond(bare, std::move(payload));
    Reply reply = bare;
    add_passes(keys, *reply.mutable_view());
    respond(reply, std::move(payload));
  };
}

Responder telling_at_most(uint64_t free_bytes, Responder respond) {
  return [free_bytes, respond = std::move(respond)](const Reply& reply, Bytes payload) {
    if (reply.free_bytes() <= free_bytes) return respond(reply, std::move(payload));
    Reply with_less = reply;
    with_less.set_free_bytes(free_bytes);
    respond(with_less, std::move(payload));
  };
}

Reply at_quota(const std::string& why) {
  Reply reply = reply_of(Reply::FULL, why);
  reply.set_at_quota(true);
  return reply;
}

}  // namespace

class Guard::GuardedService final : public ConnectionService {
 public:
  GuardedService(Guard& guard, std::function<bool()> is_node)
      : guard_(guard), is_node_(std::move(is_node)) {}

  bool is_anonymous() override { return role() == Role::kAnonymous; }
  std::string tenant() override { return role() == Role::kTenant ? claims_->tenant : ""; }

  Bytes receive_buffer_for(const Request& request, size_t size) override {
    if (guard_.node_.is_for_another(request)) return {};
    if (!(request.has_put() || request.has_batch()) || refusal_of(request)) return {};
    if (is_for_an_untaken_slot(request)) return {};
    if (has_quota()) {
      reservation_ = guard_.quotas_.reserve(*claims_, request, size);
      // Without a receive buffer, the holder answers FULL.
      over_quota_ = !reservation_;
      if (over_quota_) return {};
    }
    return guard_.node_.receive_buffer_for(request, size);
  }

  void handle(const Request& request, Bytes payload, Responder respond) override {
    reservation_.reset();
    const bool is_over_quota = std::exchange(over_quota_, false);
    if (is_over_quota) respond = blaming_the_quota(std::move(respond));
    if (request.has_hello()) return respond(greet(request.hello()), {});
    // This comes first, because a refusal would be taken for the word of the node that was meant.
    if (guard_.node_.is_for_another(request)) {
      if (role() == Role::kNode) return guard_.node_.handle(request, {}, std::move(respond));
      if (role() == Role::kAnonymous) return respond(not_the_addressee(), {});
      return respond(not_the_addressee(), {});
    }
    if (const auto refusal = refusal_of(request)) return refuse(*refusal, respond);
    if (is_for_an_untaken_slot(request))
      return guard_.node_.handle(request, {}, std::move(respond));
    if (request.has_batch() && is_over_quota) return respond(reply_of(Reply::FULL), {});
    if (!claims_ || claims_->tenant.empty()) {
      if (request.has_node_status()) {
        guard_.refresh_keys();
        respond = telling_credentials(guard_.keys_.digest(), guard_.tls_, std::move(respond));
      }
      if (claims_) respond = with_own_contacts(guard_.find_address_, std::move(respond));
      if (request.has_slot_limit()) return place(request, std::move(respond));
      return guard_.node_.handle(request, std::move(payload), std::move(respond));
    }
    if (is_for_a_relay(request)) return guard_.node_.handle(request, {}, std::move(respond));
    if (requirement_of(request).listed)
      return reach_.list(guard_.node_, request, std::move(respond));
    if (request.has_create() || request.lookup().with_ancestors())
      respond = with_passes(guard_.keys_, std::move(respond));
    if (needs_its_pass(request))
      return read(request.has_list() ? within_its_pass(request) : request, std::move(respond));
    if (claims_->is_read_only) return read(request, std::move(respond));
    if (request.has_take_snapshot()) {
      const wire::SlotLimit limit = guard_.quotas_.slot_limit(*claims_, /*for_a_roll=*/true);
      if (!guard_.quotas_.has_room_in_etcd(limit))
        return refuse(at_quota(guard_.quotas_.why_no_room_in_etcd(limit)), respond);
    }
    if (request.has_prepare()) return prepare(request, std::move(respond));
    if (request.has_create()) return create(request, std::move(respond));
    if (request.has_release() && has_quota()) return release(request, std::move(respond));
    if (has_quota() && !guard_.quotas_.charge(*claims_, request, payload.size())) {
      return blaming_the_quota(std::move(respond))(reply_of(Reply::FULL), {});
    }
    if (has_quota() && (request.has_put() || request.has_batch())) {
      respond =
          telling_at_most(guard_.quotas_.room_for_a_writer(claims_->tenant), std::move(respond));
    }
    guard_.node_.handle(request, std::move(payload), std::move(respond));
  }

 private:
  // A later Hello renews the token. If it is refused, a token that was good stays in force.
  Reply greet(const wire::Hello& hello) {
    if (tenant_) {
      guard_.refresh_keys();
      const std::optional<Claims> claims = guard_.keys_.verify(hello.token());
      next_token_ = claims ? "" : hello.token();
      if (!claims || has_expired(*claims))
        return reply_of(Reply::DENIED, claims ? kExpired : kNotSigned);
      if (claims->tenant != *tenant_)
        return reply_of(Reply::DENIED, "that is another tenant's token");
    }
    token_ = hello.token();
    keys_version_ = 0;
    if (role() == Role::kTenant) {
      wire::UsagePage::Entry& seen = guard_.quotas_seen_[claims_->tenant];
      seen.set_quota_bytes(claims_->quota_bytes);
      seen.set_quota_seen_unix_ms(guard_.runtime_.clock.wall_time() / 1ms);
    }
    if (is_anonymous()) return reply_of(Reply::DENIED, why_not(Role::kAnonymous, Role::kTenant));
    return reply_of(Reply::OK);
  }

  // A signature is checked once for each version of the keys, and the expiry every time.
  Role role() {
    if (is_node_()) return Role::kNode;
    guard_.refresh_keys();
    if (std::exchange(keys_version_, guard_.keys_version_) != guard_.keys_version_) {
      if (const auto next = guard_.keys_.verify(next_token_); next && next->tenant == tenant_)
        token_ = std::exchange(next_token_, "");
      claims_ = guard_.keys_.verify(token_);
      reach_ = claims_ ? Reach(*claims_) : Reach();
      if (claims_) tenant_ = claims_->tenant;
    }
    if (!claims_ || has_expired(*claims_)) return Role::kAnonymous;
    return claims_->tenant.empty() ? Role::kAdministrator : Role::kTenant;
  }

  bool has_quota() const { return claims_ && claims_->quota_bytes != 0; }

  Responder blaming_the_quota(Responder respond) {
    guard_.runtime_.counters.add("access.over_quota");
    if (!claims_) return respond;  // Its key was retired while the fragment arrived.
    return [why = guard_.quotas_.why_no_bytes(*claims_), respond = std::move(respond)](
               Reply reply, Bytes payload) {
      if (reply.status() == Reply::FULL) reply.set_detail(why);
      respond(reply, std::move(payload));
    };
  }

  std::optional<Reply> refusal_of(const Request& request) {
    const Requirement requirement = requirement_of(request);
    const Role role = this->role();
    if (role < requirement.role) return reply_of(Reply::DENIED, why_not(role, requirement.role));
    if (role == Role::kTenant && claims_->is_read_only && !only_reads(request))
      return reply_of(Reply::DENIED, "the token is read-only");
    if (is_for_an_untaken_slot(request)) {
      const std::string& session = absent_slot_of(request)->session();
      if (role != Role::kTenant || session.empty() || reach_.has(session)) return std::nullopt;
    }
    if (requirement.slot != nullptr && !requirement.slot->session().empty()) {
      const std::string* session = session_of(*requirement.slot);
      if (!session || *session != requirement.slot->session()) return reply_of(Reply::NO_SLOT);
    }
    if (role != Role::kTenant) return std::nullopt;
    if (is_for_a_relay(request) && !heir_in(guard_.keys_, request))
      return reply_of(Reply::DENIED, "a relay needs a pass for those records");
    if ((request.has_put() || request.has_batch() || request.has_prepare()) && has_quota() &&
        !guard_.quotas_.knows_shares()) {
      return reply_of(Reply::UNAVAILABLE, "this node is still learning the member list");
    }
    const std::string* session = requirement.session;
    if (requirement.slot != nullptr) {
      session = session_of(*requirement.slot);
      // Refuse here, because the node's repair also serves fragments of slots that it does not
      // hold.
      if (session == nullptr) return reply_of(Reply::NO_SLOT);
    }
    const std::string* named = session ? session : requirement.listed;
    if (named && !named->starts_with(claims_->prefix()))
      return reply_of(Reply::DENIED, "that is not this tenant's");
    if (session == nullptr || reaches(*session, request)) return std::nullopt;
    return reply_of(Reply::DENIED, "the name starts with none of the token's prefixes");
  }

  // A fork needs its parent's name too, and an inherited block only the fork's.
  bool reaches(const std::string& session, const Request& request) const {
    const auto is_within_reach = [this](const wire::Base& base) {
      return reach_.has(base.session());
    };
    if (reach_.has(session))
      return std::ranges::all_of(request.create().manifest().bases(), is_within_reach);
    const std::string* heir = heir_in(guard_.keys_, request);
    return heir && reach_.has(*heir);
  }

  bool needs_its_pass(const Request& request) const {
    const wire::SlotRef& slot = slot_with_pass(request);
    return slot.has_pass() && !reach_.has(*session_of(slot));
  }

  // The node takes it only if etcd has it in the session that the request names, and serves nothing
  // of it before the next request (R3).
  bool is_for_an_untaken_slot(const Request& request) const {
    const wire::SlotRef* slot = absent_slot_of(request);
    return slot != nullptr && session_of(*slot) == nullptr;
  }

  const std::string* session_of(const wire::SlotRef& slot) const {
    const auto* holding = guard_.store_.find({ExtentId{slot.extent()}, slot.slot()});
    return holding ? &holding->state.session() : nullptr;
  }

  const char* why_not(Role role, Role needed) const {
    if (needed == Role::kNode) return "only a node may ask that";
    if (role != Role::kAnonymous) return "that takes an administrator's token";
    if (token_.empty()) return "this cluster needs a token: set SHARDKEEP_TOKEN";
    return claims_ ? kExpired : kNotSigned;
  }

  // Two requests of a reader leave a trace in the slot, by which a false one could stop the owner.
  void read(const Request& request, Responder respond) {
    if (request.get().for_verdict() && !is_past(request.get())) {
      return respond(reply_of(Reply::UNAVAILABLE, "this slot has no mark with that record"), {});
    }
    if (request.list().recoveries() == 0)
      return guard_.node_.handle(request, {}, std::move(respond));
    Request listing = request;
    listing.mutable_list()->clear_recoveries();
    guard_.node_.handle(listing, {}, std::move(respond));
  }

  // Whether no writer can still need the slot to take that record, or one before it (R11).
  bool is_past(const wire::Get& get) const {
    const auto* holding = guard_.store_.find({ExtentId{get.slot().extent()}, get.slot().slot()});
    const wire::Mark mark = holding->state.parse_vote().mark();
    return holding->state.incarnation() == 0 || mark.closed() ||
           (get.number() < length_of(mark) && get.ballot() <= mark.ballot());
  }

  void refuse(const Reply& reply, const Responder& respond) {
    if (reply.status() == Reply::DENIED) guard_.runtime_.counters.add("access.denied");
    if (reply.status() == Reply::FULL) guard_.runtime_.counters.add("access.over_quota");
    respond(reply, {});
  }

  void release(const Request& request, Responder respond) {
    const wire::SlotRef& slot = request.release().slot();
    guard_.quotas_.credit(claims_->tenant, {ExtentId{slot.extent()}, slot.slot()},
                          [&] { guard_.node_.handle(request, {}, std::move(respond)); });
  }

  // A Ping or an Agree that a gateway sends on a tenant's behalf.
  void place(const Request& request, Responder respond) {
    Quotas& quotas = guard_.quotas_;
    if (!quotas.has_slot_left(request.slot_limit())) {
      return refuse(at_quota(quotas.why_no_slot(request.slot_limit())), respond);
    }
    if (!quotas.has_room_in_etcd(request.slot_limit())) {
      return refuse(at_quota(quotas.why_no_room_in_etcd(request.slot_limit())), respond);
    }
    if (request.has_agree()) {
      quotas.charge_slot(request.slot_limit());
    } else {
      const uint64_t room = quotas.room_for_placement(request.slot_limit().tenant());
      respond = telling_at_most(room, std::move(respond));
    }
    guard_.node_.handle(request, {}, std::move(respond));
  }

  // Always overwrites the limit, because one that the tenant sent could name another tenant.
  void set_slot_limit(Request& request) const {
    const bool for_a_roll = request.prepare().position() > 0;
    *request.mutable_slot_limit() = guard_.quotas_.slot_limit(*claims_, for_a_roll);
  }

  void prepare(Request request, Responder respond) {
    set_slot_limit(request);
    auto on_reply = [&keys = guard_.keys_, prepare = request.prepare(),
                     respond = std::move(respond)](Reply reply, const Bytes& /*payload*/) {
      if (reply.has_prepared()) add_voucher(keys, prepare, *reply.mutable_prepared());
      respond(reply, {});
    };
    guard_.node_.handle(request, {}, std::move(on_reply));
  }

  void create(Request request, Responder respond) {
    set_slot_limit(request);
    const bool good = redeem_vouchers(guard_.keys_, *request.mutable_create());
    if (good) return guard_.node_.handle(request, {}, std::move(respond));
    refuse(reply_of(Reply::DENIED, "that is not what was prepared for this session"), respond);
  }

  Guard& guard_;
  std::function<bool()> is_node_;
  std::optional<std::string> tenant_;  // Of its first signed token. It never changes.
  std::string token_;
  std::string next_token_;  // A renewal whose key may be about to reach this node.
  uint64_t keys_version_ = 0;
  std::optional<Claims> claims_;
  Reach reach_;
  Pending reservation_;      // For the fragment that is arriving.
  bool over_quota_ = false;  // The reservation failed.
};

Result<std::unique_ptr<Guard>> Guard::open(Runtime runtime, Service& node, const Storage& store,
                                           FleetSize fleet_size, FindExtents find_extents,
                                           FindAddress find_address,
                                           const std::filesystem::path& keys_file) {
  std::unique_ptr<Guard> guard(new Guard(runtime, node, store, std::move(fleet_size),
                                         std::move(find_extents), std::move(find_address),
                                         keys_file));
  auto keys = TokenKeys::load(keys_file);
  if (!keys) return keys.error();
  guard->keys_ = *std::move(keys);
  return guard;
}

Guard::Guard(Runtime runtime, Service& node, const Storage& store, FleetSize fleet_size,
             FindExtents find_extents, FindAddress find_address,
             const std::filesystem::path& keys_file)
    : runtime_(runtime),
      node_(node),
      store_(store),
      find_address_(std::move(find_address)),
      keys_file_(keys_file),
      watch_({keys_file}),
      quotas_(runtime.clock, store, std::move(fleet_size), std::move(find_extents)) {}

std::unique_ptr<ConnectionService> Guard::admit(std::function<bool()> is_node) {
  return std::make_unique<GuardedService>(*this, std::move(is_node));
}

bool Guard::is_administrator(std::string_view token) {
  refresh_keys();
  const auto claims = keys_.verify(token);
  return claims && claims->tenant.empty() && !has_expired(*claims);
}

void Guard::add_quota(wire::UsagePage::Entry& tenant) const {
  const auto seen = quotas_seen_.find(tenant.name());
  if (seen != quotas_seen_.end()) tenant.MergeFrom(seen->second);
}

void Guard::refresh_keys() {
  if (!watch_.changed(runtime_.clock.now())) return;
  auto keys = TokenKeys::load(keys_file_);
  if (!keys) return spdlog::warn("keeping the old token keys: {}", keys.error().message);
  keys_ = *std::move(keys);
  ++keys_version_;
  spdlog::info("loaded {} token keys", keys_.size());
}

}  // namespace shardkeep
