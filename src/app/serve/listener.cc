#include "app/serve/listener.h"

#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <filesystem>

#include "app/daemon/fatal_error.h"
#include "io/net/address.h"

namespace shardkeep::serve {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::system_error;
using Local = asio::local::stream_protocol;

asio::ssl::context tls_of(const ServeOptions& options) try {
  asio::ssl::context tls(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(tls.native_handle(), TLS1_2_VERSION);
  tls.use_certificate_chain_file(options.certificate);
  tls.use_private_key_file(options.key, asio::ssl::context::pem);
  if (SSL_CTX_check_private_key(tls.native_handle()) == 1) return tls;
  throw FatalError(ErrorCode::kInvalid, options.key + " is not the certificate's key");
} catch (const system_error& error) {
  throw FatalError(
      ErrorCode::kInvalid,
      fmt::format("cannot use {} with {}: {}", options.certificate, options.key, error.what()));
}

// A server that has ended leaves its file behind.
void remove_if_abandoned(asio::io_context& io, const std::string& path) {
  boost::system::error_code error;
  std::ignore = Local::socket(io).connect(Local::endpoint(path), error);
  if (error == asio::error::connection_refused && std::filesystem::is_socket(path)) {
    std::filesystem::remove(path);
  }
}

}  // namespace

Listener::Listener(asio::io_context& io, const ServeOptions& options, bool need_tokens) try
    : is_unix(options.listen.find('/') != std::string::npos),
      acceptor(io),
      address(options.listen) {
  if (!options.certificate.empty()) tls = tls_of(options);
  if (is_unix) {
    remove_if_abandoned(io, address);
    acceptor = Local::acceptor(io, Local::endpoint(address));
  } else {
    const HostPort wanted = or_throw(parse_address(address));
    if (!is_loopback(wanted.host) && !(tls && need_tokens)) {
      throw FatalError(ErrorCode::kInvalid,
                       "beyond loopback the server needs --certificate and --key, and a cluster "
                       "that demands tokens (--tls)");
    }
    const auto found = tcp::resolver(io).resolve(wanted.host, std::to_string(wanted.port));
    tcp::acceptor bound(io, found.begin()->endpoint());
    bound.set_option(tcp::no_delay(true));  // Its sockets inherit that.
    address =
        fmt::format("{}:{}", address.substr(0, address.rfind(':')), bound.local_endpoint().port());
    acceptor = std::move(bound);
  }
  acceptor.listen(INT_MAX);
} catch (const system_error& error) {
  throw FatalError(ErrorCode::kUnavailable,
                   fmt::format("cannot listen at {}: {}", options.listen, error.code().message()));
}

}  // namespace shardkeep::serve
