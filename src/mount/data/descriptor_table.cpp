#include "mount/data/descriptor_table.h"

#include <algorithm>

#include "vfs/open_file.h"

namespace tetherfs::mount {

std::uint64_t DescriptorTable::add(ObjectId object, vfs::OpenFile* file, std::uint32_t mode) {
  if (open_counts_[object]++ == 0) client_.retain(object);
  descriptors_[++last_descriptor_].object = object;
  descriptors_[last_descriptor_].file = file;
  descriptors_[last_descriptor_].mode = mode;
  if (file != nullptr && file->is_writable()) writable_files_.emplace(last_descriptor_, file);
  return last_descriptor_;
}

void DescriptorTable::remove(std::uint64_t descriptor) {
  const ObjectId object = descriptors_.at(descriptor).object;
  descriptors_.erase(descriptor);
  writable_files_.erase(descriptor);
  if (--open_counts_[object] > 0) return;
  open_counts_.erase(object);
  creations_.erase(object);
  client_.release(object);
}

bool DescriptorTable::is_open_for_caller(const Attributes& object) const {
  if (!is_open(object.id) || object.type != ObjectType::kFile) return is_open(object.id);
  return std::ranges::any_of(descriptors_, [&](const auto& entry) {
    return entry.second.object == object.id && entry.second.file != nullptr;
  });
}

void DescriptorTable::record_writer(std::uint64_t descriptor, std::uint64_t lock_owner) {
  constexpr std::size_t kMaxWriterCount = 64;
  auto& writers = descriptors_.at(descriptor).writers;
  writers.insert(writers.size() < kMaxWriterCount ? lock_owner : 0);
}

absl::btree_set<ObjectId> DescriptorTable::list_objects(std::uint64_t last_descriptor,
                                                        ObjectId cursor,
                                                        std::size_t max_count) const {
  absl::btree_set<ObjectId> objects;
  for (const auto& [number, descriptor] : descriptors_) {
    if (number > last_descriptor || descriptor.object <= cursor) continue;
    if (objects.size() == max_count && descriptor.object > *objects.rbegin()) continue;
    objects.insert(descriptor.object);
    if (objects.size() > max_count) objects.erase(std::prev(objects.end()));
  }
  return objects;
}

std::size_t DescriptorTable::count_page_bytes() const {
  std::size_t byte_count = 0;
  for (const auto& [number, descriptor] : descriptors_)
    byte_count += descriptor.stream.get_page_byte_count();
  return byte_count;
}

std::optional<Attributes> DescriptorTable::take_creation(pid_t thread, ObjectId file) {
  const auto creation = creations_.find(file);
  if (creation == creations_.end() || creation->second.thread != thread) return std::nullopt;
  return creations_.extract(creation).mapped().attributes;
}

}  // namespace tetherfs::mount
