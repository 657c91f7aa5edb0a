#include "vfs/pages/program_format.h"

#include <elf.h>

#include <cstring>
#include <optional>
#include <string_view>

namespace tetherfs::vfs {
namespace {

// Of the headers, and of the dynamic section.
constexpr std::uint32_t kMaxReadBytes = 4096;

template <typename Record>
std::optional<Record> parse_record(std::string_view bytes, std::uint64_t offset) {
  if (offset > bytes.size() || bytes.size() - offset < sizeof(Record)) return std::nullopt;
  Record record{};
  std::memcpy(&record, bytes.data() + offset, sizeof record);
  return record;
}

// An incomplete section counts as a match.
bool has_executable_flag(std::string_view dynamic_section) {
  for (std::uint64_t offset = 0;; offset += sizeof(Elf64_Dyn)) {
    const auto entry = parse_record<Elf64_Dyn>(dynamic_section, offset);
    if (!entry || (entry->d_tag == DT_FLAGS_1 && (entry->d_un.d_val & DF_1_PIE) != 0)) return true;
    if (entry->d_tag == DT_NULL) return false;
  }
}

}  // namespace

// Older linkers give each shared library an entry point. Only the flag then distinguishes it from a
// static position-independent program.
Task<bool> may_be_program(ReadFunction read_range) {
  const auto prefix = co_await read_range(/*offset=*/0, kMaxReadBytes);
  if (!prefix) co_return true;
  if (!prefix->starts_with(ELFMAG)) co_return false;
  const auto header = parse_record<Elf64_Ehdr>(*prefix, /*offset=*/0);
  if (!header || header->e_ident[EI_CLASS] != ELFCLASS64 || header->e_type != ET_DYN)
    co_return true;
  if (header->e_entry == 0) co_return false;
  std::optional<std::uint64_t> dynamic_offset;
  for (std::uint64_t index = 0; index < header->e_phnum; ++index) {
    const auto segment =
        parse_record<Elf64_Phdr>(*prefix, header->e_phoff + index * sizeof(Elf64_Phdr));
    if (!segment || segment->p_type == PT_INTERP) co_return true;
    if (segment->p_type == PT_DYNAMIC) dynamic_offset = segment->p_offset;
  }
  if (!dynamic_offset) co_return true;
  const auto dynamic_section = co_await read_range(*dynamic_offset, kMaxReadBytes);
  co_return !dynamic_section || has_executable_flag(*dynamic_section);
}

}  // namespace tetherfs::vfs
