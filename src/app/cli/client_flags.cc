#include "app/cli/client_flags.h"

#include <charconv>

#include "app/cli/size_flag.h"
#include "io/crypto/watched_files.h"

namespace shardkeep::cli {

void add_seconds(CLI::App& command, const char* flag, std::chrono::milliseconds& time,
                 const char* help) {
  const auto set = [&time](double seconds) {
    time = std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<double>(seconds));
  };
  command.add_option_function<double>(flag, set, help)
      ->check(between(0.001, 1e9).description(""))
      ->type_name("SECONDS");
}

void add_ttl(CLI::App& command, std::optional<std::chrono::milliseconds>& ttl, const char* help) {
  const auto set = [&ttl](const std::string& text) {
    double seconds = 0;
    if (text != "none" &&
        !(CLI::detail::lexical_cast(text, seconds) && seconds >= 0.001 && seconds <= 1e9))
      throw CLI::ValidationError("--ttl", "give from 0.001 to 1e9 seconds, or none");
    ttl = std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<double>(seconds));
  };
  command.add_option_function<std::string>("--ttl", set, help)->type_name("SECONDS|none");
}

void add_owner(CLI::App& command, std::string& label) {
  command.add_option("--owner", label, "A label by which `ls --owner` finds it (default: none)")
      ->check([](const std::string& given) {
        return !given.empty() && given.size() <= kMaxOwnerBytes ? "" : "give 1 to 255 bytes";
      });
}

CLI::Option* add_snapshot(CLI::App& command, const char* flag, std::optional<uint64_t>& id,
                          const char* help) {
  const auto set = [flag, &id](const std::string& text) {
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id.emplace());
    if (error != std::errc() || end != text.data() + text.size())
      throw CLI::ValidationError(flag, "give a snapshot's id, as `shardkeep snapshots` shows it");
  };
  return command.add_option_function<std::string>(flag, set, help)->type_name("ID");
}

CLI::App& add_client_command(CLI::App& app, ClientOptions& client, const char* name,
                             const char* help) {
  CLI::App& command = *app.add_subcommand(name, help);
  command
      .add_option("--seeds", client.seeds,
                  "Any nodes, as ID@host:port,... (default: "
                  "$SHARDKEEP_SEEDS, or else the cluster of a plain `shardkeep up`)")
      // No seeds would mean those of the environment, which may be another cluster's.
      ->check([](const std::string& seeds) { return seeds.empty() ? "it is empty" : ""; });
  command.add_option("--cluster", client.cluster,
                     "The cluster's id, or a name that it must have (default: $SHARDKEEP_CLUSTER)");
  add_seconds(command, "--timeout", client.timeout, "For each call (default: 30)");
  command.add_option("--tls", client.tls, "The cluster's ca.pem (default: $SHARDKEEP_TLS)");
  // There is no --token, which `ps` would show.
  const auto read_token = [&client](const std::string& path) {
    const auto token = read_small_file(path);
    if (!token) throw CLI::ValidationError("--token-file", token.error().message);
    // An empty token would mean that of the environment, which may be somebody else's.
    if (token->find_first_not_of(" \t\r\n") == std::string::npos) {
      throw CLI::ValidationError("--token-file", path + " is empty");
    }
    client.token = *token;
  };
  command.add_option_function<std::string>("--token-file", read_token,
                                           "A file with a token (default: $SHARDKEEP_TOKEN)");
  return command;
}

}  // namespace shardkeep::cli
