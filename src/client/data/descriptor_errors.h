#pragma once

#include <cstdint>
#include <optional>

#include "tetherfs/result.h"

namespace tetherfs::proto {
class SavedFile;
}

namespace tetherfs::client {

// The errors that the Files of one object repeat. A loss fails each File that is open when it
// happens, until this client truncates the file to zero. A revocation fails them for good.
class DescriptorErrors {
 public:
  // A File keeps the result from its open, as `count_at_open`.
  [[nodiscard]] std::uint64_t get_count() const { return count_; }

  [[nodiscard]] bool is_revoked(std::uint64_t count_at_open) const {
    return count_at_open < count_at_revocation_;
  }

  [[nodiscard]] Result<void> get_status(std::uint64_t count_at_open) const {
    if (is_revoked(count_at_open)) return Error::kWriterRevoked;
    if (error_ && count_at_open < count_) return *error_;
    return {};
  }

  void record_error(Error error) {
    error_ = error;
    ++count_;
    if (error == Error::kWriterRevoked) count_at_revocation_ = count_;
  }

  void record_truncation() { error_.reset(); }

  void encode(proto::SavedFile& saved) const;
  void restore(const proto::SavedFile& saved);

 private:
  std::optional<Error> error_;
  std::uint64_t count_ = 0;
  std::uint64_t count_at_revocation_ = 0;
};

}  // namespace tetherfs::client
