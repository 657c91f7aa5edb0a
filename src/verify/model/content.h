#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tetherfs/file.h"

namespace tetherfs::verify {

// The bytes and holes of a file of any size. Copies share the written bytes, which are hashed once,
// so a copy or a change costs time in proportion to the number of segments.
class Content {
 public:
  Content() = default;
  explicit Content(std::string_view data) { write(0, data); }

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  // Depends on the surviving parts of the writes, so equal bytes may have different hashes.
  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }
  // Returns fewer than `length` bytes only at the end.
  [[nodiscard]] std::string read(std::uint64_t offset, std::uint64_t length) const;
  // As File::seek.
  [[nodiscard]] std::optional<std::uint64_t> seek(std::uint64_t offset, SeekTarget target) const;

  void write(std::uint64_t offset, std::string_view data);
  void punch_hole(std::uint64_t offset, std::uint64_t length);
  void resize(std::uint64_t size);

 private:
  // One write.
  struct Source {
    std::uint64_t offset = 0;
    std::string data;
    std::uint64_t hash = 0;
  };

  // A range of the file that still has the bytes of `source`.
  struct Segment {
    std::uint64_t begin_offset = 0;
    std::uint64_t end_offset = 0;
    std::shared_ptr<const Source> source;
  };

  // A null `source` leaves a hole.
  void replace_range(const Segment& replacement);

  std::vector<Segment> segments_;  // Disjoint and in order.
  std::uint64_t size_ = 0;
  std::uint64_t hash_ = 0;
};

}  // namespace tetherfs::verify
