#include "simulation/runtime/simulated_disk.h"

#include <algorithm>
#include <set>
#include <system_error>
#include <utility>

namespace tetherfs::simulation {

namespace {

constexpr std::size_t kSectorBytes = 512;

// Copies the part of sector `index` that lies within `target`. `source` is zero beyond its end.
void copy_sector(const std::string& source, std::size_t index, std::string& target) {
  const std::size_t offset = index * kSectorBytes;
  if (offset >= target.size()) return;
  const std::size_t length = std::min(kSectorBytes, target.size() - offset);
  const std::size_t copied =
      offset < source.size() ? source.copy(&target[offset], length, offset) : 0;
  std::fill_n(&target[offset + copied], length - copied, '\0');
}

bool is_in_directory(const std::string& name, const std::string& prefix) {
  return name.starts_with(prefix) && name.find('/', prefix.size()) == std::string::npos;
}

}  // namespace

struct SimulatedDisk::Inode {
  void mark_unsynced(std::size_t begin, std::size_t end) {
    for (std::size_t index = begin / kSectorBytes; index * kSectorBytes < end; ++index) {
      unsynced_sectors.insert(unsynced_sectors.end(), index);
    }
  }

  std::string content;
  std::string synced_content;
  std::set<std::size_t> unsynced_sectors;
};

class SimulatedDisk::SimulatedFile final : public runtime::File {
 public:
  SimulatedFile(SimulatedDisk& disk, const std::string& name)
      : disk_(disk), name_(name), inode_(disk.get_inode(name)) {}

  std::size_t read_at(std::uint64_t offset, std::span<char> buffer) override {
    return offset < get_size() ? inode_->content.copy(buffer.data(), buffer.size(), offset) : 0;
  }

  void write_at(std::uint64_t offset, std::string_view data) override {
    if (disk_.are_subdirectories_full_ && !is_in_directory(name_, "")) {
      throw std::system_error(ENOSPC, std::generic_category(), disk_.get_path(name_));
    }
    if (offset + data.size() > get_size()) inode_->content.resize(offset + data.size());
    data.copy(&inode_->content[offset], data.size());
    inode_->mark_unsynced(offset, offset + data.size());
    if (disk_.after_next_write_) std::exchange(disk_.after_next_write_, nullptr)();
  }

  void sync() override {
    disk_.begin_sync(name_);
    inode_->synced_content.resize(get_size());
    for (const std::size_t index : std::exchange(inode_->unsynced_sectors, {})) {
      copy_sector(inode_->content, index, inode_->synced_content);
    }
  }

  void truncate(std::uint64_t size) override {
    if (size < get_size()) inode_->mark_unsynced(size, get_size());
    inode_->content.resize(size);
  }

  [[nodiscard]] std::uint64_t get_size() override { return inode_->content.size(); }

 private:
  SimulatedDisk& disk_;
  std::string name_;
  std::shared_ptr<Inode> inode_;
};

class SimulatedDisk::Subdirectory final : public runtime::Disk {
 public:
  Subdirectory(SimulatedDisk& disk, std::string prefix) : disk_(disk), prefix_(std::move(prefix)) {}

  std::unique_ptr<runtime::File> open_file(const std::string& name) override {
    return disk_.open_file(prefix_ + name);
  }
  std::unique_ptr<runtime::File> open_for_reading(const std::string& name) override {
    return disk_.open_for_reading(prefix_ + name);
  }
  std::unique_ptr<runtime::Disk> open_subdirectory(const std::string& name) override {
    return disk_.open_subdirectory(prefix_ + name);
  }
  bool has_file(const std::string& name) override { return disk_.has_file(prefix_ + name); }
  bool has_subdirectory(const std::string& /*name*/) override { return true; }
  std::vector<std::string> list_files() override { return disk_.list_directory(prefix_); }
  void rename_file(const std::string& old_name, const std::string& new_name) override {
    disk_.rename_file(prefix_ + old_name, prefix_ + new_name);
  }
  void remove_file(const std::string& name) override { disk_.remove_file(prefix_ + name); }
  void sync_directory() override { disk_.sync_entries(prefix_); }
  [[nodiscard]] std::string get_path(const std::string& name) const override {
    return disk_.get_path(prefix_ + name);
  }

