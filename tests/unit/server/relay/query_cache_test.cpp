#include "server/relay/query_cache.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace tetherfs::server {
namespace {

template <typename Message>
Message parse_message(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message)) << text;
  return message;
}

struct CoveredQuery {
  const char* query;
  const char* reply;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> items;
};

proto::Response make_response(const CoveredQuery& example) {
  proto::Response response;
  *response.mutable_query() = parse_message<proto::QueryReply>(example.reply);
  for (const auto& [object, part] : example.items) {
    proto::LeaseItem& item = *response.mutable_lease()->add_grants()->mutable_item();
    item.set_object(object);
    item.set_part(part);
  }
  return response;
}

TEST(QueryCacheTest, EachWithheldGrantLeavesAReplyUncovered) {
  const CoveredQuery examples[] = {
      {"lookup { directory: 1 }",
       "lookup { ancestors { id: 2 cookie: 20 } entry { id: 3 cookie: 30 } attributes { id: 3 } }",
       {{1, 1}, {1, 20}, {2, 1}, {2, 30}, {3, 0}}},
      {"lookup { directory: 1 }", "lookup { entry { cookie: 20 } }", {{1, 1}, {1, 20}}},
      {"get_attributes { objects: [1, 2] }", "", {{1, 0}, {2, 0}}},
      {"read { object: 1 }", "", {{1, 0}}},
      {"read_symlink { object: 1 }", "", {{1, 0}}},
      {"get_xattr { object: 1 }", "", {{1, 0}}},
      {"get_parent { directory: 1 }", "", {{1, 1}}},
      {"read_directory { directory: 1 }", "", {{1, 1}, {1, 2}}}};
  for (const CoveredQuery& example : examples) {
    const auto query = parse_message<proto::Query>(example.query);
    EXPECT_TRUE(is_reply_covered(query, make_response(example))) << example.query;
    for (int index = 0; std::cmp_less(index, example.items.size()); ++index) {
      proto::Response response = make_response(example);
      response.mutable_lease()->mutable_grants()->DeleteSubrange(index, 1);
      EXPECT_FALSE(is_reply_covered(query, response)) << example.query << " without " << index;
    }
  }
}

TEST(QueryCacheTest, ReplyThatDependsOnMoreThanItsGrantsIsUncovered) {
  const CoveredQuery examples[] = {
      {"read_directory { directory: 1 with_attributes: true }", "", {{1, 1}, {1, 2}}},
      {"read_directory { directory: 1 version: 4 }", "", {{1, 1}, {1, 2}}},
      {"read { object: 1 via_descriptor: true required_directory: 2 }", "", {{1, 0}}},
      {"get_attributes { objects: 1 }", "get_attributes { items { error: 1 } }", {{1, 0}}}};
  for (const CoveredQuery& example : examples) {
    EXPECT_FALSE(
        is_reply_covered(parse_message<proto::Query>(example.query), make_response(example)))
        << example.query;
  }
}

TEST(QueryCacheTest, QueriesWithStateAtTheLeaderAreNotShared) {
  for (const char* text :
       {"query { test_file_lock {} }", "query { list_trash {} }", "mutation {}",
        "query { read { starts_snapshot: true } }", "query { read { snapshot_change_time: 1 } }",
        "query { get_attributes { reports_last_truncation: true } }",
        "query { lookup {} tree_snapshot: 1 }", "query { lookup {} } is_sealed_read: true"}) {
    EXPECT_FALSE(is_shareable_query(parse_message<proto::Request>(text))) << text;
  }
}

TEST(QueryCacheTest, EvictsTheLeastRecentlyUsedReply) {
  QueryCache cache;
  const auto reply = std::make_shared<LeaderReply>();
  reply->response.set_wait_report(std::string(QueryCache::kMaxBytes / 10, 'x'));
  cache.store_reply("used", reply);
  cache.store_reply("unused", reply);
  EXPECT_NE(cache.find_reply("used"), nullptr);
  cache.store_reply("new", reply);
  EXPECT_EQ(cache.find_reply("unused"), nullptr);
  EXPECT_NE(cache.find_reply("used"), nullptr);
}

}  // namespace
}  // namespace tetherfs::server
