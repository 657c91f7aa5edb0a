#include "base/config_file.h"

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cstring>
#include <fstream>
#include <system_error>
#include <utility>

#include <fmt/format.h>
#include <fmt/ostream.h>

#include "tetherfs/result.h"

namespace tetherfs {
namespace {

constexpr std::size_t kIdDigitCount = 16;

// Returns nothing unless all of `text` is one number that fits in T.
template <typename T>
std::optional<T> parse_number(std::string_view text, int base) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc{} || end != text.end()) return std::nullopt;
  return value;
}

[[noreturn]] void throw_file_error(const std::filesystem::path& path, std::string_view action,
                                   int error_number) {
  throw SetupError(fmt::format("{}: cannot {} the config file: {}", path.string(), action,
                               std::strerror(error_number)));
}

}  // namespace

ConfigTable::ConfigTable(std::shared_ptr<const toml::table> table, Keys known_keys)
    : table_(std::move(table)) {
  for (const auto& [key, value] : *table_) {
    if (std::ranges::find(known_keys, key.str()) != known_keys.end()) continue;
    throw_error(key.str(),
                fmt::format("unknown key; expected one of {}", fmt::join(known_keys, ", ")));
  }
}

ConfigTable ConfigTable::load(const std::filesystem::path& path, Keys known_keys) {
  std::ifstream file(path, std::ios::binary);
  file.peek();  // Opening a directory succeeds; reading it does not.
  if (!file) throw_file_error(path, "read", errno);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  try {
    return {std::make_shared<toml::table>(toml::parse(text, path.string())), known_keys};
  } catch (const toml::parse_error& error) {
    throw SetupError(
        fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  }
}

std::string ConfigTable::get_string(std::string_view key) const {
  std::string value = get_node(key, toml::node_type::string).as_string()->get();
  if (value.empty()) throw_error(key, "expected a non-empty string");
  return value;
}

std::filesystem::path ConfigTable::get_path(std::string_view key,
                                            const std::filesystem::path& default_value) const {
  return std::filesystem::absolute(*table_->source().path).parent_path() /
         (has_key(key) ? get_string(key) : default_value.string());
}

std::vector<std::filesystem::path> ConfigTable::get_paths(std::string_view key) const {
  std::vector<std::filesystem::path> paths;
  if (!has_key(key)) return paths;
  for (const toml::node& element : *get_node(key, toml::node_type::array).as_array()) {
    const std::string path = element.value_or(std::string());
    if (path.empty()) throw_error(key, "expected an array of non-empty strings");
    paths.push_back(std::filesystem::absolute(*table_->source().path).parent_path() / path);
  }
  return paths;
}

std::string ConfigTable::get_address(std::string_view key) const {
  std::string address = get_string(key);
  const std::size_t colon_index = address.rfind(':');
  if (colon_index == 0 || colon_index == std::string::npos ||
      parse_number<std::uint16_t>(address.substr(colon_index + 1), 10).value_or(0) == 0) {
    throw_error(key,
                fmt::format("expected HOST:PORT with a port from 1 to 65535, got \"{}\"", address));
  }
  return address;
}

std::uint64_t ConfigTable::get_id(std::string_view key) const {
  const std::string text = get_string(key);
  const auto id = parse_number<std::uint64_t>(text, 16);
  if (!id || text.size() != kIdDigitCount) {
    throw_error(key,
                fmt::format("expected {} hexadecimal digits, got \"{}\"", kIdDigitCount, text));
  }
  return *id;
}

std::vector<ConfigTable> ConfigTable::get_tables(std::string_view key, Keys known_keys) const {
  const toml::array& array = *get_node(key, toml::node_type::array).as_array();
  if (!array.is_array_of_tables()) throw_error(key, "expected a non-empty array of tables");
  std::vector<ConfigTable> tables;
  for (const toml::node& element : array) {
    tables.push_back({{table_, element.as_table()}, known_keys});
  }
  return tables;
}

void ConfigTable::throw_error(std::string_view key, std::string_view cause) const {
  const toml::node* node = table_->get(key);
  const toml::source_region& source = node != nullptr ? node->source() : table_->source();
  throw SetupError(fmt::format("{}:{}: {}: {}", *source.path, source.begin.line, key, cause));
}

const toml::node& ConfigTable::get_node(std::string_view key, toml::node_type type) const {
  const toml::node* node = table_->get(key);
  if (node == nullptr) throw_error(key, "required key is missing");
  if (node->type() != type) {
    throw_error(key, fmt::format("expected type {}, got {}", fmt::streamed(type),
                                 fmt::streamed(node->type())));
  }
  return *node;
}

std::int64_t ConfigTable::get_int64(std::string_view key, std::int64_t minimum,
                                    std::int64_t maximum) const {
  const std::int64_t value = get_node(key, toml::node_type::integer).as_integer()->get();
  if (value < minimum || value > maximum) {
    throw_error(key,
                fmt::format("expected a value from {} to {}, got {}", minimum, maximum, value));
  }
  return value;
}

std::string format_config_id(std::uint64_t id) { return fmt::format("{:0{}x}", id, kIdDigitCount); }

void write_config_file(const std::filesystem::path& path, const toml::table& table) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  std::ofstream file(temporary_path);
  file << toml::toml_formatter(table, toml::format_flags::none) << '\n';
  file.close();
  if (!file) throw_file_error(path, "write", errno);
  std::error_code error;
  std::filesystem::rename(temporary_path, path, error);
  if (error) throw_file_error(path, "write", error.value());
}

}  // namespace tetherfs
