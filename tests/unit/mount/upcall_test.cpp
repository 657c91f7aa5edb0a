#include "mount/upcall.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <memory>

#include <gtest/gtest.h>

#include "mount/operations/operations.h"
#include "mount/operations/syncfs.h"
#include "protocol/conversions.h"
#include "protocol/features.h"
#include "unit/client/client_fixture.h"

namespace tetherfs::mount {
namespace {

constexpr ObjectId kFile{2};

// Answers with the node that is pinned to `entry`, as a lookup of kFile does.
Task<Reply> lookup_pinned_node(Upcall upcall, NodeEntry entry, client::Notifier* server_replied) {
  co_await server_replied->wait();
  co_return upcall.make_entry({.id = kFile}, upcall.get_state().nodes.find_node(entry, kFile));
}

struct SessionData {
  MountState* state = nullptr;  // First, because Upcall reads it.
  fuse_req_t last_lookup = nullptr;
};

// Passes upcalls to libfuse without a mount, so a test decides when the event loop runs. Replies
// are appended to a file.
class UpcallTest : public client::ClientTest {
 protected:
  UpcallTest() {
    fuse_lowlevel_ops operations{};
    add_lookup_operations(operations);
    operations.lookup = [](fuse_req_t request, fuse_ino_t, const char*) {
      static_cast<SessionData*>(fuse_req_userdata(request))->last_lookup = request;
    };
    std::string program = "test";
    std::array argument_vector{program.data()};
    fuse_args arguments{.argc = argument_vector.size(), .argv = argument_vector.data()};
    session_.reset(fuse_session_new(&arguments, &operations, sizeof operations, &session_data));
    fuse_opt_free_args(&arguments);
    const fuse_custom_io io{.writev = [](int device, iovec* parts, int count,
                                         void*) { return writev(device, parts, count); },
                            .read = [](int, void*, std::size_t, void*) { return ssize_t{0}; }};
    fuse_session_custom_io(session_.get(), &io, memfd_create("replies", MFD_CLOEXEC));
    state = std::make_unique<MountState>(client_process.get_loop(), *client, *session_);
    session_data.state = state.get();
    process_upcall(FUSE_INIT, 0, fuse_init_in{.major = 7, .minor = 31});
  }
  void TearDown() override { state.reset(); }

  template <typename Arguments>
  void process_upcall(fuse_opcode opcode, fuse_ino_t node, Arguments arguments) {
    struct {
      fuse_in_header header;
      Arguments arguments;
    } upcall{{.len = sizeof upcall, .opcode = opcode, .nodeid = node}, arguments};
    const fuse_buf buffer{.size = sizeof upcall, .mem = &upcall};
    fuse_session_process_buf(session_.get(), &buffer);
  }

  SessionData session_data;
  std::unique_ptr<MountState> state;

