#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "verify/history.h"
#include "verify/history_checker.h"
#include "verify/model/tree.h"

namespace tetherfs::verify {

// The errors that apply to a call. POSIX lets an implementation report any one of them.
class ErrorSet {
 public:
  // If `condition` holds, the call must fail.
  void require_if(bool condition, Error error) {
    allow_if(condition, error);
    must_fail_ |= condition;
  }
  // If `condition` holds, the call may fail with `error`, or succeed if nothing else prevents it.
  void allow_if(bool condition, Error error) {
    if (condition) errors_.push_back(error);
  }

  [[nodiscard]] bool must_fail() const { return must_fail_; }
  [[nodiscard]] const auto& get_errors() const { return errors_; }

 private:
  absl::InlinedVector<Error, 4> errors_;
  bool must_fail_ = false;
};

// The progress of a call that reads the tree at more than one instant, such as a lookup.
struct Cursor {
  std::uint32_t step_count = 0;
  ObjectId object = kRootId;  // What the last step found.
};

// The parts of an Operation on which locks depend.
struct Origin {
  std::uint32_t client = 0;
  EventIndex invoked_at = 0;
  EventIndex returned_at = 0;
  bool is_unknown = false;
};

inline const CheckOptions kDefaultCheckOptions;

// The inputs and outputs of one atomic step of a call.
struct Step {
  Tree& tree;
  const Credentials& user;
  ObjectId new_id{};  // For the object that the call creates.
  Cursor cursor;
  Origin origin;
  const CheckOptions& options = kDefaultCheckOptions;

  ErrorSet errors;
  // An orphan that the step used. Error::kStale is then allowed, and shows that it was collected.
  const Object* used_orphan = nullptr;
};

// Empty if the step must fail, or if it advanced Step::cursor and the call has further steps.
using StepReply = std::optional<Reply>;

// Executes the next step of `call`. Changes the tree only if the step need not fail. A listing has
// every entry, in name order and without cookies, and a resolved path is one of the object's paths.
StepReply execute_step(Step& step, const Call& call);

// Returns the non-empty components of `path`. A trailing slash counts as the component ".".
[[nodiscard]] std::vector<std::string> split_path(const std::string& path);

namespace rules {

// Each returns null and records the error if the object is unusable.
const Object* require_object(Step& step, ObjectId id, Via via);
const Object* require_directory(Step& step, ObjectId id, std::uint32_t access_mask);
// Also checks `name`, and requires search permission.
const Object* require_parent(Step& step, ObjectId directory, const std::string& name);
const Object* require_child(Step& step, ObjectId directory, const std::string& name);

void require_access(Step& step, const Object& object, std::uint32_t access_mask);
void require_regular_file(Step& step, const Object& object);
void require_content_access(Step& step, const Object& file, Via via, std::uint32_t access_mask);
[[nodiscard]] bool blocks_request(const HeldLock& lock, const HeldLock& request);
// When an expired lock makes a call fail.
enum class LockFence : std::uint8_t { kOptional, kAtInvocation, kAtEffect };
// A client whose lock on `id` can have expired may get Error::kLockLost. If that lock is known to
// have expired at the instant of `fence`, it must.
void check_lock_fence(Step& step, ObjectId id, LockFence fence);

// Ends a step that found `object`, or failed.
StepReply continue_at(Step& step, const Object* object);
// Returns the object that the previous step found. It may have lost its name since then.
[[nodiscard]] const Object& get_found_object(const Step& step);

// lookup_rules.cpp
StepReply execute(Step& step, const calls::LookupEntry& call);
StepReply execute(Step& step, const calls::Lookup& call);
StepReply execute(Step& step, const calls::LookupPath& call);
StepReply execute(Step& step, const calls::ReadFile& call);
StepReply execute(Step& step, const calls::ReadDirectory& call);
StepReply execute(Step& step, const calls::GetParent& call);
StepReply execute(Step& step, const calls::ResolvePath& call);

// entry_rules.cpp
StepReply execute(Step& step, const calls::CreateFile& call);
StepReply execute(Step& step, const calls::CreateDirectory& call);
StepReply execute(Step& step, const calls::CreateSymlink& call);
StepReply execute(Step& step, const calls::CreateSpecialFile& call);
StepReply execute(Step& step, const calls::CreateLink& call);
StepReply execute(Step& step, const calls::Unlink& call);
StepReply execute(Step& step, const calls::RemoveDirectory& call);
StepReply execute(Step& step, const calls::Rename& call);

// object_rules.cpp
StepReply execute(Step& step, const calls::GetAttributes& call);
StepReply execute(Step& step, const calls::SetAttributes& call);
StepReply execute(Step& step, const calls::CheckAccess& call);

// content_rules.cpp
StepReply execute(Step& step, const calls::Read& call);
StepReply execute(Step& step, const calls::Write& call);
StepReply execute(Step& step, const calls::Append& call);
StepReply execute(Step& step, const calls::PunchHole& call);
StepReply execute(Step& step, const calls::Extend& call);
StepReply execute(Step& step, const calls::Seek& call);
StepReply execute(Step& step, const calls::ReadSymlink& call);

// xattr_rules.cpp
StepReply execute(Step& step, const calls::GetXattr& call);
StepReply execute(Step& step, const calls::ListXattrs& call);
StepReply execute(Step& step, const calls::SetXattr& call);

// lock_rules.cpp
StepReply execute(Step& step, const calls::SetLock& call);
StepReply execute(Step& step, const calls::TestLock& call);

}  // namespace rules
}  // namespace tetherfs::verify
