#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "runtime/tls/key_authority.h"
#include "runtime/tls/tls_context.h"
#include "unit/storage/scratch_directory.h"

namespace tetherfs::runtime {

inline constexpr FileSystemId kTestFileSystem{7};
inline constexpr Principal kFirstServer{.role = Role::kServer, .server = ServerId{1}};

// A new authority in a scratch directory.
struct TestKeys {
  [[nodiscard]] std::filesystem::path issue_key(const Principal& principal) {
    std::filesystem::path path = scratch.get_path() / std::to_string(++key_count);
    authority.issue_key(path, principal);
    return path;
  }

  [[nodiscard]] std::shared_ptr<TlsContext> create_context(const Principal& principal = {}) {
    return std::make_shared<TlsContext>(issue_key(principal), kTestFileSystem);
  }

  storage::ScratchDirectory scratch;
  KeyAuthority authority = KeyAuthority::create(scratch.get_path() / "authority", kTestFileSystem);
  int key_count = 0;
};

}  // namespace tetherfs::runtime
