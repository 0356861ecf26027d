#include "io/net/address.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/asio/ip/address.hpp>
#include <cctype>
#include <charconv>

namespace shardkeep {
namespace {

bool fits_in_a_host(unsigned char letter) {
  return std::isalnum(letter) != 0 || std::string_view(".-_:%").find(letter) != std::string::npos;
}

}  // namespace

Result<HostPort> parse_address(std::string_view address) {
  const Error bad{ErrorCode::kInvalid,
                  fmt::format("\"{}\" is not an address: write it as host:port", address)};
  const size_t colon = address.rfind(':');
  if (colon == std::string_view::npos) return bad;

  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return bad;
  }
  if (host.empty() || !std::ranges::all_of(host, fits_in_a_host)) return bad;

  uint16_t port = 0;
  const char* end = address.data() + address.size();
  const auto parsed = std::from_chars(address.data() + colon + 1, end, port);
  if (parsed.ec != std::errc{} || parsed.ptr != end) return bad;
  return HostPort{std::string(host), port};
}

Result<std::vector<Address>> parse_address_list(std::string_view list) {
  std::vector<Address> addresses;
  boost::split(addresses, list, [](char letter) { return letter == ','; });
  for (Address& address : addresses) {
    boost::trim(address);
    const auto parsed = parse_address(address);
    if (!parsed) return parsed.error();
    if (parsed->port == 0) {
      return Error{ErrorCode::kInvalid, fmt::format("\"{}\" needs a port other than 0", address)};
    }
  }
  return addresses;
}

bool is_loopback(const std::string& host) {
  boost::system::error_code not_numeric;
  const auto number = boost::asio::ip::make_address(host, not_numeric);
  return not_numeric ? host == "localhost" : number.is_loopback();
}

}  // namespace shardkeep
