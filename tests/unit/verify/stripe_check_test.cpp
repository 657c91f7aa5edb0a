#include <gmock/gmock.h>

#include "runtime/task_scope.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulation.h"
#include "verify/fsck/stripes.h"

namespace tetherfs::verify {
namespace {

using testing::ElementsAre;
using testing::Field;

// A 2+2 stripe on servers 1 to 4, whose data fragments are the chunks of the files 1 and 2.
class StripeCheckTest : public testing::Test, public rpc::Caller {
 protected:
  StripeCheckTest() {
    map_.add_chunk_groups();
    record_.mutable_id()->set_term(1);
    record_.mutable_code()->set_data_count(2);
    record_.mutable_code()->set_parity_count(2);
    record_.set_fragment_length(100);
    record_.set_data_length(200);
    record_.set_live_length(200);
    for (const std::uint32_t server : {1, 2, 3, 4}) {
      map_.add_servers()->set_id(server);
      record_.add_fragments()->set_server(server);
    }
    for (const std::uint32_t owner : {1, 2}) {
      proto::ChunkReference& reference = *stripe_.mutable_content()->add_chunks();
      reference.mutable_id()->set_group(to_underlying(kFirstChunkGroup));
      reference.set_length(100);
      proto::ChunkRecord& chunk = *stripe_.add_chunks();
      chunk.set_owner(owner);
      chunk.set_length(100);
      *chunk.mutable_location()->mutable_stripe() = record_.id();
      chunk.mutable_location()->set_offset(100 * (owner - 1));
    }
  }

  Task<Result<proto::Response>> call(proto::Request request,
                                     runtime::MonotonicTime /*deadline*/) override {
    proto::Response response;
    if (request.has_read_chunk()) {
      if (request.read_chunk().offset() >= decodable_bytes_) co_return Error::kCorrupt;
      response.mutable_read_chunk()->set_data(std::string(50, 'x'));
    } else if (request.lookup_chunks().first_stripe().term() == 0) {
      *response.mutable_lookup_chunks()->add_stripes() = stripe_;
    }
    co_return response;
  }

  FsckReport run_check() {
    simulation::Simulation simulation(1);
    simulation::Process process(simulation, "client:1");
    ClusterReader reader(process.get_loop(), *this, map_, std::chrono::seconds(1));
    FsckReport report;
    runtime::TaskScope scope;
    scope.spawn(check_chunk_groups(reader, map_, report));
    simulation.run_for(std::chrono::seconds(1));
    EXPECT_EQ(scope.get_task_count(), 0);
    return report;
  }

  void expect_defect(DefectKind kind) {
    EXPECT_THAT(run_check().defects, ElementsAre(Field(&Defect::kind, kind)));
  }

  std::uint32_t decodable_bytes_ = 50;  // Of each chunk.
  proto::ClusterMap map_;
  proto::LookupChunksReply::Stripe stripe_;
  proto::StripeRecord& record_ = *stripe_.mutable_record();
};

TEST_F(StripeCheckTest, FindsTwoFragmentsOnOneServer) {
  record_.mutable_fragments(3)->set_server(1);
  expect_defect(DefectKind::kMisplacedFragments);
}

TEST_F(StripeCheckTest, FindsTooManyFragmentsInOneDomain) {
  for (const int index : {0, 1, 2}) {
    EXPECT_TRUE(run_check().is_consistent());
    map_.mutable_servers(index)->set_failure_domain("rack");
  }
  expect_defect(DefectKind::kMisplacedFragments);
}

TEST_F(StripeCheckTest, FindsAWrongOffset) {
  stripe_.mutable_chunks(1)->mutable_location()->set_offset(0);
  expect_defect(DefectKind::kInvalidStripe);
}

TEST_F(StripeCheckTest, FindsAWrongLiveLength) {
  stripe_.mutable_chunks(1)->Clear();
  expect_defect(DefectKind::kInvalidStripe);
}

TEST_F(StripeCheckTest, NamesOnlyTheFilesThatCannotBeDecoded) {
  for (const int index : {1, 2, 3}) {
    EXPECT_TRUE(run_check().is_consistent());
    record_.mutable_fragments(index)->set_is_corrupt(true);
  }
  EXPECT_THAT(run_check().unreadable_files, ElementsAre(ObjectId{2}));
  decodable_bytes_ = 100;  // The corruption is in different blocks.
  EXPECT_TRUE(run_check().is_consistent());
}

}  // namespace
}  // namespace tetherfs::verify
