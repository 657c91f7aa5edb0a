#include "mount/data/descriptor_table.h"

#include <utility>

namespace tetherfs::mount {

std::uint64_t DescriptorTable::add(ObjectId object, std::unique_ptr<OpenFile> file) {
  if (open_counts_[object]++ == 0) client_.retain(object);
  descriptors_[++last_descriptor_].object = object;
  descriptors_[last_descriptor_].file = std::move(file);
  return last_descriptor_;
}

void DescriptorTable::remove(std::uint64_t descriptor) {
  const ObjectId object = descriptors_.at(descriptor).object;
  descriptors_.erase(descriptor);
  if (--open_counts_[object] > 0) return;
  open_counts_.erase(object);
  creations_.erase(object);
  client_.release(object);
}

std::optional<Attributes> DescriptorTable::take_creation(pid_t thread, ObjectId file) {
  const auto creation = creations_.find(file);
  if (creation == creations_.end() || creation->second.thread != thread) return std::nullopt;
  return creations_.extract(creation).mapped().attributes;
}

std::vector<pid_t> DescriptorTable::list_writers(ObjectId file) const {
  std::vector<pid_t> writers;
  for (const auto& [number, descriptor] : descriptors_) {
    if (descriptor.object != file || !descriptor.file) continue;
    const std::vector<pid_t>& threads = descriptor.file->get_writers().get_threads();
    writers.insert(writers.end(), threads.begin(), threads.end());
  }
  return writers;
}

}  // namespace tetherfs::mount
