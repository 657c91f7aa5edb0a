#include "vfs/pages/program_format.h"

#include <elf.h>

#include <cstring>

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace tetherfs::vfs {
namespace {

struct ElfFile {
  Elf64_Ehdr header{.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64},
                    .e_type = ET_DYN,
                    .e_entry = 0x1000,
                    .e_phoff = offsetof(ElfFile, first_segment),
                    .e_phnum = 2};
  Elf64_Phdr first_segment{.p_type = PT_LOAD};
  Elf64_Phdr second_segment{.p_type = PT_DYNAMIC, .p_offset = offsetof(ElfFile, flags)};
  Elf64_Dyn flags{.d_tag = DT_FLAGS_1, .d_un = {DF_1_NOW}};
  Elf64_Dyn end{.d_tag = DT_NULL};

  [[nodiscard]] std::string encode() const {
    return {reinterpret_cast<const char*>(this), sizeof *this};
  }
};

Task<Result<std::string>> read_range(Result<std::string> content, std::uint64_t offset,
                                     std::uint32_t length) {
  if (!content) co_return content;
  co_return content->substr(std::min(offset, content->size()), length);
}

bool is_classified_as_program(const Result<std::string>& content) {
  simulation::Simulation simulation(/*seed=*/1);
  return simulation.run_task(may_be_program(std::bind_front(read_range, content)));
}

TEST(ProgramFormatTest, DataScriptsAndSharedLibrariesAreNoPrograms) {
  EXPECT_FALSE(is_classified_as_program(std::string()));
  EXPECT_FALSE(is_classified_as_program(std::string("#!/bin/sh\n")));
  ElfFile library;
  EXPECT_FALSE(is_classified_as_program(library.encode()));
  library.header.e_entry = 0;
  EXPECT_FALSE(is_classified_as_program(library.encode()));
}

TEST(ProgramFormatTest, StaticAndDynamicExecutablesArePrograms) {
  ElfFile fixed_address;
  fixed_address.header.e_type = ET_EXEC;
  EXPECT_TRUE(is_classified_as_program(fixed_address.encode()));
  ElfFile dynamic;
  dynamic.first_segment.p_type = PT_INTERP;
  EXPECT_TRUE(is_classified_as_program(dynamic.encode()));
  ElfFile static_position_independent;
  static_position_independent.flags.d_un = {DF_1_NOW | DF_1_PIE};
  EXPECT_TRUE(is_classified_as_program(static_position_independent.encode()));
}

TEST(ProgramFormatTest, UnreadableOrIncompleteHeadersCountAsAProgram) {
  EXPECT_TRUE(is_classified_as_program(Error::kUnavailable));
  const std::string library = ElfFile().encode();
  for (std::size_t length = SELFMAG; length < library.size(); ++length)
    EXPECT_TRUE(is_classified_as_program(library.substr(0, length))) << "length " << length;
  ElfFile distant_segments;
  distant_segments.header.e_phoff = UINT64_MAX;
  EXPECT_TRUE(is_classified_as_program(distant_segments.encode()));
}

}  // namespace
}  // namespace tetherfs::vfs
