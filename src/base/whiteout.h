#pragma once

#include "tetherfs/types.h"

// A whiteout is the character device with the number 0, which overlayfs takes for a removed name.
// As on Linux, any user may create one.
namespace tetherfs {

[[nodiscard]] constexpr bool is_whiteout(const Attributes& object) {
  return object.type == ObjectType::kCharacterDevice && object.device == 0;
}

[[nodiscard]] constexpr bool leaves_whiteout(RenameMode mode) {
  return mode == RenameMode::kReplaceWithWhiteout || mode == RenameMode::kNoReplaceWithWhiteout;
}

[[nodiscard]] constexpr RenameMode remove_whiteout_flag(RenameMode mode) {
  if (mode == RenameMode::kReplaceWithWhiteout) return RenameMode::kReplace;
  return mode == RenameMode::kNoReplaceWithWhiteout ? RenameMode::kNoReplace : mode;
}

}  // namespace tetherfs
