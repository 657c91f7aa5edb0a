#pragma once

#include <cstddef>
#include <deque>
#include <map>

#include "tetherfs/types.h"

namespace tetherfs::client {

// The last files on which the Files of a library client have held a fence. OutputFences reads it.
class RecentOutputs {
 public:
  [[nodiscard]] const std::map<ObjectId, Attributes>& get_files() const { return files_; }

  void add_file(const Attributes& file) {
    if (!files_.insert_or_assign(file.id, file).second) return;
    order_.push_back(file.id);
    if (order_.size() <= kMaxFileCount) return;
    files_.erase(order_.front());
    order_.pop_front();
  }
  // `file` must be stale, so that it is not added again.
  void remove_file(ObjectId file) { files_.erase(file); }

 private:
  static constexpr std::size_t kMaxFileCount = 4096;

  std::map<ObjectId, Attributes> files_;
  std::deque<ObjectId> order_;
};

}  // namespace tetherfs::client
