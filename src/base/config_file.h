#pragma once

#include <concepts>
#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include <toml++/toml.h>

namespace tetherfs {

// One table of a TOML file. Every failure throws a SetupError of the form "FILE:LINE: KEY: CAUSE".
// A getter without a default value requires its key.
class ConfigTable {
 public:
  // The keys that a table may have. Any other is refused.
  using Keys = std::initializer_list<std::string_view>;

  // Returns the top-level table of the file at `path`.
  [[nodiscard]] static ConfigTable load(const std::filesystem::path& path, Keys known_keys);

  [[nodiscard]] bool has_key(std::string_view key) const { return table_->contains(key); }

  // Refuses an empty string.
  [[nodiscard]] std::string get_string(std::string_view key) const;
  // Returns an absolute path. A relative one starts at the directory of the config file.
  [[nodiscard]] std::filesystem::path get_path(std::string_view key,
                                               const std::filesystem::path& default_value) const;
  // As get_path, for an array. Returns no paths if the key is absent.
  [[nodiscard]] std::vector<std::filesystem::path> get_paths(std::string_view key) const;
  // Returns a "host:port" string.
  [[nodiscard]] std::string get_address(std::string_view key) const;
  // Reads the output of format_config_id. TOML integers are signed, so a 64-bit id is a string.
  [[nodiscard]] std::uint64_t get_id(std::string_view key) const;

  // Refuses a value outside [minimum, maximum]. Both bounds must fit in std::int64_t.
  template <std::integral T>
  [[nodiscard]] T get_integer(std::string_view key, std::type_identity_t<T> minimum,
                              std::type_identity_t<T> maximum,
                              std::type_identity_t<std::optional<T>> default_value = {}) const {
    if (default_value && !has_key(key)) return *default_value;
    return static_cast<T>(
        get_int64(key, static_cast<std::int64_t>(minimum), static_cast<std::int64_t>(maximum)));
  }

  // Returns the elements of a non-empty array of tables.
  [[nodiscard]] std::vector<ConfigTable> get_tables(std::string_view key, Keys known_keys) const;

  // Reports a failed check of the caller's own on the value of `key`.
  [[noreturn]] void throw_error(std::string_view key, std::string_view cause) const;

 private:
  ConfigTable(std::shared_ptr<const toml::table> table, Keys known_keys);

  [[nodiscard]] const toml::node& get_node(std::string_view key, toml::node_type type) const;
  [[nodiscard]] std::int64_t get_int64(std::string_view key, std::int64_t minimum,
                                       std::int64_t maximum) const;

  std::shared_ptr<const toml::table> table_;  // Shares ownership of the whole document.
};

// Returns 16 hexadecimal digits.
[[nodiscard]] std::string format_config_id(std::uint64_t id);

// Replaces the file at `path` atomically. Throws SetupError.
void write_config_file(const std::filesystem::path& path, const toml::table& table);

}  // namespace tetherfs