 private:
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_{nullptr, fuse_session_destroy};
};

TEST_F(UpcallTest, ForgetBeforeAReplyKeepsTheAliasAndThePinOfThatReply) {
  const NodeEntry entry{FUSE_ROOT_ID, "f"};
  const fuse_ino_t alias = state->nodes.add_alias(kFile);
  state->nodes.pin_node(alias, entry);
  state->nodes.add_reference(alias);

  process_upcall(FUSE_LOOKUP, entry.parent, std::to_array("f"));
  client::Notifier server_replied(state->loop);
  Upcall::serve(session_data.last_lookup, lookup_pinned_node, entry, &server_replied);
  // The handler returns in the first deferred callback, and its reply is sent in the third.
  server_replied.notify_all();
  state->loop.defer([&] { process_upcall(FUSE_FORGET, alias, fuse_forget_in{.nlookup = 1}); });
  simulation.run_for(std::chrono::seconds(1));
  EXPECT_EQ(state->nodes.get_object(alias), kFile);
  EXPECT_EQ(state->nodes.find_node(entry, kFile), alias);

  process_upcall(FUSE_FORGET, alias, fuse_forget_in{.nlookup = 1});
  EXPECT_EQ(state->nodes.get_node_count(), 0);
}

// No kernel of the test hosts sends SYNCFS.
TEST_F(UpcallTest, SyncfsWaitsForBufferedWritesAndReportsTheirLossOnce) {
  const int device = fuse_session_fd(&state->session);
  const auto find_reply = [&](std::uint64_t unique) {
    fuse_out_header reply{};
    const off_t offset = lseek(device, 0, SEEK_CUR) - static_cast<off_t>(sizeof reply);
    EXPECT_EQ(pread(device, &reply, sizeof reply, offset), sizeof reply);
    return reply.unique == unique ? std::optional(-reply.error) : std::nullopt;
  };
  // Only a registered writer buffers.
  feature_version = protocol::kMaxFeatureVersion;
  Error write_error = Error::kOverloaded;
  answer = [&write_error](const proto::Request& request) {
    if (!request.has_mutation() || !request.mutation().write().extents().empty())
      return client::make_error(write_error);
    proto::Response response;
    protocol::encode(Attributes{.id = kFile, .size = 1},
                     *response.mutable_mutation()->mutable_attributes());
    return response;
  };
  const auto file = client->open_descriptor({.id = kFile, .size = 1}, {.is_writable = true});
  runtime::TaskScope upcalls;
  upcalls.spawn(file->write_back({}, /*offset=*/0, /*baseline=*/"a", /*data=*/"b"));
  simulation.run_for(std::chrono::seconds(1));
  upcalls.spawn(serve_syncfs(*state, {.opcode = FUSE_SYNCFS, .unique = 1}));
  simulation.run_for(std::chrono::seconds(5));
  EXPECT_EQ(find_reply(1), std::nullopt);

  write_error = Error::kNoSpace;
  simulation.run_for(std::chrono::seconds(5));
  EXPECT_EQ(find_reply(1), EIO);
  upcalls.spawn(serve_syncfs(*state, {.opcode = FUSE_SYNCFS, .unique = 2}));
  simulation.run_for(std::chrono::seconds(5));
  EXPECT_EQ(find_reply(2), 0);
}

class SizePollerTest : public UpcallTest {
 protected:
  Task<void> open_file(fuse_ino_t node) {
    const Attributes file{.id = ObjectId{node}};
    const vfs::OpenRequest request{.flags = O_RDONLY};
    EXPECT_TRUE(co_await state->files.open(node, file, request));
  }

  // Opens `file_count` files, and returns how often each is polled in the next 60 s.
  double measure_poll_count(std::uint32_t file_count, runtime::Duration file_age) {
    double handle_count = 0;
    answer = [&](const proto::Request& request) {
      proto::Response response;
      const Timestamp change_time = client_process.get_loop().get_wall_time() - file_age;
      for (const std::uint64_t object : request.query().get_attributes().objects()) {
        auto& item = *response.mutable_query()->mutable_get_attributes()->add_items();
        protocol::encode(Attributes{.id = ObjectId{object}, .change_time = change_time},
                         *item.mutable_attributes());
        ++handle_count;
      }
      return response;
    };
    runtime::TaskScope opens;
    for (std::uint32_t index = 0; index < file_count; ++index)
      opens.spawn(open_file(to_underlying(kFile) + index));
    simulation.run_for(std::chrono::seconds(5));  // The first poll finds the idle files.
    handle_count = 0;
    simulation.run_for(std::chrono::seconds(60));
    return handle_count / file_count;
  }
};

TEST_F(SizePollerTest, RecentlyChangedFilesArePolledEverySecond) {
  EXPECT_NEAR(measure_poll_count(100, std::chrono::seconds(30)), 60, 1);
}

TEST_F(SizePollerTest, IdleFilesArePolledEveryTenSeconds) {
  EXPECT_EQ(measure_poll_count(100, std::chrono::minutes(2)), 6);
}

TEST_F(SizePollerTest, PollsOfIdleFilesAreLimitedTo500PerSecond) {
  EXPECT_EQ(measure_poll_count(10'000, std::chrono::minutes(2)), 3);
}

}  // namespace
}  // namespace tetherfs::mount
