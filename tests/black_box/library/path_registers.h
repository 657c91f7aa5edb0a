#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "black_box/library/checker.h"

namespace tetherfs::black_box::library {

// A register with one writer, whose value a reader gets by walking a path from the root.
class PathRegister {
 public:
  virtual ~PathRegister() = default;

  // Creates version 0 below the empty `directory`.
  virtual Task<void> set_up(Checker& checker, Directory directory) = 0;
  // Replaces `version` - 1 atomically.
  virtual Task<Result<void>> write_version(Checker& checker, Client& client, int version) const = 0;
  virtual Task<Result<std::string>> read_value(Client& client, Context context) const = 0;
  // Returns the result of read_value at `version`, or the message of its error.
  [[nodiscard]] virtual std::string get_value(int version) const = 0;
  [[nodiscard]] virtual std::string get_path() const = 0;
};

inline constexpr std::size_t kPathRegisterKindCount = 4;

// `kind_index` is below kPathRegisterKindCount.
[[nodiscard]] std::unique_ptr<PathRegister> make_path_register(std::size_t kind_index);

}  // namespace tetherfs::black_box::library
