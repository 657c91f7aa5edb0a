#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include <tl/expected.hpp>

#include "property/call.h"
#include "tetherfs/client_thread.h"

namespace tetherfs::property_test {

using Listing = std::map<std::string, ObjectType>;
using XattrNames = std::vector<std::string>;

// The value of a call, or its errno value.
using Value = std::variant<std::monostate, std::string, Attributes, Listing, XattrNames>;
using Outcome = tl::expected<Value, int>;

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Outcome execute(const Call& call) = 0;
};

// Each creates the directory `name` with mode 0777, and runs calls below it.

// Changes the umask and the working directory of the process.
[[nodiscard]] std::unique_ptr<FileSystem> make_posix_file_system(
    const std::filesystem::path& parent, const std::string& name);
// Follows no symbolic link.
[[nodiscard]] std::unique_ptr<FileSystem> make_library_file_system(ClientThread& client,
                                                                   const std::string& name);

}  // namespace tetherfs::property_test
