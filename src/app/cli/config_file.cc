#include <fmt/core.h>
#include <toml++/toml.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <functional>

#include "app/cli/commands.h"
#include "app/cli/paths.h"
#include "app/daemon/fatal_error.h"
#include "io/crypto/watched_files.h"

namespace shardkeep::cli {
namespace {

void add_value(CLI::Option& option, const toml::node& value) {
  if (const auto* text = value.as_string()) {
    option.add_result(text->get());
  } else if (const auto* number = value.as_integer()) {
    option.add_result(std::to_string(number->get()));
  } else if (const auto* fraction = value.as_floating_point()) {
    option.add_result(fmt::format("{}", fraction->get()));
  } else if (const auto* flag = value.as_boolean()) {
    option.add_result(flag->get() ? "true" : "false");
  } else if (const auto* list = value.as_array(); list != nullptr && !list->empty()) {
    for (const toml::node& item : *list) add_value(option, item);
  } else {
    throw CLI::ValidationError(option.get_name(), "give a string, a number, true, false or a list");
  }
}

// Only a key precedes it on its line, so columns are bytes.
std::string spelling_of(const toml::node& number, const std::string& text) {
  const toml::source_position begin = number.source().begin;
  size_t start = 0;
  for (size_t line = 1; line < begin.line; ++line) start = text.find('\n', start) + 1;
  start += begin.column - 1;
  return text.substr(start, text.find_first_of(" \t\r\n#", start) - start);
}

// Empty, unless a name is written as a number that reads otherwise, as 1.10 reads as 1.1.
std::string doubt_about(const std::string& key, const toml::node& value, const std::string& text,
                        const CLI::App& command) {
  if (!value.is_number() || (key != "name" && key != "rack" && key != "zone" && key != "cluster"))
    return "";
  const std::string written = spelling_of(value, text);
  const auto read = command.get_option("--" + key)->as<std::string>();
  if (read == written) return "";
  return fmt::format(R"({0} = {1} is a number, and means "{2}": write "{1}" or "{2}", in quotes)",
                     key, written, read);
}

void apply_setting(const std::string& key, const toml::node& value,
                   const std::filesystem::path& file, CLI::App& command) {
  CLI::Option* option = command.get_option_no_throw("--" + key);
  if (option == nullptr || key == "config" || key == "help") {
    throw CLI::ValidationError(key, "there is no such setting; see --help");
  }
  if (option->count() > 0) return;
  const bool is_path = key == "dir" || key == "disk-dir" || key == "arena" || key == "tls";
  if (is_path && !value.is_string()) throw CLI::ValidationError(key, "give a path, in quotes");
  if (is_path) {
    option->add_result(resolve_path(value.as_string()->get(), file.parent_path()));
  } else {
    add_value(*option, value);
  }
  option->run_callback();
}

std::string apply_keys(const std::string& path, CLI::App& command,
                       const std::function<bool(const std::string& flag)>& is_left_out) {
  const auto bad = [&](const toml::source_region& where, std::string_view why) {
    return FatalError(ErrorCode::kInvalid, fmt::format("{}:{}: {}", path, where.begin.line, why));
  };
  const std::string text = or_throw(read_small_file(path));
  toml::table settings;
  try {
    settings = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw bad(error.source(), error.description());
  }
  std::string doubt;
  for (const auto& [key, value] : settings) {
    std::string name(key.str());
    std::ranges::replace(name, '_', '-');
    if (is_left_out("--" + name)) continue;
    try {
      const CLI::Option* flag = command.get_option_no_throw("--" + name);
      const bool is_overridden = flag != nullptr && flag->count() > 0;
      apply_setting(name, value, path, command);
      const std::string why = is_overridden ? "" : doubt_about(name, value, text, command);
      if (!why.empty()) doubt = bad(key.source(), why).what();
    } catch (const CLI::Error& error) {
      throw bad(key.source(), error.what());
    }
  }
  return doubt;
}

}  // namespace

std::string apply_config_file(const std::string& path, CLI::App& command, const CLI::App* other) {
  return apply_keys(path, command, [&](const std::string& flag) {
    return other && other->get_option_no_throw(flag) && !command.get_option_no_throw(flag);
  });
}

std::vector<std::string> etcd_in(const std::string& path) {
  // A file that is empty for a moment, while it is being written, must not mean the default.
  std::vector<std::string> endpoints;
  CLI::App command;
  command.add_option("--etcd", endpoints)->delimiter(',');
  apply_keys(path, command, [](const std::string& flag) { return flag != "--etcd"; });
  return endpoints;
}

}  // namespace shardkeep::cli
