#include "client/config.h"

#include <unistd.h>

#include <fstream>
#include <string>

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tetherfs/result.h"

namespace tetherfs::client {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

const std::string kIdLine = "file_system_id = \"00000000000000ff\"\n";

void expect_equal(const ClientConfig& actual, const ClientConfig& expected) {
  EXPECT_EQ(actual.file_system, expected.file_system);
  ASSERT_EQ(actual.servers.size(), expected.servers.size());
  for (std::size_t index = 0; index < expected.servers.size(); ++index) {
    EXPECT_EQ(actual.servers[index].id, expected.servers[index].id);
    EXPECT_EQ(actual.servers[index].address, expected.servers[index].address);
  }
}

class ClientConfigTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path); }

  [[nodiscard]] ClientConfig load_text(const std::string& text) const {
    std::ofstream(path) << text;
    return load_client_config(path);
  }

  void expect_error(const std::string& text, const std::string& expected_message) const {
    EXPECT_THAT([&] { return load_text(text); },
                ThrowsMessage<SetupError>(StartsWith(path + expected_message)));
  }

  const std::string path = fmt::format("{}client-{}.toml", testing::TempDir(), getpid());
};

TEST_F(ClientConfigTest, LoadsWhatItWrote) {
  const ClientConfig config{
      .file_system = FileSystemId{0xfedcba9876543210},
      .servers = {{ServerId{1}, "127.0.0.1:7001"}, {ServerId{9}, "[::1]:7009"}}};
  write_client_config(path, config);
  expect_equal(load_client_config(path), config);
}

TEST_F(ClientConfigTest, AcceptsByteOrderMarkAndCarriageReturns) {
  const ClientConfig expected{.file_system = FileSystemId{255}, .servers = {{ServerId{1}, "a:1"}}};
  expect_equal(load_text("\xEF\xBB\xBF"
                         "file_system_id = \"00000000000000ff\"\r\n"
                         "[[servers]]\r\nid = 1\r\naddress = \"a:1\"\r\n"),
               expected);
}

TEST_F(ClientConfigTest, ErrorNamesFileLineKeyAndCause) {
  expect_error("", ":1: file_system_id: required key is missing");
  expect_error("\nfile_system_id = 7", ":2: file_system_id: expected type string, got integer");
  expect_error("file_system_id = 'ff'", ":1: file_system_id: expected 16 hexadecimal digits");
  expect_error(kIdLine + "server = 1", ":2: server: unknown key");
  expect_error(kIdLine + "servers = []", ":2: servers: expected a non-empty array of tables");
  expect_error(kIdLine + "[[servers]]\nid = 0", ":3: id: expected a value from 1 to 4294967295");
  expect_error(kIdLine + "[[servers]]\nid = 1", ":2: address: required key is missing");
  expect_error(kIdLine + "[[servers]]\nid = 1\naddress = 'a:70000'", ":4: address: expected HOST");
  expect_error(kIdLine + "servers = [{id = 1, address = 'a:1'},\n{id = 1, address = 'b:1'}]",
               ":3: id: server 1 is listed twice");
  expect_error(kIdLine + "[[servers", ":2: ");
}

TEST_F(ClientConfigTest, ErrorNamesUnreadableFile) {
  EXPECT_THAT(
      [&] { return load_client_config(path); },
      ThrowsMessage<SetupError>(path + ": cannot read the config file: No such file or directory"));
  EXPECT_THAT([] { return load_client_config(testing::TempDir()); },
              ThrowsMessage<SetupError>(HasSubstr("Is a directory")));
}

}  // namespace
}  // namespace tetherfs::client
