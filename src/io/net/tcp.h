// Non-blocking TCP sockets.
//
// Asio is used only to wait for readiness. Its own reads and writes would keep using a buffer until
// the loop has processed their cancellation, and its sockets are not closed on exec.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <memory>

#include "io/net/mapped_file.h"
#include "io/net/stream.h"
#include "shardkeep/result.h"

namespace shardkeep::net {

using Endpoint = boost::asio::ip::tcp::endpoint;
using Socket = boost::asio::posix::stream_descriptor;

enum class SocketRole : uint8_t { kForeground, kBackground, kServing };

struct SocketOptions {
  SocketRole role = SocketRole::kForeground;
  uint8_t dscp = 0;
};

// Gives the descriptor to the loop, or closes it if the loop cannot watch another.
Result<Socket> adopt_socket(boost::asio::io_context& io, int descriptor);

// The socket becomes writable when the attempt has ended; `connect_error` then gives 0 or an errno.
Result<Socket> start_connecting(boost::asio::io_context& io, const Endpoint& to,
                                SocketOptions options);
int connect_error(Socket& socket);
// Lets a connected socket hold all the replies that flow control has asked for. Otherwise the rest
// would wait at the sender whenever this process is late, and pass for a queue in the network.
void enlarge_receive_buffer(Socket& socket);

Result<Socket> start_listening(boost::asio::io_context& io, const Endpoint& at, uint8_t dscp);
uint16_t local_port(Socket& socket);
// The IP address of the other end, or nothing if that has gone.
std::string remote_host(Socket& socket);

// The socket must be connected and non-blocking.
std::unique_ptr<ByteStream> make_tcp_stream(Socket socket, MappedFile mapped = {});

std::string describe_errno(int error);

// Whether this machine has run out of descriptors, memory, buffers or the watches of epoll.
bool is_shortage(int error);
// The code of a dial that has failed on this machine, and so says nothing of the peer.
inline constexpr ErrorCode kShortage = ErrorCode::kFull;
// That of one which has found no route, or has not learnt whether the name exists. The cause may
// lie with either end.
inline constexpr ErrorCode kNoPath = ErrorCode::kInDoubt;

}  // namespace shardkeep::net
