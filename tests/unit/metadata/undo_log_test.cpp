#include "metadata/state/entries/undo_log.h"

#include <map>
#include <random>

#include <gtest/gtest.h>

namespace tetherfs::metadata {
namespace {

using CookiesByVersion = std::map<std::uint64_t, std::uint64_t>;

constexpr std::uint64_t kCookieCount = 500;

void check_search(const UndoLog& log, const CookiesByVersion& cookies, std::mt19937_64& random) {
  const std::uint64_t first_version = cookies.begin()->first + random() % cookies.size();
  const std::uint64_t first_cookie = random() % kCookieCount;
  const std::uint64_t last_cookie = first_cookie + random() % 50;
  CookiesByVersion expected(cookies.find(first_version), cookies.end());
  std::erase_if(expected, [&](const auto& item) {
    return item.second < first_cookie || item.second > last_cookie;
  });
  CookiesByVersion visited;
  log.visit_records(first_version, first_cookie, last_cookie,
                    [&](std::uint64_t version, const UndoRecord& record) {
                      EXPECT_TRUE(visited.emplace(version, record.cookie).second);
                      return last_cookie;
                    });
  EXPECT_EQ(visited, expected);
}

TEST(UndoLogTest, SearchMatchesAMapWhileTheLogGrowsShrinksAndSkipsVersions) {
  std::mt19937_64 random(kCookieCount);
  UndoLog log;
  CookiesByVersion cookies;
  std::uint64_t version = 7;
  for (int round = 1; round <= 200; ++round) {
    if (round % 50 == 0) {
      ++version;
      cookies.clear();
    }
    for (std::uint64_t count = 1 + random() % 1500; count > 0; --count, ++version) {
      log.append_record(version, {.cookie = cookies[version] = random() % kCookieCount});
    }
    check_search(log, cookies, random);
    for (std::uint64_t count = random() % 1400 % cookies.size(); count > 0; --count) {
      log.remove_oldest_record();
      cookies.erase(cookies.begin());
    }
    ASSERT_EQ(log.get_oldest_version(), cookies.begin()->first);
    check_search(log, cookies, random);
  }
}

}  // namespace
}  // namespace tetherfs::metadata
