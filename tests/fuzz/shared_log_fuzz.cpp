// A rank recovers from any shared log and any index, even one whose checksum matches. It can then
// scrub the file, empty it, stop and start.
#include <spdlog/spdlog.h>

#include "harness.h"
#include "rank/store/shared_tail.h"
#include "simulated/disk.h"

namespace quorra {
namespace {

using rank::FileIndex;
using rank::ShardStore;

constexpr uint64_t kStudy = 7;
constexpr ShardId kShards = 3;
constexpr char kLog[] = "shard-all-0.log";

struct Input {
  Bytes log;
  Bytes index;  // without its checksum
  QUORRA_FIELDS(log, index)
};

}  // namespace

void fuzz(ByteView bytes) {
  spdlog::set_level(spdlog::level::off);
  const auto input = decode<Input>(bytes);
  simulated::World world(0);
  simulated::SimulatedDisk disk(world);
  write_new_file(disk, kLog, {{input.log}});  // first, as in the seed, for the same version
  const Bytes sum = encode(checksum(input.index, kStudy + 1));
  write_new_file(disk, FileIndex::kName, {{sum, input.index}});
  for (int start = 0; start < 2; ++start) {
    rank::Volume volume{disk, kStudy, 1};
    const ShardStore::Stores stores = ShardStore::recover(volume, kShards);
    for (const auto& [shard, store] : stores) {
      QUORRA_CHECK(shard < kShards);
      store->scrub();
      store->move_out_of(kLog);
    }
    // A record that looks damaged stays where it is, since it may be the last copy.
    QUORRA_CHECK(!volume.shared.is_held(kLog) || volume.damage_found > 0);
    ShardStore::list_files(volume, stores).write();
  }
}

std::vector<Bytes> fuzz_seeds() {
  simulated::World world(0);
  simulated::SimulatedDisk disk(world);
  rank::Volume volume{disk, kStudy, 1};
  ShardStore::Stores stores;
  std::vector<rank::SharedTail::Records> batch;
  const Buffer contents = Buffer::copy_of(bytes_of("contents"));
  for (ShardId shard = 0; shard < kShards; ++shard) {
    const Buffer preface = rank::segment_preface(kStudy, {.shard = shard, .epoch = 1, .runs = 1},
                                                 {rank::Section::of(contents.view())});
    stores[shard] = std::make_shared<ShardStore>(volume, shard);
    batch.push_back(
        {stores[shard], {rank::parse_header(kStudy, preface.view())}, {preface, contents}});
  }
  rank::SharedTail(volume).append(batch, UINT64_MAX);
  ShardStore::list_files(volume, stores).write();
  const auto files = disk.image();
  const ByteView index = ByteView(files.at(FileIndex::kName)).subspan(sizeof(uint64_t));
  return {encode(Input{files.at(kLog), joined({index})}), encode(Input{files.at(kLog)})};
}

}  // namespace quorra
