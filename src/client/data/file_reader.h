#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "client/data/content_reader.h"
#include "client/data/extent_index.h"

namespace tetherfs::client {

// Reads committed bytes for one File. While reads are sequential it keeps the extents ahead of them
// and prefetches their data, in a window that grows with the bytes read. A random read fetches only
// its own range, until several have hit the same region. A File that keeps asking for extents lets
// the client cache all of them under the file's attribute grant, and keeps those that exceed that
// cache in an ExtentIndex.
class FileReader {
 public:
  FileReader(ContentReader& content, ObjectId file) : content_(content), file_(file) {}

  // Extents that were read under another `cache_epoch` are not used. Others are used once the
  // file's attributes, which need a grant or a request, have confirmed them.
  Task<Result<std::string>> read(const Call& call, std::uint64_t offset, std::uint32_t length,
                                 std::uint64_t cache_epoch);

  // Like `read`, for a File whose buffered writes end at `buffered_end_offset`. Its commits recall
  // the client's cached extents, so it keeps those near its reads until `cache_epoch` changes.
  Task<Result<std::string>> read_while_writing(const Call& call, std::uint64_t offset,
                                               std::uint32_t length, std::uint64_t cache_epoch,
                                               std::uint64_t buffered_end_offset);
  Task<Result<std::optional<std::uint64_t>>> seek(const Call& call, std::uint64_t offset,
                                                  SeekTarget target) {
    return index_.seek(call, offset, target);
  }

 private:
  struct CachedPage {
    ExtentIndex::PagePointer reply;
    std::uint64_t begin_offset = 0;
    std::uint64_t cache_epoch = 0;
    std::uint64_t prefetched_offset = 0;
  };

  struct Segment {
    proto::ReadReply reply;
    std::uint64_t file_size = 0;  // Includes the writes that were buffered before the request.
  };

  // Returns a current page that begins at or before `offset`, for a read that `page_` lacks.
  Task<Result<ExtentIndex::PagePointer>> fetch_page(const Call& call, std::uint64_t offset,
                                                    std::uint32_t length,
                                                    std::uint64_t window_bytes,
                                                    std::uint64_t cache_epoch);
  // Records a read, and returns how many bytes to prefetch after it.
  std::uint64_t advance_window(std::uint64_t offset, std::uint32_t length);
  // Records a read, and returns whether it is worth the fetch of whole cache blocks.
  bool record_region_read(std::uint64_t offset, std::uint32_t length);
  // Records a request for extents, and returns whether to ask for those of the whole file.
  bool record_page_request(std::uint64_t cache_epoch);

  ContentReader& content_;
  const ObjectId file_;
  ExtentIndex index_{content_, file_};
  std::shared_ptr<CachedPage> page_;
  runtime::MonotonicTime retention_time_{};  // Of the last ContentReader::retain_blocks.
  runtime::MonotonicTime last_read_time_{};  // Of the last start or end of a read.
  std::uint64_t next_offset_ = 0;
  std::uint64_t sequential_bytes_ = 0;
  absl::flat_hash_map<std::uint64_t, std::uint64_t> region_read_counts_;  // By region index.
  std::uint64_t request_epoch_ = 0;
  std::uint64_t page_request_count_ = 0;                                         // In that epoch.
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<const Segment>> segments_;  // By offset.
  std::uint64_t segment_epoch_ = 0;
};

}  // namespace tetherfs::client
