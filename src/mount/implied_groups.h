#pragma once

#include <cstdint>

#include "mount/upcall.h"

// /proc does not show the supplementary groups of kUnknownThread. The kernel has checked them
// before the upcall, so a caller is a member of each group without which that check would have
// failed. For any other caller, these functions leave `context` unchanged.
namespace tetherfs::mount {

// Returns the access to its node that every upcall with `opcode` needs.
[[nodiscard]] std::uint32_t get_checked_access_mask(std::uint32_t opcode);

// The kernel must have granted `access_mask` on `node` to the caller of `upcall`.
void add_implied_group(const Upcall& upcall, fuse_ino_t node, std::uint32_t access_mask,
                       Context& context);

// For a SETATTR with `changes`.
void add_implied_groups(const Upcall& upcall, const AttributeChanges& changes, Context& context);

}  // namespace tetherfs::mount
