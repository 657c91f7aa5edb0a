#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "client/data/content_reader.h"
#include "client/trash/trash_scanner.h"
#include "client/trash/worker_pool.h"

namespace tetherfs::client {

// Copies single objects out of the trash. Error::kWouldBlock means that the source has changed
// since it was listed, and Error::kStale that it was purged.
class ObjectCopier {
 public:
  // The references must outlive the copier, which adds to `copied_byte_count`.
  ObjectCopier(Session& session, ContentReader& content, Context context, WorkerPool& workers,
               std::uint64_t& copied_byte_count);

  // Creates an object like `source`, to which only the caller has access. It is complete after
  // copy_content and copy_attributes. `source` is no directory.
  Task<Result<Attributes>> create_copy(const TrashItem& source, ObjectId directory,
                                       const std::string& name);
  Task<Result<void>> copy_content(const TrashItem& source, const Attributes& copy);
  // Gives only the caller access to `copy`, and keeps a directory from passing on an ACL.
  Task<Result<Attributes>> make_private(Attributes copy);
  // Returns false if the caller cannot set the group, and only the owner got permissions.
  Task<Result<bool>> copy_attributes(const TrashItem& source, const Attributes& copy);
  // Compares the attributes, the extended attributes and the bytes.
  Task<Result<bool>> is_copy(const TrashItem& source, const Attributes& object);

 private:
  using BlockVisitor = std::function<Task<Result<void>>(std::uint64_t offset, std::string data)>;
  using Xattrs = std::map<std::string, std::string>;
  struct Block {
    std::uint64_t offset = 0;
    std::uint64_t length = 0;
  };

  [[nodiscard]] Call start_call() const;
  Task<Result<Attributes>> copy_file(const TrashItem& source, ObjectId directory,
                                     const std::string& name);
  // Visits the data of `source` without its holes, concurrently.
  Task<Result<void>> visit_blocks(const TrashItem& source, BlockVisitor visitor);
  Task<Result<void>> visit_block(const TrashItem& source, const proto::ReadReply& page, Block block,
                                 const BlockVisitor& visitor);
  Task<Result<void>> write_block(ObjectId file, std::uint64_t offset, std::string data);
  // Gives Error::kExists if the bytes differ.
  Task<Result<void>> compare_block(ObjectId file, std::uint64_t offset, std::string data);
  // Omits the access ACL, and the values that the caller may not read.
  Task<Result<Xattrs>> read_xattrs(ObjectId object);
  Task<Result<bool>> has_equal_xattrs(const TrashItem& source, const Attributes& object);
  Task<Result<void>> copy_xattrs(const TrashItem& source, ObjectId copy);
  Task<Result<void>> store_xattr(ObjectId copy, std::string_view name, std::string value);

  Session& session_;
  ContentReader& content_;
  const Context context_;
  WorkerPool& workers_;
  std::uint64_t& copied_byte_count_;
  std::uint64_t block_byte_count_ = 0;  // Of the blocks in progress.
  runtime::Notifier block_finished_{session_.get_loop()};
};

}  // namespace tetherfs::client
