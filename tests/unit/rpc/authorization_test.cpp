#include "rpc/authorization.h"

#include <set>
#include <string>

#include <gmock/gmock.h>

namespace tetherfs::rpc {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using runtime::Principal;
using runtime::Role;
using testing::UnorderedElementsAre;

// Returns the request types that `sender` may send and `lesser_sender` may not.
std::set<std::string> list_requests(const Principal& sender,
                                    const std::optional<Principal>& lesser_sender = {}) {
  std::set<std::string> names;
  const auto& body = *proto::Request::descriptor()->FindOneofByName("body");
  for (int index = 0; index < body.field_count(); ++index) {
    proto::Request request;
    proto::Request::GetReflection()->MutableMessage(&request, body.field(index));
    if (is_authorized(sender, request) &&
        !(lesser_sender && is_authorized(*lesser_sender, request))) {
      names.insert(body.field(index)->name());
    }
  }
  return names;
}

bool contains_credentials(const Descriptor& root) {
  std::set<const Descriptor*> visited;
  for (std::vector<const Descriptor*> pending = {&root}; !pending.empty();) {
    const Descriptor* type = pending.back();
    pending.pop_back();
    if (type == nullptr || !visited.insert(type).second) continue;
    for (int index = 0; index < type->field_count(); ++index)
      pending.push_back(type->field(index)->message_type());
  }
  return visited.contains(proto::Credentials::descriptor());
}

constexpr Principal kSquashedClient{.squashes_root = true};
constexpr Principal kClient;
constexpr Principal kAdmin{.role = Role::kAdmin};

TEST(AuthorizationTest, EachRoleAddsExactlyItsRequests) {
  EXPECT_THAT(list_requests(kSquashedClient),
              UnorderedElementsAre("mutation", "query", "resolve_paths", "report_open",
                                   "renew_lease", "get_space", "admit_chunk", "write_chunk",
                                   "retain_chunk", "read_chunk", "get_cluster_map",
                                   "get_shard_status", "update_lease", "report_open_batch",
                                   "poll_writer_callbacks", "flush_writers", "update_size_lease",
                                   "watch_sizes", "heartbeat", "get_project", "get_usage"));
  EXPECT_THAT(
      list_requests(kClient, kSquashedClient),
      UnorderedElementsAre("scan", "lookup_chunks", "read_fragment", "list_writers", "get_activity",
                           "list_changed_objects", "read_snapshot_objects"));
  EXPECT_THAT(list_requests(kAdmin, kClient),
              UnorderedElementsAre("add_trust_policy", "change_membership", "force_recovery",
                                   "scrub", "declare_host_dead", "change_projects",
                                   "apply_host_table", "tree_snapshot"));
  EXPECT_THAT(list_requests({.role = Role::kServer}, kAdmin),
              testing::IsSupersetOf({"prepare", "resolve", "inquire", "read_links", "fence_chunks",
                                     "delete_chunks", "store_chunk"}));
}

TEST(AuthorizationTest, ReadOnlyKeyWithAProjectHasExactlyItsRequests) {
  EXPECT_THAT(
      list_requests({.is_read_only = true, .projects = {1}}),
      UnorderedElementsAre("query", "resolve_paths", "report_open", "renew_lease", "get_space",
                           "read_chunk", "get_cluster_map", "get_shard_status", "update_lease",
                           "report_open_batch", "poll_writer_callbacks", "update_size_lease",
                           "watch_sizes", "heartbeat", "get_project", "get_usage"));
}

TEST(AuthorizationTest, OnlyAKeyThatMayReadAllFilesIsRedirectedToFragments) {
  for (const Principal& sender : {kClient, kSquashedClient, Principal{.projects = {1}}}) {
    proto::Request request;
    request.mutable_read_chunk()->set_accepts_redirect(true);
    apply_key_restrictions(sender, request);
    EXPECT_EQ(request.read_chunk().accepts_redirect(), sender == kClient);
  }
}

TEST(AuthorizationTest, SquashedClientListsTheWritersOfASingleFile) {
  proto::Request request;
  request.mutable_list_writers()->set_is_single_file(true);
  EXPECT_TRUE(is_authorized(kSquashedClient, request));
}

TEST(AuthorizationTest, EveryRequestWithCredentialsIsSquashedEvenIfItOmitsThem) {
  for (const std::string& name : list_requests(kSquashedClient)) {
    const FieldDescriptor* field = proto::Request::descriptor()->FindFieldByName(name);
    proto::Request request;
    proto::Request::GetReflection()->MutableMessage(&request, field);
    apply_key_restrictions(kSquashedClient, request);
    EXPECT_EQ(request.ShortDebugString().find("uid: 65534 gid: 65534") != std::string::npos,
              contains_credentials(*field->message_type()))
        << name;
  }
}

}  // namespace
}  // namespace tetherfs::rpc
