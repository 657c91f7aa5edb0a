// Digests compare bytes, so the direct encoders must agree with the generated code of any release.
#include <random>

#include <gtest/gtest.h>

#include "base/namespace_limits.h"
#include "metadata/state/partition_state.h"
#include "unit/metadata/fake_replica.h"

namespace tetherfs::metadata {
namespace {

using google::protobuf::FieldDescriptor;

// Uses reflection, so that a field which the direct code lacks fails the test.
proto::ObjectRecord generate_record(std::mt19937_64& random) {
  proto::ObjectRecord record;
  const google::protobuf::Reflection& fields = *proto::ObjectRecord::GetReflection();
  for (int index = 0; index < proto::ObjectRecord::descriptor()->field_count(); ++index) {
    const FieldDescriptor* field = proto::ObjectRecord::descriptor()->field(index);
    const unsigned shift = random() % 96;
    const std::uint64_t value = shift < 64 ? random() >> shift : 0;
    switch (field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_UINT32:
        fields.SetUInt32(&record, field, value);
        break;
      case FieldDescriptor::CPPTYPE_INT64:
        fields.SetInt64(&record, field, static_cast<std::int64_t>(value));
        break;
      case FieldDescriptor::CPPTYPE_BOOL:
        fields.SetBool(&record, field, value != 0);
        break;
      case FieldDescriptor::CPPTYPE_STRING:
        fields.SetString(&record, field, std::string(value % (kMaxNameBytes + 1), 'n'));
        break;
      default:
        fields.SetUInt64(&record, field, value);
    }
  }
  record.set_generation(record.generation() & kMaxSerial >> kDefaultObjectNumberBits);
  record.set_type(
      to_underlying(record.hole_bytes() == 0 ? ObjectType::kDirectory : ObjectType::kFile));
  return record;
}

TEST(RecordEncodingTest, ObjectRecordKeepsItsBytes) {
  std::mt19937_64 random(kMaxNameBytes);
  for (int round = 0; round < 2000; ++round) {
    const proto::ObjectRecord record = generate_record(random);
    Object object;
    decode_record(record.SerializeAsString(), ObjectId{7}, kDefaultObjectNumberBits, object);
    ASSERT_EQ(to_underlying(object.id), record.generation() << kDefaultObjectNumberBits | 7);
    ASSERT_EQ(std::tuple(object.mode, object.uid, object.gid, object.size, object.first_link.name),
              std::tuple(record.mode(), record.uid(), record.gid(), record.size(), record.name()));
    std::string encoded;
    encode_record(object, kDefaultObjectNumberBits,
                  [&](std::string_view bytes) { encoded = bytes; });
    ASSERT_EQ(encoded, record.SerializeAsString());
  }
}

TEST(RecordEncodingTest, OtherRecordsMatchTheGeneratedCode) {
  MapRowStore store;
  EntryHistory history({});
  PartitionState state(kRootPartition, store, {}, history);
  Object directory;
  state.entries.set(directory, "name", EntryTarget{ObjectId{300}, ObjectType::kSymlink}, {});
  proto::EntryRecord entry;
  entry.set_target(300);
  entry.set_target_type(to_underlying(ObjectType::kSymlink));
  EXPECT_EQ(store.get(state.objects.get_row(directory.id), state.entries.get_column("name")),
            entry.SerializeAsString());

  Object file;
  file.id = ObjectId{300};
  proto::ExtentRecord extent;
  extent.set_version(200);
  extent.mutable_extent()->set_length(2000);
  extent.mutable_extent()->set_data(std::string(2000, 'x'));
  state.extents.write_initial_content(file, extent.extent().data(), 200);
  EXPECT_EQ(store.get(state.objects.get_row(file.id), make_column(kExtentPrefix, {2000, {}})),
            extent.SerializeAsString());

  state.header.update([](proto::PartitionHeader& header) { header.set_session_horizon(-5); });
  proto::RequestId id;
  id.set_sequence(1001);
  id.set_watermark(1000);
  id.set_first_send_time(9);
  state.sessions.store_reply(id, {});
  proto::SessionRecord session;
  session.set_watermark(1000);
  session.set_latest_send_time(9);
  session.set_horizon(-5);
  session.set_reply_count(1);
  EXPECT_EQ(store.get({kSessionTable, 0}, kRecordColumn), session.SerializeAsString());
}

}  // namespace
}  // namespace tetherfs::metadata
