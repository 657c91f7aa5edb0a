#include "server/space/guarded_disk.h"

#include <string>
#include <system_error>
#include <utility>
#include <vector>

#include "runtime/descriptor_limit.h"

namespace tetherfs::server {
namespace {

using runtime::retry_for_descriptor;

class GuardedFile final : public runtime::File {
 public:
  GuardedFile(std::unique_ptr<runtime::File> file, AllocationGuard guard)
      : file_(std::move(file)), guard_(std::move(guard)) {}

  void write_at(std::uint64_t offset, std::string_view data) override {
    guard_(data.size(), [&] { file_->write_at(offset, data); });
    unsynced_writes_.emplace_back(offset, data);
  }

  void write_uncached(std::string_view header, std::string_view body) override {
    guard_(header.size() + body.size(), [&] { file_->write_uncached(header, body); });
    can_repeat_sync_ = false;
  }

  std::size_t read_uncached_at(std::uint64_t offset, std::span<char> buffer) override {
    return file_->read_uncached_at(offset, buffer);
  }
  std::size_t read_at(std::uint64_t offset, std::span<char> buffer) override {
    return file_->read_at(offset, buffer);
  }
  void drop_cached_bytes(std::uint64_t end_offset) override {
    file_->drop_cached_bytes(end_offset);
  }

  // Linux does not write the pages of a failed sync again unless they are modified again.
  void sync() override {
    const auto writes = std::exchange(unsynced_writes_, {});
    if (!std::exchange(can_repeat_sync_, true)) return file_->sync();
    bool is_retry = false;
    guard_(0, [&] {
      if (std::exchange(is_retry, true)) {
        for (const auto& [offset, data] : writes) file_->write_at(offset, data);
      }
      file_->sync();
    });
  }

  void truncate(std::uint64_t size) override {
    file_->truncate(size);
    if (!unsynced_writes_.empty()) can_repeat_sync_ = false;
  }

  std::uint64_t get_size() override { return file_->get_size(); }

 private:
  std::unique_ptr<runtime::File> file_;
  AllocationGuard guard_;
  std::vector<std::pair<std::uint64_t, std::string>> unsynced_writes_;  // Offsets and data.
  bool can_repeat_sync_ = true;  // They are all changes since the last sync.
};

class GuardedDisk final : public runtime::Disk {
 public:
  GuardedDisk(runtime::Disk& disk, AllocationGuard guard, AllocationGuard subdirectory_guard)
      : disk_(disk), guard_(std::move(guard)), subdirectory_guard_(std::move(subdirectory_guard)) {}

  std::unique_ptr<runtime::File> open_file(const std::string& name) override {
    std::unique_ptr<runtime::File> file;
    guard_(0, [&] { file = retry_for_descriptor([&] { return disk_.open_file(name); }); });
    return std::make_unique<GuardedFile>(std::move(file), guard_);
  }

  std::unique_ptr<runtime::Disk> open_subdirectory(const std::string& name) override {
    std::unique_ptr<runtime::Disk> directory;
    guard_(0, [&] {
      directory = retry_for_descriptor([&] { return disk_.open_subdirectory(name); });
    });
    auto guarded =
        std::make_unique<GuardedDisk>(*directory, subdirectory_guard_, subdirectory_guard_);
    guarded->owned_disk_ = std::move(directory);
    return guarded;
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    guard_(0, [&] { disk_.rename_file(old_name, new_name); });
  }

  std::unique_ptr<runtime::File> open_for_reading(const std::string& name) override {
    return disk_.open_for_reading(name);
  }
  bool has_file(const std::string& name) override { return disk_.has_file(name); }
  bool has_subdirectory(const std::string& name) override { return disk_.has_subdirectory(name); }
  std::vector<std::string> list_files() override {
    return retry_for_descriptor([this] { return disk_.list_files(); });
  }
  void remove_file(const std::string& name) override { disk_.remove_file(name); }
  void sync_directory() override {
    retry_for_descriptor([this] { disk_.sync_directory(); });
  }
  std::string get_path(const std::string& name) const override { return disk_.get_path(name); }

 private:
  std::unique_ptr<runtime::Disk> owned_disk_;  // For a subdirectory.
  runtime::Disk& disk_;
  AllocationGuard guard_;
  AllocationGuard subdirectory_guard_;
};

}  // namespace

std::unique_ptr<runtime::Disk> make_guarded_disk(runtime::Disk& disk, AllocationGuard guard,
                                                 AllocationGuard subdirectory_guard) {
  return std::make_unique<GuardedDisk>(disk, std::move(guard), std::move(subdirectory_guard));
}

}  // namespace tetherfs::server
