#include "client/trash/object_copier.h"

#include <sys/stat.h>

#include <tuple>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "base/acl.h"
#include "base/content_limits.h"
#include "base/units.h"
#include "client/data/content_writer.h"
#include "client/operations/mutations.h"
#include "client/operations/queries.h"
#include "client/operations/xattrs.h"
#include "protocol/conversions.h"

namespace tetherfs::client {
namespace {

constexpr std::uint64_t kMaxBytesInProgress = 64 * kMebibyte;
constexpr std::uint32_t kPrivateFileMode = S_IRUSR | S_IWUSR;

// The mode of a copy that could not get the group of its source.
constexpr std::uint32_t kRestrictedModeMask = S_IRWXU | S_ISVTX;

// Such a file is created with its content.
bool is_inline(const Attributes& file) {
  return file.size <= kMaxInlineBytes && file.allocated_bytes == file.size;
}

// A caller that asks for an incomplete file also accepts one that is still being written.
bool has_changed(const TrashItem& source, const Attributes& current) {
  return current.content_version != source.attributes.content_version && !source.may_be_incomplete;
}

}  // namespace

ObjectCopier::ObjectCopier(Session& session, ContentReader& content, Context context,
                           WorkerPool& workers, std::uint64_t& copied_byte_count)
    : session_(session),
      content_(content),
      context_(std::move(context)),
      workers_(workers),
      copied_byte_count_(copied_byte_count) {}

Call ObjectCopier::start_call() const {
  Call call = session_.start_call(context_);
  call.includes_trash = true;
  return call;
}

Task<Result<Attributes>> ObjectCopier::create_copy(const TrashItem& source, ObjectId directory,
                                                   const std::string& name) {
  const Attributes& object = source.attributes;
  if (object.type == ObjectType::kFile) co_return co_await copy_file(source, directory, name);
  if (object.type != ObjectType::kSymlink) {
    co_return co_await create_special_file(session_, start_call(), directory, name,
                                           {object.type, kPrivateFileMode, object.device});
  }
  const auto target = co_await read_symlink(session_, start_call(), object.id);
  if (!target) co_return target.error();
  co_return co_await create_symlink(session_, start_call(), directory, name, *target);
}

Task<Result<Attributes>> ObjectCopier::copy_file(const TrashItem& source, ObjectId directory,
                                                 const std::string& name) {
  const Attributes& file = source.attributes;
  CreateOptions options{.mode = kPrivateFileMode};
  if (is_inline(file) && file.size > 0) {
    auto content = co_await content_.read(start_call(), file.id, 0, file.size, Via::kDescriptor);
    if (!content) co_return content.error();
    if (has_changed(source, content->attributes)) co_return Error::kWouldBlock;
    options.content = std::move(content->data);
  }
  const auto created = co_await create_file(session_, start_call(), directory, name,
                                            std::move(options), /*writer=*/nullptr);
  if (!created) co_return created.error();
  copied_byte_count_ += created->attributes.size;
  // A default ACL can withhold permissions from the owner.
  co_return co_await make_private(created->attributes);
}

Task<Result<void>> ObjectCopier::copy_content(const TrashItem& source, const Attributes& copy) {
  if (copy.type != ObjectType::kFile || is_inline(source.attributes)) co_return {};
  co_return co_await visit_blocks(source,
                                  std::bind_front(&ObjectCopier::write_block, this, copy.id));
}

Task<Result<void>> ObjectCopier::visit_blocks(const TrashItem& source, BlockVisitor visitor) {
  const std::uint64_t size = source.attributes.size;
  for (std::uint64_t offset = 0; offset < size;) {
    const auto page =
        co_await content_.read_page(start_call(), source.attributes.id, offset, size - offset);
    if (!page) co_return page.error();
    if (has_changed(source, protocol::decode(page->attributes()))) co_return Error::kWouldBlock;
    std::vector<Block> blocks;
    for (const proto::Extent& extent : page->content().extents()) {
      if (blocks.empty() || blocks.back().offset + blocks.back().length != extent.offset() ||
          blocks.back().length + extent.length() > kMaxChunkBytes) {
        blocks.push_back({extent.offset()});
      }
      blocks.back().length += extent.length();
    }
    if (blocks.empty()) break;
    const auto start_block = [&](std::size_t index) {
      return visit_block(source, *page, blocks[index], visitor);
    };
    if (const auto status = co_await workers_.run_jobs(blocks.size(), start_block); !status)
      co_return status;
    offset = page->content().end_offset();
  }
  co_return {};
}

Task<Result<void>> ObjectCopier::visit_block(const TrashItem& source, const proto::ReadReply& page,
                                             Block block, const BlockVisitor& visitor) {
  while (block_byte_count_ >= kMaxBytesInProgress) co_await block_finished_.wait();
  block_byte_count_ += block.length;
  const absl::Cleanup finish_block = [&] {
    block_byte_count_ -= block.length;
    block_finished_.notify_all();
  };
  auto range = co_await content_.read_from_page(start_call(), page, block.offset, block.length,
                                                Via::kDescriptor);
  if (!range) co_return range.error();
  if (has_changed(source, range->content.attributes)) co_return Error::kWouldBlock;
  co_return co_await visitor(block.offset, std::move(range->content.data));
}

Task<Result<void>> ObjectCopier::write_block(ObjectId file, std::uint64_t offset,
                                             std::string data) {
  const std::size_t byte_count = data.size();
  const auto change =
      co_await write(session_, start_call(), {.file = file, .via = Via::kHandle}, offset, data);
  if (!change) co_return change.error();
  copied_byte_count_ += byte_count;
  co_return {};
}

Task<Result<void>> ObjectCopier::compare_block(ObjectId file, std::uint64_t offset,
                                               std::string data) {
  const auto content =
      co_await content_.read(start_call(), file, offset, data.size(), Via::kDescriptor);
  if (!content) co_return content.error();
  if (content->data != data) co_return Error::kExists;
  co_return {};
}

Task<Result<bool>> ObjectCopier::is_copy(const TrashItem& source, const Attributes& object) {
  const auto get_fields = [](const Attributes& value) {
    return std::tuple(value.type, value.uid, value.size, value.allocated_bytes, value.device,
                      value.modification_time, value.access_time, value.has_access_acl);
  };
  const Attributes& original = source.attributes;
  const bool is_restricted =
      object.gid != original.gid && session_.get_effective_uid(context_.credentials) != 0;
  const bool has_permissions = is_restricted
                                   ? object.mode == (original.mode & kRestrictedModeMask)
                                   : object.mode == original.mode && object.gid == original.gid;
  if (get_fields(original) != get_fields(object) || !has_permissions) co_return false;
  if (const auto is_equal = co_await has_equal_xattrs(source, object); !is_equal.value_or(false))
    co_return is_equal;
  if (object.type == ObjectType::kSymlink) {
    const auto expected = co_await read_symlink(session_, start_call(), source.attributes.id);
    const auto target = co_await read_symlink(session_, start_call(), object.id);
    if (!expected || !target) co_return expected ? target.error() : expected.error();
    co_return *expected == *target;
  }
  const auto status =
      co_await visit_blocks(source, std::bind_front(&ObjectCopier::compare_block, this, object.id));
  if (!status && status.error() != Error::kExists) co_return status.error();
  co_return status.has_value();
}

Task<Result<Attributes>> ObjectCopier::make_private(Attributes copy) {
  if (std::exchange(copy.has_default_acl, false)) {
    if (const auto status = co_await store_xattr(copy.id, kDefaultAclName, ""); !status)
      co_return status.error();
  }
  const std::uint32_t mode = copy.type == ObjectType::kDirectory ? S_IRWXU : kPrivateFileMode;
  if ((copy.mode & ACCESSPERMS) == mode) co_return copy;
  const auto change = co_await set_attributes(session_, start_call(), copy.id,
                                              {.mode = mode | (copy.mode & S_ISGID)}, Via::kHandle);
  if (!change) co_return change.error();
  co_return change->attributes;
}

Task<Result<bool>> ObjectCopier::copy_attributes(const TrashItem& source, const Attributes& copy) {
  const Attributes& original = source.attributes;
  if (const auto status = co_await copy_xattrs(source, copy.id); !status) co_return status.error();
  if (copy.has_access_acl || !source.access_acl.empty()) {
    // Its mask stays empty until the copy has its group.
    const auto status = co_await store_xattr(
        copy.id, kAccessAclName,
        source.access_acl.empty() ? "" : apply_mode_to_acl(source.access_acl, copy.mode));
    if (!status) co_return status.error();
  }
  AttributeChanges changes{.gid = original.gid,
                           .access_time = TimeChange{original.access_time},
                           .modification_time = TimeChange{original.modification_time}};
  if (original.type != ObjectType::kSymlink) changes.mode = original.mode;
  if (copy.uid == 0) changes.uid = original.uid;
  if (original.type == ObjectType::kFile && copy.size != original.size)
    changes.size = original.size;
  auto change = co_await set_attributes(session_, start_call(), copy.id, changes, Via::kHandle);
  if (change.has_error(Error::kNotPermitted)) {
    changes.gid.reset();
    if (changes.mode) *changes.mode &= kRestrictedModeMask;
    change = co_await set_attributes(session_, start_call(), copy.id, changes, Via::kHandle);
  }
  if (!change) co_return change.error();
  co_return changes.gid.has_value();
}

Task<Result<ObjectCopier::Xattrs>> ObjectCopier::read_xattrs(ObjectId object) {
  const auto names = co_await list_xattrs(session_, start_call(), object, Via::kDescriptor);
  if (!names) co_return names.error();
  Xattrs xattrs;
  for (const std::string& name : *names) {
    if (name == kAccessAclName) continue;
    auto value = co_await get_xattr(session_, start_call(), object, name, Via::kDescriptor);
    if (value.has_error(Error::kAccessDenied)) continue;  // A directory of another user.
    if (!value) co_return value.error();
    xattrs[name] = std::move(*value);
  }
  co_return xattrs;
}

Task<Result<bool>> ObjectCopier::has_equal_xattrs(const TrashItem& source,
                                                  const Attributes& object) {
  if (object.has_access_acl) {
    const auto acl = co_await get_xattr(session_, start_call(), object.id,
                                        std::string(kAccessAclName), Via::kDescriptor);
    if (!acl) co_return acl.error();
    if (*acl != apply_mode_to_acl(source.access_acl, object.mode)) co_return false;
  }
  const auto expected = co_await read_xattrs(source.attributes.id);
  if (!expected) co_return expected.error();
  const auto xattrs = co_await read_xattrs(object.id);
  if (!xattrs) co_return xattrs.error();
  co_return *xattrs == *expected;
}

Task<Result<void>> ObjectCopier::copy_xattrs(const TrashItem& source, ObjectId copy) {
  auto xattrs = co_await read_xattrs(source.attributes.id);
  if (!xattrs) co_return xattrs.error();
  for (auto& [name, value] : *xattrs) {
    if (const auto status = co_await store_xattr(copy, name, std::move(value)); !status)
      co_return status;
  }
  co_return {};
}

Task<Result<void>> ObjectCopier::store_xattr(ObjectId copy, std::string_view name,
                                             std::string value) {
  return set_xattr(session_, start_call(), copy, std::string(name), std::move(value),
                   XattrCondition::kNone, Via::kHandle);
}

}  // namespace tetherfs::client
