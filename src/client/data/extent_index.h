#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "client/data/content_reader.h"

namespace tetherfs::client {

// Pages of the extents of one version of an open file, for random reads and seeks. A page is used
// only after the file's attributes, which need a grant or a request, have confirmed that version.
class ExtentIndex {
 public:
  using PagePointer = std::shared_ptr<const proto::ReadReply>;

  ExtentIndex(ContentReader& content, ObjectId file) : content_(content), file_(file) {}

  [[nodiscard]] bool contains(std::uint64_t offset) const { return find_page(offset) != nullptr; }
  // Returns the page with `offset`, or null if there is none or the file has changed.
  Task<Result<PagePointer>> find_current_page(const Call& call, std::uint64_t offset);
  // Returns whether a read should use load_page. That empties a full index, which is admitted only
  // after many refusals.
  [[nodiscard]] bool admit_page();
  // Requests and keeps the largest page with `offset`.
  Task<Result<PagePointer>> load_page(const Call& call, std::uint64_t offset);
  // Implements File::seek for the committed bytes.
  Task<Result<std::optional<std::uint64_t>>> seek(const Call& call, std::uint64_t offset,
                                                  SeekTarget target);
  void clear();

 private:
  [[nodiscard]] PagePointer find_page(std::uint64_t offset) const;
  void add_page(std::uint64_t begin_offset, const PagePointer& page);

  ContentReader& content_;
  const ObjectId file_;
  std::map<std::uint64_t, PagePointer> pages_;  // By the offset at which each begins.
  std::size_t byte_count_ = 0;
  std::size_t refusal_count_ = 0;
};

}  // namespace tetherfs::client
