#pragma once

#include <cstdint>
#include <memory>

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "mount/directory_stream.h"
#include "mount/open_file.h"
#include "tetherfs/client.h"

namespace tetherfs::mount {

// The open file descriptions of one mount. Each keeps its object usable after an unlink.
class DescriptorTable {
 public:
  explicit DescriptorTable(Client& client) : client_(client) {}

  // Returns the value for fuse_file_info::fh. `file` is null for a directory.
  [[nodiscard]] std::uint64_t add(ObjectId object, std::unique_ptr<OpenFile> file);
  void remove(std::uint64_t descriptor);

  [[nodiscard]] bool is_open(ObjectId object) const { return open_counts_.contains(object); }
  // These references are valid until `descriptor` is removed.
  [[nodiscard]] OpenFile& get_open_file(std::uint64_t descriptor) {
    return *descriptors_.at(descriptor).file;
  }
  [[nodiscard]] DirectoryStream& get_stream(std::uint64_t descriptor) {
    return descriptors_.at(descriptor).stream;
  }

 private:
  struct Descriptor {
    ObjectId object{};
    std::unique_ptr<OpenFile> file;
    DirectoryStream stream;
  };

  Client& client_;
  std::uint64_t last_descriptor_ = 0;
  absl::node_hash_map<std::uint64_t, Descriptor> descriptors_;
  absl::flat_hash_map<ObjectId, std::uint64_t> open_counts_;
};

}  // namespace tetherfs::mount
