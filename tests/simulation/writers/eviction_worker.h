#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>

#include "simulation/writers/writer_node.h"

namespace tetherfs::simulation::writers {

// Makes numbered changes, each of which any client can detect with one query.
class EvictionWorker {
 public:
  enum class Kind : std::uint8_t { kFileRename, kDirectoryRename, kMkdir, kWrite };

  // `node` must outlive the worker, and must not crash.
  EvictionWorker(WriterNode& node, std::string name, Kind kind)
      : node_(node), name_(std::move(name)), kind_(kind) {}

  [[nodiscard]] WriterNode& get_node() const { return node_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }

  // Requires a cluster without faults.
  Task<void> create_objects(Client& client, Random& random);
  // Runs on the worker's node. Requires that exactly the changes below `index` have taken effect.
  Task<Result<void>> make_change(std::uint64_t index);
  void close_file() { file_.reset(); }
  // Requires that no later change has taken effect.
  Task<Result<bool>> has_effect(Client& client, std::uint64_t index) const;

 private:
  // The entry that change `index` creates.
  [[nodiscard]] ObjectId get_directory(std::uint64_t index) const;

  WriterNode& node_;
  const std::string name_;
  const Kind kind_;
  std::array<ObjectId, 2> directories_{};
  Attributes output_;
  std::unique_ptr<File> file_;
};

}  // namespace tetherfs::simulation::writers
