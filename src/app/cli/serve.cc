#include <CLI/CLI.hpp>

#include "app/cli/commands.h"
#include "app/cli/size_flag.h"
#include "app/serve/server.h"

namespace shardkeep::cli {

void make_serve_command(CLI::App& command, const ClientOptions& cluster) {
  const auto options = std::make_shared<serve::ServeOptions>();
  command.remove_option(command.get_option("--token-file"));  // Each request brings its own.
  command
      .add_option("--listen", options->listen, "host:port, or with a slash a Unix socket's path")
      ->capture_default_str();
  CLI::Option* certificate = command.add_option("--certificate", options->certificate,
                                                "A PEM file for HTTPS, needed beyond loopback");
  certificate->needs(command.add_option("--key", options->key, "Its key")->needs(certificate));
  command
      .add_option("--memory", options->memory_bytes, "For all bodies in transit (default: 2GiB)")
      ->transform(as_bytes())
      ->check(between(1, 1e18).description(""))
      ->type_name("SIZE");
  command.add_option("--connections", options->connections, "The most at once")
      ->check(CLI::Range(1, 30'000))
      ->capture_default_str();
  command.callback([&cluster, options] { serve::run_server(cluster, *options); });
}

}  // namespace shardkeep::cli
