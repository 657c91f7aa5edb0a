#include "simulation/writers/eviction_worker.h"

#include "base/check.h"
#include "base/content_limits.h"

namespace tetherfs::simulation::writers {
namespace {

// The upload of its chunk precedes the commit, and may outlast an eviction.
constexpr std::size_t kRecordSize = kMaxInlineWriteBytes + 1;

Context make_context() { return {.timeout = std::nullopt}; }

}  // namespace

Task<void> EvictionWorker::create_objects(Client& client, Random& random) {
  const std::uint32_t first_partition = random.generate_below(1000U);
  for (std::uint32_t index = 0; index < directories_.size(); ++index) {
    const auto directory = co_await client.create_directory(make_context(), kRootId,
                                                            name_ + "-" + std::to_string(index),
                                                            {.partition = first_partition + index});
    check(directory.has_value(), "the directories are created before any fault");
    directories_.at(index) = directory->id;
  }
  // This is change 0.
  if (kind_ == Kind::kDirectoryRename) {
    const auto moved = co_await client.create_directory(make_context(), get_directory(0), "0", {});
    check(moved.has_value(), "the directory is created before any fault");
    co_return;
  }
  const auto file = co_await client.create_file(make_context(), get_directory(0), "0", {});
  check(file.has_value(), "the file is created before any fault");
  output_ = file->attributes;
}

Task<Result<void>> EvictionWorker::make_change(std::uint64_t index) {
  Client& client = node_.get_client();
  if (kind_ == Kind::kWrite) {
    if (!file_) file_ = client.open_file(output_, std::nullopt);
    // The size then shows the last change. The overlap keeps the file small.
    auto status = co_await file_->write(make_context(), index, std::string(kRecordSize, 'x'));
    if (status) status = co_await file_->flush(make_context());
    co_return status;
  }
  if (kind_ == Kind::kMkdir) {
    const auto directory = co_await client.create_directory(
        make_context(), get_directory(index), std::to_string(index),
        {.partition = static_cast<std::uint32_t>(index / 2)});
    co_return directory ? Result<void>() : directory.error();
  }
  co_return co_await client.rename(make_context(), get_directory(index - 1),
                                   std::to_string(index - 1), get_directory(index),
                                   std::to_string(index), RenameMode::kReplace);
}

Task<Result<bool>> EvictionWorker::has_effect(Client& client, std::uint64_t index) const {
  if (kind_ == Kind::kWrite) {
    const auto file = co_await client.get_attributes(make_context(), output_.id, Via::kHandle);
    if (!file) co_return file.error();
    co_return file->size >= index + kRecordSize;
  }
  const auto entry =
      co_await client.lookup_entry(make_context(), get_directory(index), std::to_string(index));
  if (!entry && entry.error() != Error::kNotFound) co_return entry.error();
  co_return entry.has_value();
}

ObjectId EvictionWorker::get_directory(std::uint64_t index) const {
  return directories_.at(index % directories_.size());
}

}  // namespace tetherfs::simulation::writers
