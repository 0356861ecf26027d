// What travels over the virtual network, and between what.
#pragma once

#include <memory>
#include <string>

#include "base/ids.h"
#include "wire/message.pb.h"

namespace shardkeep::sim {

struct Host;

// One whole message: a request, a reply, or something to or from etcd.
class Packet {
 public:
  virtual ~Packet() = default;

  // Its first byte is about to leave the sender. False withdraws it.
  virtual bool depart() { return true; }
  virtual void arrive() = 0;
  // Its connection broke: it will not arrive, and whoever waits is told.
  virtual void break_off() = 0;
  virtual size_t size_bytes() const = 0;
  virtual std::string describe() const = 0;

  Host* from = nullptr;
  Host* to = nullptr;
  const wire::Request* request = nullptr;  // In a reply too. Null in etcd's traffic.
  const wire::Reply* reply = nullptr;      // Null in a request.
};

using PacketPtr = std::shared_ptr<Packet>;

}  // namespace shardkeep::sim
