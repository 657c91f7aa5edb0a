#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "client/data/chunk_cache.h"
#include "client/extended_client.h"
#include "client/session.h"
#include "tetherfs/file.h"

namespace tetherfs::client {

// Reads the committed bytes of files. Every result belongs to one instant.
class ContentReader {
 public:
  struct RangeContent {
    FileContent content;
    bool is_page_outdated = false;
  };

  explicit ContentReader(Session& session)
      : session_(session), cache_(session.get_loop(), session.get_chunk_client()) {}

  // Implement the methods of Client and File that have the same names.
  Task<Result<FileContent>> read(const Call& call, ObjectId file, std::uint64_t offset,
                                 std::uint32_t length, Via via);
  Task<Result<FileContent>> read_file(const Call& call, ObjectId directory,
                                      const std::string& name);

  // Returns the attributes of an open file and one page of its extents.
  Task<Result<proto::ReadReply>> read_page(const Call& call, ObjectId file, std::uint64_t offset,
                                           std::uint64_t length);

  // Returns whether the open file is unchanged since read_page returned `page`.
  Task<Result<bool>> is_page_current(const Call& call, const proto::ReadReply& page);

  // Reads a range of the version of the file that `first_page` describes, which must start at or
  // before `offset`. If that version is no longer readable, starts again with a later one, to which
  // `via` and the fields of `conditions` apply.
  Task<Result<RangeContent>> read_from_page(const Call& call, const proto::ReadReply& first_page,
                                            std::uint64_t offset, std::uint64_t length, Via via,
                                            proto::ReadRequest conditions = {});

  // Starts to fetch the chunk data of `page` in [begin_offset, end_offset). Returns the offset up
  // to which that succeeded.
  std::uint64_t prefetch(const proto::ExtentPage& page, std::uint64_t begin_offset,
                         std::uint64_t end_offset);
  // Postpones the eviction of the data that `prefetch` has fetched for that range.
  void retain_blocks(const proto::ExtentPage& page, std::uint64_t begin_offset,
                     std::uint64_t end_offset);
  [[nodiscard]] runtime::MonotonicTime get_time() const {
    return session_.get_loop().get_monotonic_time();
  }

 private:
  // Returns all extents within [offset, end_offset) of the version that `first_page` describes, or
  // Error::kWouldBlock if the leader no longer has it. `has_snapshot` means that the request for
  // `first_page` had ReadRequest.starts_snapshot.
  Task<Result<std::vector<proto::Extent>>> list_extents(const Call& call,
                                                        const proto::ReadReply& first_page,
                                                        std::uint64_t offset,
                                                        std::uint64_t end_offset,
                                                        bool has_snapshot);

  Session& session_;
  ChunkCache cache_;
};

}  // namespace tetherfs::client
