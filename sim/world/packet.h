// The interface of a message on the virtual network.
#pragma once

#include <memory>
#include <string>

#include "base/ids.h"
#include "wire/message.pb.h"

namespace shardkeep::sim {

struct Host;
struct Rack;

// One whole message: a request, a reply, or something to or from etcd.
class Packet {
 public:
  virtual ~Packet() = default;

  // Called when the first byte is about to leave the sender. Returning false withdraws the packet.
  virtual bool depart() { return true; }
  virtual void arrive() = 0;
  // Called when the packet's connection breaks. It will not arrive, and the waiting side is told.
  virtual void break_off() = 0;
  virtual size_t size_bytes() const = 0;
  virtual std::string describe() const = 0;

  Host* from = nullptr;
  Host* to = nullptr;
  const Rack* from_rack = nullptr;  // When it was sent. The host may be moved before it arrives.
  const wire::Request* request = nullptr;  // Set in replies too. Null in etcd's traffic.
  const wire::Reply* reply = nullptr;      // Null in a request.
};

using PacketPtr = std::shared_ptr<Packet>;

}  // namespace shardkeep::sim
