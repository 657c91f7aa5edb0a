#include "mount/descriptor_table.h"

namespace tetherfs::mount {

std::uint64_t DescriptorTable::add(ObjectId object) {
  if (open_counts_[object]++ == 0) client_.retain(object);
  descriptors_[++last_descriptor_].object = object;
  return last_descriptor_;
}

void DescriptorTable::remove(std::uint64_t descriptor) {
  const ObjectId object = descriptors_.at(descriptor).object;
  descriptors_.erase(descriptor);
  if (--open_counts_[object] > 0) return;
  open_counts_.erase(object);
  client_.release(object);
}

}  // namespace tetherfs::mount