 private:
  SimulatedDisk& disk_;
  std::string prefix_;
};

std::unique_ptr<runtime::File> SimulatedDisk::open_file(const std::string& name) {
  if (!directory_.contains(name)) add_operation({{name, std::make_shared<Inode>()}});
  return std::make_unique<SimulatedFile>(*this, name);
}

std::unique_ptr<runtime::File> SimulatedDisk::open_for_reading(const std::string& name) {
  return std::make_unique<SimulatedFile>(*this, name);
}

std::unique_ptr<runtime::Disk> SimulatedDisk::open_subdirectory(const std::string& name) {
  return std::make_unique<Subdirectory>(*this, name + "/");
}

std::vector<std::string> SimulatedDisk::list_directory(const std::string& prefix) const {
  std::vector<std::string> names;
  for (const auto& [name, inode] : directory_) {
    if (is_in_directory(name, prefix)) names.push_back(name.substr(prefix.size()));
  }
  return names;
}

std::vector<std::string> SimulatedDisk::list_files_below(const std::string& name) const {
  std::vector<std::string> names;
  for (const auto& [path, inode] : directory_) {
    if (path.starts_with(name + "/")) names.push_back(path);
  }
  return names;
}

void SimulatedDisk::flip_random_bit(const std::string& name) {
  Inode& inode = *get_inode(name);
  if (inode.content.empty()) return;
  const std::size_t offset = random_.generate_below(inode.content.size());
  const int mask = 1 << random_.generate_below(8);
  for (std::string* content : {&inode.content, &inode.synced_content}) {
    if (offset < content->size()) (*content)[offset] = static_cast<char>((*content)[offset] ^ mask);
  }
}

void SimulatedDisk::rename_file(const std::string& old_name, const std::string& new_name) {
  add_operation({{new_name, get_inode(old_name)}, {old_name, nullptr}});
}

void SimulatedDisk::remove_file(const std::string& name) {
  static_cast<void>(get_inode(name));
  add_operation({{name, nullptr}});
}

void SimulatedDisk::sync_entries(const std::string& prefix) {
  begin_sync(prefix);
  const auto is_synced = [&](const DirectoryOperation& operation) {
    return is_in_directory(operation.begin()->first, prefix);
  };
  for (const DirectoryOperation& operation : unsynced_operations_) {
    if (is_synced(operation)) apply_operation(operation, synced_directory_);
  }
  std::erase_if(unsynced_operations_, is_synced);
}

std::string SimulatedDisk::get_path(const std::string& name) const { return "/simulated/" + name; }

void SimulatedDisk::crash() {
  if (!crash_image_) crash_image_ = generate_crash_image();
  directory_ = synced_directory_ = *std::exchange(crash_image_, std::nullopt);
  unsynced_operations_.clear();
  on_power_loss_ = nullptr;
}

SimulatedDisk::Image SimulatedDisk::capture_image() {
  Image image;
  for (const auto& [name, inode] : crash_image_ ? *crash_image_ : generate_crash_image()) {
    image[name] = inode->content;
  }
  return image;
}

void SimulatedDisk::restore_image(const Image& image) {
  crash_image_.emplace();
  for (const auto& [name, content] : image) {
    (*crash_image_)[name] =
        std::make_shared<Inode>(Inode{.content = content, .synced_content = content});
  }
  crash();
}

void SimulatedDisk::schedule_power_loss(std::uint32_t skipped_sync_count, Callback on_power_loss) {
  syncs_until_power_loss_ = skipped_sync_count;
  on_power_loss_ = std::move(on_power_loss);
}

void SimulatedDisk::apply_operation(const DirectoryOperation& operation, Directory& directory) {
  for (const auto& [name, inode] : operation) {
    if (inode) {
      directory[name] = inode;
    } else {
      directory.erase(name);
    }
  }
}

void SimulatedDisk::add_operation(DirectoryOperation operation) {
  apply_operation(operation, directory_);
  unsynced_operations_.push_back(std::move(operation));
}

std::shared_ptr<SimulatedDisk::Inode> SimulatedDisk::get_inode(const std::string& name) const {
  const auto entry = directory_.find(name);
  if (entry == directory_.end()) {
    throw std::system_error(ENOENT, std::generic_category(), get_path(name));
  }
  return entry->second;
}

void SimulatedDisk::begin_sync(const std::string& name) {
  if (is_sync_failing_) throw std::system_error(EIO, std::generic_category(), get_path(name));
  if (!on_power_loss_ || syncs_until_power_loss_-- > 0) return;
  crash_image_ = generate_crash_image();
  std::exchange(on_power_loss_, nullptr)();
}

SimulatedDisk::Directory SimulatedDisk::generate_crash_image() {
  Directory image = synced_directory_;
  for (const DirectoryOperation& operation : unsynced_operations_) {
    if (random_.generate_bool(0.5)) apply_operation(operation, image);
  }
  for (auto& [name, inode] : image) {
    const std::string content = generate_surviving_content(*inode);
    inode = std::make_shared<Inode>(Inode{.content = content, .synced_content = content});
  }
  return image;
}

std::string SimulatedDisk::generate_surviving_content(const Inode& inode) {
  std::string content = inode.synced_content;
  const bool is_size_kept = random_.generate_bool(0.5);
  if (is_size_kept) content.resize(inode.content.size());
  const double survival_probability = random_.choose_value({0.0, 0.0, 0.0, 0.5, 0.5, 1.0});
  std::size_t surviving_count = 0;
  for (const std::size_t index : inode.unsynced_sectors) {
    // A truncation that is lost leaves the sectors beyond the new end unchanged.
    if (!is_size_kept && (index + 1) * kSectorBytes > inode.content.size() &&
        content.size() > inode.content.size()) {
      break;
    }
    if (!random_.generate_bool(survival_probability)) continue;
    copy_sector(inode.content, index, content);
    ++surviving_count;
  }
  if (surviving_count > 0 && surviving_count < inode.unsynced_sectors.size()) ++torn_write_count_;
  return content;
}

}  // namespace tetherfs::simulation
