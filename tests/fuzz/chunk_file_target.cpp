// A read of a corrupt chunk file returns only written bytes, and reports what it cannot return.
#include <cstdint>
#include <string>

#include "base/check.h"
#include "chunk/files/chunk_file.h"
#include "fuzz/generators.h"
#include "protocol/chunk_checksum.h"
#include "simulation/runtime/simulated_disk.h"

namespace tetherfs::fuzz {
namespace {

using chunk::Defect;

// Returns a value that is often next to a block boundary.
std::uint32_t consume_offset(Input& input) {
  return input.ConsumeIntegralInRange(0, 2) * chunk::kChunkBlockBytes +
         (consume_integer(input) - 1) % chunk::kChunkBlockBytes;
}

proto::StoreChunkRequest write_chunk(simulation::SimulatedDisk& disk, std::uint64_t counter,
                                     const std::string& data) {
  proto::StoreChunkRequest request;
  request.mutable_chunk()->set_counter(counter);
  request.set_data(data);
  request.set_checksum(protocol::compute_data_checksum(data));
  check(chunk::write_chunk_file(disk, request).has_value(), "a chunk is written");
  return request;
}

void check_read(const Result<chunk::ChunkFileRead>& read, const proto::ReadChunkRequest& range,
                const std::string& data, bool is_corrupt) {
  const bool is_in_chunk = std::uint64_t{range.offset()} + range.length() <= data.size();
  if (!read) {
    check(!is_in_chunk && read.has_error(Error::kInvalidArgument),
          "only a range beyond the chunk is refused");
    return;
  }
  check(read->defect != Defect::kAbsent, "corruption is not reported as absence");
  check(is_corrupt || read->defect == Defect::kNone, "an intact file has no defect");
  const std::string& bytes = read->reply.data();
  check(read->defect == Defect::kCorrupt || (is_in_chunk && bytes.size() == range.length()),
        "a short read reports corruption");
  if (bytes.empty()) return;
  check(is_in_chunk && bytes.size() <= range.length() &&
            bytes == data.substr(range.offset(), bytes.size()) &&
            read->reply.checksum() == protocol::compute_data_checksum(bytes),
        "a read returns the written bytes");
}

}  // namespace

void fuzz_chunk_file(Input& input) {
  simulation::Random random(1);
  simulation::SimulatedDisk disk(random);
  const std::string data = random.generate_bytes(consume_offset(input) + 1);
  const proto::ChunkId id = write_chunk(disk, 1, data).chunk();
  const proto::ChunkId other_id = write_chunk(disk, 2, random.generate_bytes(data.size())).chunk();

  simulation::SimulatedDisk::Image image = disk.capture_image();
  std::string& content = image.at(chunk::get_chunk_file_name(chunk::get_key(id)));
  const std::string intact_content = content;
  if (consume_one_in(input, 4)) {
    std::string header = content.substr(0, chunk::kChunkHeaderBytes);
    corrupt_sector(input, header);
    content.replace(0, header.size(), header);
  }
  if (consume_one_in(input, 4)) corrupt_sector(input, content);
  if (consume_one_in(input, 8)) {
    // From an offset on, the file is that of another chunk.
    const std::size_t offset = input.PickValueInArray({std::size_t{0}, chunk::kChunkHeaderBytes});
    content.replace(offset, std::string::npos,
                    image.at(chunk::get_chunk_file_name(chunk::get_key(other_id))), offset);
  }
  if (consume_one_in(input, 8)) content.resize(consume_offset(input));
  disk.restore_image(image);

  for (int count = 0; count < 4; ++count) {
    proto::ReadChunkRequest range;
    *range.mutable_chunk() = id;
    range.set_offset(input.ConsumeBool() ? consume_offset(input) : consume_integer(input));
    range.set_length(input.ConsumeBool() ? consume_integer(input) : data.size() - range.offset());
    check_read(chunk::read_chunk_file(disk, range), range, data, content != intact_content);
  }
}

}  // namespace tetherfs::fuzz
