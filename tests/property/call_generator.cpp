#include "property/call_generator.h"

#include <algorithm>
#include <random>

#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "tetherfs/acl.h"

namespace tetherfs::property_test {
namespace {

namespace gen = rc::gen;
using Base = PathChoice::Base;

constexpr std::uint32_t kSharedGroup = 3000;

// Unlike rc::gen::inRange, uses the whole range in the first test cases too.
template <typename T>
rc::Gen<T> generate_below(T limit) {
  return gen::resize(rc::kNominalSize, gen::inRange<T>(0, limit));
}

// Generates `common` in `weight` of `weight` + 1 cases. Shrinks toward it.
template <typename T>
T pick_mostly(int weight, const rc::Gen<T>& common, const rc::Gen<T>& rare) {
  return *(*generate_below(weight + 1) < weight ? common : rare);
}

std::string pick_name() {
  return pick_mostly(
      3, gen::element<std::string>("a", "b", "c", "d"),
      gen::element<std::string>("A", "...", " ", "-x", "a\nb", "\\x41", "\xff\xfe", "\xc3\xa9",
                                "e\xcc\x81", "\x01", std::string(kMaxNameBytes, 'n'),
                                std::string(kMaxNameBytes + 1, 'n')));
}

PathChoice pick_existing_path(Base base) {
  const int choice = *generate_below(12);
  PathChoice path{choice < 8 ? base : Base::kObject, *generate_below<std::size_t>(60), ""};
  if (choice == 11) path.suffix = pick_name();
  return path;
}

PathChoice pick_new_path() {
  const int choice = *generate_below(12);
  PathChoice path{choice < 10 ? Base::kDirectory : Base::kObject, *generate_below<std::size_t>(60),
                  pick_name()};
  if (choice == 11) path.suffix += "/" + pick_name();
  return path;
}

Credentials pick_user() {
  return pick_mostly(
      1, gen::just(Credentials{}),
      gen::element(Credentials{1001, 2001, {}}, Credentials{1002, 2002, {2001, kSharedGroup}}));
}

std::uint32_t pick_mode() {
  return pick_mostly(
      3, gen::element<std::uint32_t>(0777, 0755, 0666, 01777, 02777, 06777, 0770, 02666),
      generate_below<std::uint32_t>(010000));
}

// Around the limits of inline data, and rarely beyond one chunk.
std::uint64_t pick_size() {
  return pick_mostly(3, generate_below<std::uint64_t>(100),
                     gen::element<std::uint64_t>(4095, 4096, kMaxInlineBytes, kMaxInlineBytes + 1,
                                                 100'000, kMaxChunkBytes + 1));
}

std::string pick_data(std::size_t size) {
  std::minstd_rand random(*generate_below(1000U) + 1);
  std::string data(size, '\0');
  std::ranges::generate(data, [&random] { return static_cast<char>(random()); });
  return data;
}

std::string pick_xattr_name() {
  return pick_mostly(5, gen::element<std::string>("user.a", "user.b"),
                     gen::element<std::string>("user.", "user.\xff\n", "unknown.a",
                                               "user." + std::string(250, 'n')));
}

// Rarely invalid, for lack of a mask.
std::string pick_acl() {
  using enum AclTag;
  const Acl candidates{{kOwner},       {kUser, 1001},          {kUser, 1002}, {kOwningGroup},
                       {kGroup, 2001}, {kGroup, kSharedGroup}, {kMask},       {kOther}};
  Acl acl;
  for (AclEntry entry : candidates) {
    if (entry.id != 0 && *generate_below(2) == 0) continue;
    if (entry.tag == kMask && *generate_below(acl.size() > 2 ? 12 : 2) == 1) continue;
    entry.permissions = pick_mostly(1, gen::just(7U), generate_below(8U));
    acl.push_back(entry);
  }
  return encode_acl(acl);
}

void pick_arguments(CallTemplate& result) {
  Call& call = result.call;
  switch (call.kind) {
    case CallKind::kMkdir:
    case CallKind::kCreate:
      result.path = pick_new_path();
      call.mode = pick_mode();
      call.umask = pick_mostly(2, gen::just(0U), gen::element(022U, 077U));
      return;
    case CallKind::kSymlink:
      result.path = pick_new_path();
      call.target = pick_name();
      return;
    case CallKind::kRename:
      call.mode = *generate_below(3U);
      result.path = pick_existing_path(Base::kObject);
      result.target = *generate_below(2) == 0 ? pick_new_path() : pick_existing_path(Base::kObject);
      return;
    case CallKind::kLink:
      result.target = pick_new_path();
      break;
    case CallKind::kRmdir:
    case CallKind::kList:
      result.path = pick_existing_path(Base::kDirectory);
      return;
    case CallKind::kWrite:
      call.offset = pick_size();
      [[fallthrough]];
    case CallKind::kAppend:
      call.data = pick_data(std::max<std::size_t>(pick_size(), 1));
      break;
    case CallKind::kTruncate:
      call.offset = pick_size();
      break;
    case CallKind::kChmod:
      call.mode = pick_mode();
      result.path = pick_existing_path(Base::kObject);
      return;
    case CallKind::kChown:
      call.uid = *gen::element(Call::kUnchangedId, 0U, 1001U, 1002U);
      call.gid = call.uid == Call::kUnchangedId
                     ? *gen::element(2001U, kSharedGroup)
                     : *gen::element(Call::kUnchangedId, 0U, 2001U, kSharedGroup);
      result.path = pick_existing_path(Base::kObject);
      return;
    case CallKind::kSetXattr:
      call.mode = pick_mostly(1, gen::just(0U), gen::element(1U, 2U));
      call.data = pick_data(*generate_below<std::size_t>(100));
      [[fallthrough]];
    case CallKind::kGetXattr:
    case CallKind::kRemoveXattr:
      call.target = pick_xattr_name();
      if (*generate_below(3) == 0) break;
      call.target = *gen::element(std::string(kAccessAclName), std::string(kDefaultAclName));
      if (call.kind == CallKind::kSetXattr) call.data = pick_acl();
      result.path =
          pick_existing_path(call.target == kAccessAclName ? Base::kObject : Base::kDirectory);
      return;
    default:
      result.path = pick_existing_path(Base::kObject);
      return;
  }
  result.path = pick_existing_path(Base::kFile);
}

CallTemplate pick_call() {
  using enum CallKind;
  CallTemplate result;
  result.call.kind =
      pick_mostly(1,
                  gen::element(kMkdir, kCreate, kRename, kMkdir, kCreate, kRename, kLink, kSetXattr,
                               kSetXattr, kWrite),
                  gen::cast<CallKind>(generate_below(static_cast<int>(kRemoveXattr) + 1)));
  result.call.user = pick_user();
  pick_arguments(result);
  return result;
}

std::string choose_path(const PathChoice& choice, const Listing& tree) {
  std::vector<std::string> candidates;
  if (choice.base == Base::kDirectory && !choice.suffix.empty()) candidates.emplace_back();
  for (const auto& [path, type] : tree) {
    if (choice.base == Base::kObject ||
        type == (choice.base == Base::kFile ? ObjectType::kFile : ObjectType::kDirectory)) {
      candidates.push_back(path);
    }
  }
  std::filesystem::path path =
      candidates.empty() ? "a" : candidates[choice.index % candidates.size()];
  if (!choice.suffix.empty()) path /= choice.suffix;
  return path;
}

}  // namespace

rc::Gen<std::vector<CallTemplate>> generate_calls() {
  return gen::scale(2, gen::container<std::vector<CallTemplate>>(gen::exec(pick_call)));
}

Call instantiate_call(const CallTemplate& call_template, const Listing& tree) {
  Call call = call_template.call;
  call.path = choose_path(call_template.path, tree);
  if (has_second_path(call.kind)) call.target = choose_path(call_template.target, tree);
  return call;
}

}  // namespace tetherfs::property_test
