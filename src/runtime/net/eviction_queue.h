#pragma once

#include <cstddef>
#include <cstdint>
#include <iterator>
#include <string>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

namespace tetherfs::runtime {

// A set of connection ids that evicts from the source address with the most.
class EvictionQueue {
 public:
  using Id = std::uint64_t;  // Rises with the time of arrival.

  void insert_id(const std::string& source, Id id) {
    update_source(source, [id](IdSet& ids) { ids.insert(id); });
  }
  void erase_id(const std::string& source, Id id) {
    update_source(source, [id](IdSet& ids) { ids.erase(id); });
  }

  [[nodiscard]] std::size_t get_size() const { return size_; }
  // Returns the lowest id of the sources that have the most. The queue must not be empty.
  [[nodiscard]] Id get_victim() const { return ranks_.begin()->second; }

 private:
  using IdSet = absl::btree_set<Id>;
  using Rank = std::pair<std::ptrdiff_t, Id>;

  static Rank get_rank(const IdSet& ids) { return {-std::ssize(ids), *ids.begin()}; }

  void update_source(const std::string& source, auto update) {
    IdSet& ids = ids_by_source_[source];
    if (!ids.empty()) ranks_.erase(get_rank(ids));
    size_ -= ids.size();
    update(ids);
    size_ += ids.size();
    if (ids.empty()) {
      ids_by_source_.erase(source);
    } else {
      ranks_.insert(get_rank(ids));
    }
  }

  absl::btree_map<std::string, IdSet> ids_by_source_;
  absl::btree_set<Rank> ranks_;  // One for each source.
  std::size_t size_ = 0;
};

}  // namespace tetherfs::runtime
