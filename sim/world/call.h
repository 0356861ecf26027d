// One request and its reply on the virtual network. It implements wire/transport.h, and
// deliberately uses every freedom that the interface allows, to expose code that assumes more.
#pragma once

#include <memory>
#include <vector>

#include "sim/world/packet.h"
#include "sim/world/process.h"

namespace shardkeep::sim {

// The same packet travels to the server as the request, and returns as the reply.
class Call final : public Packet, public std::enable_shared_from_this<Call> {
 public:
  static Pending start(Process& caller, const Address& to, wire::Request request,
                       CallBuffers buffers, ReplyHandler on_reply);

  Call(Process& caller, wire::Request request, CallBuffers buffers, ReplyHandler on_reply);

  bool depart() override;
  void arrive() override;
  void break_off() override;
  size_t size_bytes() const override;
  std::string describe() const override;

  void lose_server();

 private:
  class Ticket;

  bool is_awaited() const { return on_reply_ != nullptr && caller_.is_alive(); }
  Network& network() const;
  void load(ByteView payload);
  void reach_server();
  void receive_payload();
  void serve();
  void respond(const wire::Reply& answer, Bytes payload);
  void leave_server();
  void turn_round(const wire::Reply& answer);
  void hand_over();

  Process& caller_;
  wire::Request request_;
  CallBuffers buffers_;
  ReplyHandler on_reply_;  // Empty once it has run, or the call is cancelled.
  wire::Reply reply_;
  std::vector<std::byte> in_flight_;  // The payload, while it is between the hosts.
  Process* server_ = nullptr;         // Set while the call is in the server's `serving_`.
  uint64_t number_at_server_ = 0;
  Bytes server_memory_;         // Where the request's payload lands, and then the reply's payload.
  uint64_t request_stamp_ = 0;  // By the server's clock, when it answered.
  bool responded_ = false;
};

}  // namespace shardkeep::sim
