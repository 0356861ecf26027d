// Implements the catalog's Kv interface for one member of a real etcd cluster, over gRPC.
#pragma once

#include <memory>
#include <string_view>

#include "core/catalog/kv.h"
#include "io/net/address.h"

namespace boost::asio {
class io_context;
}

namespace shardkeep {

class Tls;

// `endpoint` is "host:port", "http://host:port" or, given `tls`, "https://host:port"; anything else
// is kInvalid. Connects on first use. Use it on the thread that runs `io`, and destroy it before
// `io` and `tls`.
Result<std::unique_ptr<Kv>> etcd_member(boost::asio::io_context& io, std::string_view endpoint,
                                        Tls* tls = nullptr);

Result<HostPort> parse_etcd_endpoint(std::string_view endpoint);

// `reads` is the number of reads in the transaction that this answers.
Result<KvReply> decode_reply(const std::string& bytes, size_t reads, size_t parts = 0);

// Whether that release's linearizable reads can be trusted. A prerelease's cannot.
bool has_mended_its_stale_reads(const std::string& version);

}  // namespace shardkeep
