// The options of sockets.
#include "io/net/tcp.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <fstream>

#include "io/net/limits.h"

namespace shardkeep::net {
namespace {

int option_of(Socket& socket, int option) {
  int value = 0;
  socklen_t size = sizeof value;
  getsockopt(socket.native_handle(), SOL_SOCKET, option, &value, &size);
  return value;
}

TEST(Tcp, AnEnlargedReceiveBufferIsAsLargeAsTheSystemAllowsAndStillWakesForOneByte) {
  boost::asio::io_context io;
  const auto loopback = boost::asio::ip::address_v4::loopback();
  Socket listener = *start_listening(io, {loopback, 0}, 0);
  Socket socket = *start_connecting(io, {loopback, local_port(listener)}, {});
  pollfd connected{.fd = socket.native_handle(), .events = POLLOUT};
  ASSERT_EQ(poll(&connected, 1, 60'000), 1);

  enlarge_receive_buffer(socket);
  int least = 0, usual = 0, most = 0;
  std::ifstream("/proc/sys/net/ipv4/tcp_rmem") >> least >> usual >> most;
  EXPECT_GE(option_of(socket, SO_RCVBUF), std::min(kReceiveBufferBytes, most / 2));
  EXPECT_EQ(option_of(socket, SO_RCVLOWAT), 1);
}

}  // namespace
}  // namespace shardkeep::net
