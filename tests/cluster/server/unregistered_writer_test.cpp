// A client from before feature version 5, which buffers writes that no server knows of.
#include <gtest/gtest.h>

#include "cluster/support/cluster_access.h"
#include "cluster/support/raw_connection.h"

namespace tetherfs::cluster_test {
namespace {

TEST(UnregisteredWriterTest, NewClusterLetsItOnlyRead) {
  const TestCluster cluster(1, {"--partitions", "1"});
  const ObjectId file =
      get_value(create_client(cluster)->create_file(kRootId, "file")).attributes.id;
  for (const bool registers_writers : {false, true}) {
    RawConnection connection(cluster, load_key(cluster, cluster.get_directory() / "client.key"));
    ASSERT_EQ(connection.send_hello({}, registers_writers), "");
    const auto get_error = [&](const proto::Request& request) {
      return connection.send_request(request).value().error();
    };
    const std::uint32_t expected_error =
        registers_writers ? 0 : to_underlying(Error::kNotPermitted);

    proto::Request request;
    proto::GetAttributesRequest& check = *request.mutable_query()->mutable_get_attributes();
    check.add_objects(to_underlying(file));
    check.set_access_mask(kAccessRead);
    EXPECT_EQ(get_error(request), 0);
    check.set_access_mask(kAccessRead | kAccessWrite);
    EXPECT_EQ(get_error(request), expected_error);

    proto::Mutation& mutation = *request.mutable_mutation();
    mutation.mutable_id()->set_client(1);
    mutation.mutable_id()->set_sequence(1);
    mutation.mutable_create()->set_directory(to_underlying(kRootId));
    mutation.mutable_create()->set_name("output");
    mutation.mutable_create()->set_type(to_underlying(ObjectType::kFile));
    EXPECT_EQ(get_error(request), expected_error);
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
