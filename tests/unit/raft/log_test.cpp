#include "raft/log.h"

#include <initializer_list>

#include <gtest/gtest.h>

namespace tetherfs::raft {
namespace {

Log make_log(std::initializer_list<Term> terms) {
  Log log({});
  for (const Term term : terms) {
    proto::RaftEntry entry;
    entry.set_term(term);
    log.append(entry);
  }
  return log;
}

TEST(LogTest, FindsTheLastEntryOfATermOrAnEarlierOne) {
  const Log log = make_log({1, 1, 3, 3, 5});
  EXPECT_EQ(log.find_last_with_term_at_most(9, 5), 5);
  EXPECT_EQ(log.find_last_with_term_at_most(9, 4), 4);
  EXPECT_EQ(log.find_last_with_term_at_most(3, 4), 3);
  EXPECT_EQ(log.find_last_with_term_at_most(5, 2), 2);
  EXPECT_EQ(log.find_last_with_term_at_most(5, 0), 0);
}

TEST(LogTest, KeepsTermsOfEvictedEntriesAndOfTheBase) {
  Log log = make_log({1, 1, 3, 3, 5});
  log.evict(4, 0);
  EXPECT_EQ(log.get_first_cached_index(), 5);
  EXPECT_TRUE(log.contains(2, 1));
  log.compact(4);
  EXPECT_FALSE(log.contains(3, 3));
  EXPECT_TRUE(log.contains(4, 3));
  EXPECT_LT(log.find_last_with_term_at_most(5, 1), log.get_base_index());
}

TEST(LogTest, TruncationRestoresTermSizeAndMembership) {
  Log log = make_log({1});
  const std::uint64_t byte_count = log.get_bytes_after(0);
  proto::RaftEntry entry;
  entry.set_term(2);
  entry.mutable_membership()->add_voters(9);
  log.append(entry);
  EXPECT_EQ(log.get_membership_index(), 2);
  log.truncate_from(2);
  EXPECT_EQ(log.get_membership_index(), 0);
  EXPECT_EQ(log.get_last_term(), 1);
  EXPECT_EQ(log.get_bytes_after(0), byte_count);
}

}  // namespace
}  // namespace tetherfs::raft
